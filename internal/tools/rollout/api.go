package rollout

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"time"
)

const (
	requestTimeout    = 30 * time.Second
	maxErrorBodyBytes = 2000
)

// API calls a Kubernetes API server as a service account.
type API struct {
	serverURL, tokenPath, namespace string
	client                          *http.Client
}

// OpenAPI reads the files ca.crt and namespace of accountDirectory. Each request reads its file token, which is rotated.
func OpenAPI(serverURL, accountDirectory string) (*API, error) {
	authority, err := os.ReadFile(filepath.Join(accountDirectory, "ca.crt"))
	if err != nil {
		return nil, err
	}
	namespace, err := os.ReadFile(filepath.Join(accountDirectory, "namespace"))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	return &API{
		serverURL: serverURL, tokenPath: filepath.Join(accountDirectory, "token"), namespace: string(namespace),
		client: &http.Client{Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
	}, nil
}

// Call sends body, unless it is nil, to a resource of the account's namespace in group, such as "api/v1". It decodes the
// response into result, unless that is nil.
func (a *API) Call(ctx context.Context, method, group, resource string, body, result any) error {
	token, err := os.ReadFile(a.tokenPath)
	if err != nil {
		return err
	}
	var encoded []byte
	if body != nil {
		if encoded, err = json.Marshal(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("%s/%s/namespaces/%s/%s", a.serverURL, group, a.namespace, resource), bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+string(token))
	request.Header.Set("Content-Type", "application/json")
	response, err := a.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes)) // The status suffices without it.
		return fmt.Errorf("%s %s: %s: %s", method, resource, response.Status, bytes.TrimSpace(message))
	}
	if result == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(result)
}
