package objectstore

import (
	"cmp"
	"errors"
	"os"
	"regexp"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// refreshRetryInterval is the wait after a failed refresh of credentials that are still valid.
const refreshRetryInterval = 10 * time.Second

// selectProvider returns the first provider that the environment configures, in the order of the AWS tools. There is no
// default: without one of these variables, credentials.IAM would ask the instance metadata service.
func selectProvider() (credentials.Provider, error) {
	switch keyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"); {
	case keyID != "" && secret != "":
		return new(credentials.EnvAWS), nil
	case keyID != "" || secret != "":
		return nil, errors.New("an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, but only one is set")
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		return &credentials.IAM{Endpoint: cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL")), Region: os.Getenv("AWS_DEFAULT_REGION")}, nil
	case os.Getenv("AWS_SHARED_CREDENTIALS_FILE") != "" || os.Getenv("AWS_PROFILE") != "":
		return new(credentials.FileAWSCredentials), nil
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "" || os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") != "":
		return new(credentials.IAM), nil
	default:
		return nil, errors.New("an s3:// location needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, AWS_WEB_IDENTITY_TOKEN_FILE, " +
			"AWS_SHARED_CREDENTIALS_FILE, AWS_PROFILE or AWS_CONTAINER_CREDENTIALS_FULL_URI")
	}
}

// credentialsError wraps nothing. A missing token file would otherwise be ErrNotFound, and so a missing object.
type credentialsError string

func (e credentialsError) Error() string { return "get the credentials for S3: " + string(e) }

// syntaxErrorPattern matches the start of each error in which minio-go's INI parser quotes a line of the credentials file.
var syntaxErrorPattern = regexp.MustCompile(`^(key-value delimiter not found|empty key name|missing closing key quote|unclosed section)`)

// newCredentialsError omits a quoted line, which may contain a secret. The text reaches the log and every caller of GetStatus.
func newCredentialsError(cause error) credentialsError {
	if description := syntaxErrorPattern.FindString(cause.Error()); description != "" {
		return credentialsError("the credentials or configuration file has a syntax error: " + description)
	}
	return credentialsError(cause.Error())
}

// guardedProvider keeps unexpired credentials while their refresh fails. credentials.Credentials serializes its calls.
type guardedProvider struct {
	credentials.Provider
	current credentials.Value
	// retryTime is zero unless the last refresh has failed. It is never after current.Expiration.
	retryTime time.Time
}

func (p *guardedProvider) IsExpired() bool {
	return !time.Now().Before(p.retryTime) && p.Provider.IsExpired()
}

func (p *guardedProvider) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	next, err := p.Provider.RetrieveWithCredContext(context)
	if err == nil && (next.AccessKeyID == "" || next.SecretAccessKey == "") {
		err = errors.New("the provider has returned no access key") // minio-go would send anonymous requests.
	}
	switch validity := time.Until(p.current.Expiration); {
	case err == nil:
		p.current, p.retryTime = next, time.Time{}
	case validity > 0:
		p.retryTime = time.Now().Add(min(validity/2, refreshRetryInterval))
	default:
		return credentials.Value{}, newCredentialsError(err)
	}
	return p.current, nil
}
