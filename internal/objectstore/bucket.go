package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	// minio-go neither bounds nor repeats a download once its body has begun. Each downloadChunkBytes of it
	// must arrive within downloadChunkTimeout.
	downloadChunkBytes   = 1 << 20
	downloadChunkTimeout = 2 * time.Minute
	maxDownloadAttempts  = 3
)

type bucketStore struct {
	client         *minio.Client
	bucket, prefix string
}

// openBucket takes the endpoint, the region and the credentials from the standard AWS variables.
func openBucket(bucketAndPrefix string) (Store, error) {
	if strings.ContainsAny(bucketAndPrefix, "@?") {
		return nil, errors.New("an s3:// location takes no credentials or parameters: set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL")
	}
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", bucket, err)
	}
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, errors.New("AWS_ENDPOINT_URL must have the form https://HOST[:PORT] or http://HOST[:PORT]")
	}
	if os.Getenv("AWS_ACCESS_KEY_ID") == "" || os.Getenv("AWS_SECRET_ACCESS_KEY") == "" {
		return nil, errors.New("an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.NewEnvAWS(), Secure: endpoint.Scheme == "https", Region: os.Getenv("AWS_REGION"),
	})
	return &bucketStore{client: client, bucket: bucket, prefix: strings.Trim(prefix, "/")}, err
}

func (b *bucketStore) String() string { return "s3://" + path.Join(b.bucket, b.prefix) }

func (b *bucketStore) WriteObject(ctx context.Context, name string, data []byte) error {
	_, err := b.client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{SendContentMd5: true})
	return err
}

func (b *bucketStore) ReadObject(ctx context.Context, name string) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		if data, err := b.downloadObject(ctx, name); err == nil || len(data) == 0 || attempt == maxDownloadAttempts {
			return data, err
		}
	}
}

// downloadObject returns the bytes that it has received, also with an error.
func (b *bucketStore) downloadObject(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(downloadChunkTimeout, func() { cancel(fmt.Errorf("the download of %s stalled for %s", name, downloadChunkTimeout)) })
	defer timer.Stop()
	object, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer object.Close()
	var data bytes.Buffer
	for {
		if _, err := io.CopyN(&data, object, downloadChunkBytes); err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a closed connection.
			return data.Bytes(), nil
		} else if err != nil {
			return data.Bytes(), cmp.Or(context.Cause(ctx), err)
		}
		timer.Reset(downloadChunkTimeout)
	}
}

func (b *bucketStore) ListObjects(ctx context.Context, group string) (names []string, _ error) {
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, group) + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		if !strings.HasSuffix(object.Key, "/") {
			names = append(names, group+"/"+path.Base(object.Key))
		}
	}
	slices.Sort(names)
	return names, ctx.Err() // A cancelled listing ends early without an error.
}
