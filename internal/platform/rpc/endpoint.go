package rpc

import (
	"fmt"
	"net"
	"net/url"
)

// ParseEndpoint validates a node's URL. Plain HTTP would expose the token, so it needs a loopback host.
func ParseEndpoint(endpoint string) (*url.URL, error) {
	parsed, err := url.Parse(endpoint)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("endpoint %q is not an http:// or https:// URL", endpoint)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("endpoint %q needs https://, since its host is not a loopback address", endpoint)
	}
	return parsed, nil
}
