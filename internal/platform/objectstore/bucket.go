package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

const (
	bucketScheme    = "s3://"
	defaultEndpoint = "https://s3.amazonaws.com"
	maxAttempts     = 3
	conflictDelay   = 50 * time.Millisecond
	// maxIdleConnections covers the concurrent range reads of one statement page.
	maxIdleConnections = 128
)

type bucketStore struct {
	client         minio.Core
	bucket, prefix string
}

func normalizeBucket(bucketAndPrefix string) (string, error) {
	if strings.ContainsAny(bucketAndPrefix, "@?") {
		return "", errors.New("an s3:// location takes no credentials or parameters: set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL")
	}
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return "", fmt.Errorf("bucket %q: %w", bucket, err)
	}
	return bucketScheme + path.Join(bucket, path.Clean("/"+prefix)), nil
}

// getEndpoint follows the precedence of the AWS tools.
func getEndpoint() (*url.URL, error) {
	variable := "AWS_ENDPOINT_URL_S3"
	if os.Getenv(variable) == "" {
		variable = "AWS_ENDPOINT_URL"
	}
	endpoint, ok := syntax.ParseURL(cmp.Or(os.Getenv(variable), defaultEndpoint))
	if !ok || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("%s must have the form https://HOST[:PORT] or http://HOST[:PORT]", variable)
	}
	return endpoint, nil
}

// openBucket takes the endpoint, the region and the credentials from the standard AWS variables.
func openBucket(bucketAndPrefix string, stallTimeout time.Duration) (Store, error) {
	endpoint, err := getEndpoint()
	if err != nil {
		return nil, err
	}
	provider, err := selectProvider()
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	// An idle connection is closed before its deadline can fail a new request.
	transport.MaxIdleConnsPerHost, transport.IdleConnTimeout = maxIdleConnections, stallTimeout/2
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{Timeout: stallTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &stallDetector{Conn: connection, timeout: stallTimeout}, nil
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: credentials.New(&guardedProvider{Provider: provider}), Secure: isSecure, Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
		Transport: transport, MaxRetries: maxAttempts,
	})
	if err != nil {
		return nil, err
	}
	// By default minio-go replaces an AWS host with its dual-stack one, which bypasses the private DNS of a VPC endpoint.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	bucket, prefix, _ := strings.Cut(bucketAndPrefix, "/")
	return &bucketStore{client: minio.Core{Client: client}, bucket: bucket, prefix: prefix}, nil
}

// stallDetector fails a connection on which nothing has moved in either direction for timeout. That bounds every
// phase of every request, and still lets a large object take as long as it needs.
type stallDetector struct {
	net.Conn
	timeout time.Duration
}

func (s *stallDetector) Read(buffer []byte) (int, error) {
	if err := s.SetDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}

func (s *stallDetector) Write(data []byte) (int, error) {
	if err := s.SetDeadline(time.Now().Add(s.timeout)); err != nil {
		return 0, err
	}
	return s.Conn.Write(data)
}

func (b *bucketStore) String() string { return bucketScheme + path.Join(b.bucket, b.prefix) }

func (b *bucketStore) WriteObject(ctx context.Context, name string, data []byte) error {
	return b.putObject(ctx, name, data, minio.PutObjectOptions{})
}

func (b *bucketStore) RemoveObject(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.bucket, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}

func (b *bucketStore) CreateObject(ctx context.Context, name string, data []byte) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	for attempt := 1; ; attempt++ {
		err := b.putObject(ctx, name, data, options)
		status := minio.ToErrorResponse(err).StatusCode
		if status == http.StatusPreconditionFailed {
			return ErrExists
		}
		// S3 answers 409 during a concurrent write of name, which may yet fail. minio-go does not repeat that request.
		if status != http.StatusConflict || attempt == maxAttempts {
			return err
		}
		time.Sleep(time.Duration(attempt) * conflictDelay)
	}
}

func (b *bucketStore) putObject(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) error {
	options.SendContentMd5, options.DisableMultipart = true, true
	_, err := b.client.Client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)), options)
	return err
}

func (b *bucketStore) ReadObject(ctx context.Context, name string) ([]byte, error) {
	return b.downloadObject(ctx, name, minio.GetObjectOptions{})
}

func (b *bucketStore) ReadRange(ctx context.Context, name string, offset int64, size int) ([]byte, error) {
	var options minio.GetObjectOptions
	if size == 0 {
		return nil, nil
	}
	if err := options.SetRange(offset, offset+int64(size)-1); err != nil {
		return nil, err
	}
	data, err := b.downloadObject(ctx, name, options)
	if err == nil && len(data) < size || hasErrorCode(err, minio.InvalidRange) {
		return nil, ErrTruncated
	}
	if err == nil && len(data) != size {
		return nil, fmt.Errorf("the response has %d bytes from offset %d, expected %d", len(data), offset, size)
	}
	return data, err
}

// hasErrorCode reports whether err is an S3 error document with code. minio-go also derives a code from the HTTP status
// of any other response, such as a proxy's 404, which says nothing about the object.
func hasErrorCode(err error, code string) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.Code == code && response.XMLName.Local != ""
}

func isAccessDenied(err error) bool { return hasErrorCode(err, minio.AccessDenied) }

// isQuotaExceeded knows the codes of MinIO and Ceph.
func isQuotaExceeded(err error) bool {
	return hasErrorCode(err, "XMinioStorageFull") || hasErrorCode(err, "XMinioAdminBucketQuotaExceeded") || hasErrorCode(err, "QuotaExceeded")
}

// downloadObject repeats a download whose body is cut. minio-go repeats only a request that gets no response.
func (b *bucketStore) downloadObject(ctx context.Context, name string, options minio.GetObjectOptions) ([]byte, error) {
	for attempt := 1; ; attempt++ {
		body, info, _, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), options)
		if hasErrorCode(err, minio.NoSuchKey) {
			return nil, ErrNotFound
		} else if err != nil {
			return nil, err
		}
		const maxPreallocatedBytes = 64 << 20
		data := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), maxPreallocatedBytes)+bytes.MinRead))
		_, err = data.ReadFrom(body)
		_ = body.Close()
		if err == nil || ctx.Err() != nil || attempt == maxAttempts {
			return data.Bytes(), err
		}
	}
}

func (b *bucketStore) ListChildren(ctx context.Context, directory string) (Listing, error) {
	children, prefix := Listing{}, path.Join(b.prefix, directory)+"/"
	for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		if object.Key != prefix {
			children[path.Base(object.Key)] = object.Size
		}
	}
	return children, ctx.Err() // A cancelled listing ends early without an error.
}
