package rpc

import (
	"fmt"
	"net/url"

	"github.com/pollard-pay/pollard/internal/platform/syntax"
)

// ParseEndpoint validates a node's URL. Plain HTTP would expose the token, so it needs a loopback host.
func ParseEndpoint(endpoint string) (*url.URL, error) {
	parsed, ok := syntax.ParseURL(endpoint)
	if !ok {
		return nil, fmt.Errorf("endpoint %q is not a URL such as https://node1.example.com:7422", endpoint)
	}
	if parsed.Scheme == "http" && !syntax.IsLoopbackHost(parsed.Hostname()) {
		return nil, fmt.Errorf("endpoint %q needs https://, since its host is not a loopback address", endpoint)
	}
	return parsed, nil
}
