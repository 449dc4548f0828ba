package syntax

import (
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

const maxHostBytes = 253

var (
	dnsNamePattern = regexp.MustCompile(`^(\w[\w-]{0,62}\.)*\w[\w-]{0,62}\.?$`)
	// The C library reads a name that ends in a number as an IPv4 address: 010.1 is 8.0.0.1. Go's resolver asks DNS for it.
	numericLabelPattern = regexp.MustCompile(`(?i)(^|\.)(\d+|0x[\da-f]*)\.?$`)
)

// IsHost reports whether text is an IP address or a DNS name.
func IsHost(text string) bool {
	_, err := netip.ParseAddr(text)
	return err == nil || len(text) <= maxHostBytes && dnsNamePattern.MatchString(text) && !numericLabelPattern.MatchString(text)
}

// IsLoopbackHost reports whether host is reachable from its own machine only.
func IsLoopbackHost(host string) bool {
	return strings.ToLower(host) == "localhost" || net.ParseIP(host).IsLoopback()
}

// IsDialableHost reports whether host can name the same machine for every caller.
func IsDialableHost(host string) bool {
	return IsHost(host) && !net.ParseIP(host).IsUnspecified() && !strings.Contains(host, "%")
}

// ParseAddress reads HOST:PORT. As for a listener, the host may be empty and the port 0.
func ParseAddress(text string) (host string, port uint16, ok bool) {
	host, portText, _ := net.SplitHostPort(text) // An error leaves portText empty.
	port, err := ParseInteger[uint16](portText)
	return host, port, err == nil && (host == "" || IsHost(host))
}

// IsDialableAddress reports whether text is a HOST:PORT that a peer can connect to.
func IsDialableAddress(text string) bool {
	host, port, ok := ParseAddress(text)
	return ok && port != 0 && IsDialableHost(host)
}

// ParseURL reads an http:// or https:// URL that has only a host, and optionally a port and a path.
func ParseURL(text string) (parsed *url.URL, ok bool) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || !IsHost(parsed.Hostname()) ||
		parsed.User != nil || strings.ContainsAny(text, "?#") {
		return nil, false
	}
	if parsed.Port() != "" || strings.HasSuffix(parsed.Host, ":") {
		if _, port, ok := ParseAddress(parsed.Host); !ok || port == 0 {
			return nil, false
		}
	}
	return parsed, true
}

// CheckSpelling refuses a name of a host or zone that others has only in another spelling, since comparisons would count
// two failure domains. noun describes the name in the error.
func CheckSpelling(noun, name string, others []string) error {
	if slices.Contains(others, name) {
		return nil
	}
	normalized := normalizeName(name)
	for _, other := range others {
		if normalizeName(other) == normalized {
			return fmt.Errorf("%s %q is also written as %q: use one spelling for both", noun, name, other)
		}
	}
	return nil
}

func normalizeName(name string) string {
	if address, err := netip.ParseAddr(name); err == nil {
		return address.Unmap().String()
	}
	return strings.ToLower(strings.TrimSuffix(strings.Trim(name, " "), "."))
}

// ParseRequestTarget parses the path and query of an HTTP request, as net/http does.
func ParseRequestTarget(text string) (*url.URL, error) { return url.ParseRequestURI(text) }
