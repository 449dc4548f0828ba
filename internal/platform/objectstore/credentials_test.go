package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// setOnlyAWSVariables also hides the user's own files, so that a test reaches only its own server.
func setOnlyAWSVariables(t *testing.T, variables map[string]string) {
	for _, assignment := range os.Environ() {
		if name, _, _ := strings.Cut(assignment, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", t.TempDir())
	for name, value := range variables {
		t.Setenv(name, value)
	}
}

// The server issues the content of the token file as a session token that has already expired, and has one object, whose
// content is the request's session token.
func TestTemporaryCredentialsAreRefreshed(t *testing.T) {
	const expiration = "2000-01-01T00:00:00Z"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch request.URL.Path {
		case "/sts":
			_, _ = fmt.Fprintf(writer, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult>
				<Credentials><AccessKeyId>id</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>%s</SessionToken><Expiration>%s</Expiration></Credentials>
				</AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, request.FormValue("WebIdentityToken"), expiration)
		case "/container":
			_, _ = fmt.Fprintf(writer, `{"AccessKeyId": "id", "SecretAccessKey": "secret", "Token": %q, "Expiration": %q}`, request.Header.Get("Authorization"), expiration)
		default:
			token := request.Header.Get("X-Amz-Security-Token")
			setObjectHeaders(writer, len(token))
			_, _ = io.WriteString(writer, token)
		}
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "token")
	for name, test := range map[string]struct {
		variables  map[string]string
		filePrefix string
	}{
		"web identity": {map[string]string{"AWS_WEB_IDENTITY_TOKEN_FILE": path, "AWS_ROLE_ARN": "role", "AWS_ENDPOINT_URL_STS": server.URL + "/sts"}, ""},
		"container":    {map[string]string{"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": path, "AWS_CONTAINER_CREDENTIALS_FULL_URI": server.URL + "/container"}, ""},
		"file":         {map[string]string{"AWS_SHARED_CREDENTIALS_FILE": path}, "[default]\naws_access_key_id=id\naws_secret_access_key=secret\naws_session_token="},
	} {
		t.Run(name, func(t *testing.T) {
			test.variables["AWS_ENDPOINT_URL"], test.variables["AWS_REGION"] = server.URL, "test"
			setOnlyAWSVariables(t, test.variables)
			bucket, err := Open("s3://bucket", time.Minute)
			if err != nil {
				t.Fatal(err)
			}
			for _, token := range []string{"first", "second"} {
				writeErr := os.WriteFile(path, []byte(test.filePrefix+token), 0o600)
				if actual, err := bucket.ReadObject(t.Context(), "name"); writeErr != nil || err != nil || string(actual) != token {
					t.Errorf("the request has the session token %q and the error %v, expected %q", actual, errors.Join(writeErr, err), token)
				}
				if err := os.Remove(path); err != nil {
					t.Fatal(err)
				}
				if _, err := bucket.ReadObject(t.Context(), "name"); !errors.As(err, new(credentialsError)) || errors.Is(err, ErrNotFound) {
					t.Errorf("without the token file the error is %v, expected one about the credentials and not the object", err)
				}
			}
		})
	}
}

func TestSyntaxErrorRevealsNoLineOfTheCredentialsFile(t *testing.T) {
	const secret = "wJalrXUtnFEMI"
	path := filepath.Join(t.TempDir(), "credentials")
	setOnlyAWSVariables(t, map[string]string{"AWS_SHARED_CREDENTIALS_FILE": path})
	for _, lineFormat := range []string{"aws_secret_access_key %s", "%s", "= %s", `"aws_secret_access_key = %s`, `aws_secret_access_key = """%s`, "[%s"} {
		line := fmt.Sprintf(lineFormat, secret)
		writeErr := os.WriteFile(path, []byte("[default]\naws_access_key_id = id\n"+line+"\n"), 0o600)
		provider, err := selectProvider()
		if err := errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		_, err = credentials.New(&guardedProvider{Provider: provider}).GetWithContext(nil)
		if text := fmt.Sprint(err); strings.Contains(text, secret) || !strings.Contains(text, "syntax error") {
			t.Errorf("the line %q gives the error %q, expected a syntax error without the secret", line, text)
		}
	}
}

func TestNoProviderIsADefault(t *testing.T) {
	for _, variables := range []map[string]string{
		{}, {"AWS_ROLE_ARN": "role", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "token"}, {"AWS_ACCESS_KEY_ID": "id", "AWS_PROFILE": "profile"},
	} {
		setOnlyAWSVariables(t, variables)
		if provider, err := selectProvider(); err == nil {
			t.Errorf("the variables %v select the provider %T, expected an error", variables, provider)
		}
	}
}

// hourlyProvider issues credentials for an hour, unless err is set.
type hourlyProvider struct {
	credentials.Provider
	expiry credentials.Expiry
	err    error
}

func (p *hourlyProvider) IsExpired() bool { return p.expiry.IsExpired() }

func (p *hourlyProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	if p.err != nil {
		return credentials.Value{}, p.err
	}
	expiration := time.Now().Add(time.Hour)
	p.expiry.SetExpiration(expiration, credentials.DefaultExpiryWindow)
	return credentials.Value{AccessKeyID: "id", SecretAccessKey: "secret", Expiration: expiration}, nil
}

func TestCredentialsOutlastAFailedRefreshUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider, outageErr := new(hourlyProvider), errors.New("outage")
		cache := credentials.New(&guardedProvider{Provider: provider})
		for index, step := range []struct {
			delay       time.Duration
			providerErr error
			isValid     bool
		}{{0, nil, true}, {time.Hour - time.Second, outageErr, true}, {time.Second, outageErr, false}, {0, nil, true}} {
			time.Sleep(step.delay)
			provider.err = step.providerErr
			if value, err := cache.GetWithContext(nil); (err == nil) != step.isValid || value.Expiration.After(time.Now()) != step.isValid {
				t.Errorf("step %d gives the expiration %v and the error %v, expected valid credentials: %t", index, value.Expiration, err, step.isValid)
			}
		}
	})
}
