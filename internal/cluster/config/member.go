package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"

	"github.com/pollard-pay/pollard/internal/platform/syntax"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// MaxWorkers limits the concurrent proofs of one prover process.
const MaxWorkers = 1024

// The offsets of a process's other ports from its peer port.
const (
	monitoringPortOffset = 1
	apiPortOffset        = 2
)

var (
	defaultPorts = map[wire.Role]int{wire.RoleOrderer: 7410, wire.RoleNode: 7420, wire.RoleProver: 7430}
	// A name is a DNS label in its certificate, and the name of its config directory.
	namePattern = regexp.MustCompile(`^[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)
)

// Member describes one process. Only Host is required; Resolve derives the addresses from Host and Port.
type Member struct {
	Name string    `yaml:"name,omitempty"`
	Role wire.Role `yaml:"role,omitempty"`
	Host string    `yaml:"host,omitempty"`
	Zone string    `yaml:"zone,omitempty"`
	Port int       `yaml:"port,omitempty"`
	// Listen is the socket for peers, which dial Advertise.
	Listen    string `yaml:"listen,omitempty"`
	Advertise string `yaml:"advertise,omitempty"`
	// MonitoringListen is the socket for metrics, health checks and profiles.
	MonitoringListen string `yaml:"monitoring_listen,omitempty"`
	// APIListen is a node's socket for clients, which call the URL Endpoint.
	APIListen string `yaml:"api_listen,omitempty"`
	Endpoint  string `yaml:"endpoint,omitempty"`
	// Workers is a prover's number of concurrent proofs. 0 means one per core.
	Workers int `yaml:"workers,omitempty"`
	// Shards pins a prover. It is empty if the prover serves all shards.
	Shards []uint32 `yaml:"shards,omitempty,flow"`
	// Stopped registers a prover of the genesis as a spare one, whose absence is no problem. It joins the pool when it starts.
	Stopped bool `yaml:"stopped,omitempty"`
}

// Resolve fills in the addresses that are unset and checks every field. Name and Role must be set.
func (m *Member) Resolve() error {
	m.Host = cmp.Or(m.Host, getHost(m.Advertise))
	port := cmp.Or(m.Port, defaultPorts[m.Role])
	joinAddress := func(host string, offset int) string { return net.JoinHostPort(host, strconv.Itoa(port+offset)) }
	listenHost := ""
	if IsLoopback(joinAddress(m.Host, 0)) {
		listenHost = m.Host
	}
	m.Port = 0
	m.Advertise = cmp.Or(m.Advertise, joinAddress(m.Host, 0))
	m.Listen = cmp.Or(m.Listen, joinAddress(listenHost, 0))
	m.MonitoringListen = cmp.Or(m.MonitoringListen, joinAddress(listenHost, monitoringPortOffset))
	if m.Role == wire.RoleNode {
		m.APIListen = cmp.Or(m.APIListen, joinAddress(listenHost, apiPortOffset))
		m.Endpoint = cmp.Or(m.Endpoint, m.buildURL(m.APIListen))
	}
	if err := m.validate(); err != nil {
		return fmt.Errorf("%s: %w", m.Name, err)
	}
	return nil
}

// HasTLSEndpoint reports whether a node serves its API with TLS. Otherwise it listens on loopback.
func (m *Member) HasTLSEndpoint() bool {
	return strings.HasPrefix(strings.ToLower(m.Endpoint), "https:")
}

// GetMonitoringURL returns the base URL of /metrics, /healthz and /readyz.
func (m *Member) GetMonitoringURL() string { return m.buildURL(m.MonitoringListen) }

func (m *Member) buildURL(listenAddress string) string {
	if IsLoopback(listenAddress) {
		return "http://" + listenAddress
	}
	return "https://" + net.JoinHostPort(m.Host, getPort(listenAddress))
}

func (m *Member) validate() error {
	switch {
	case !namePattern.MatchString(m.Name):
		return fmt.Errorf("name %q is not a DNS label of lowercase letters, digits and hyphens", m.Name)
	case defaultPorts[m.Role] == 0:
		return fmt.Errorf("role is %q, expected orderer, node or prover", m.Role)
	case !syntax.IsDialableHost(m.Host):
		return fmt.Errorf("host is %q, expected a DNS name or a whole IP address without leading zeros, and without a port", m.Host)
	case !syntax.IsDialableAddress(m.Advertise):
		return fmt.Errorf("advertise is %q, expected the HOST:PORT that peers dial, with a port from 1 to 65535", m.Advertise)
	case m.Role != wire.RoleProver && (m.Workers != 0 || len(m.Shards) > 0):
		return errors.New("workers and shards apply to provers only")
	case m.Role != wire.RoleProver && m.Stopped:
		return errors.New("stopped applies to provers only")
	case m.Role != wire.RoleNode && (m.APIListen != "" || m.Endpoint != ""):
		return errors.New("api_listen and endpoint apply to nodes only")
	case m.Workers < 0 || m.Workers > MaxWorkers:
		return fmt.Errorf("workers is %d, expected 1 to %d", m.Workers, MaxWorkers)
	}
	for _, address := range m.listListenAddresses() {
		if _, port, ok := syntax.ParseAddress(address); !ok || port == 0 {
			return fmt.Errorf("address %q is not HOST:PORT with a port from 1 to 65535", address)
		}
	}
	if m.Role == wire.RoleNode {
		return m.validateEndpoint()
	}
	return nil
}

func (m *Member) validateEndpoint() error {
	endpoint, ok := syntax.ParseURL(m.Endpoint)
	if !ok || !syntax.IsDialableHost(endpoint.Hostname()) {
		return fmt.Errorf("endpoint is %q, expected a URL such as https://node1.example.com:7422", m.Endpoint)
	}
	if endpoint.Scheme == "http" && (!IsLoopback(endpoint.Host) || !IsLoopback(m.APIListen)) {
		return fmt.Errorf("endpoint %s with api_listen %q needs https: plain HTTP is served on loopback only", m.Endpoint, m.APIListen)
	}
	return nil
}

func (m *Member) listListenAddresses() []string {
	if m.Role == wire.RoleNode {
		return []string{m.Listen, m.MonitoringListen, m.APIListen}
	}
	return []string{m.Listen, m.MonitoringListen}
}

// listCertificateHosts returns the names under which HTTPS clients reach the process.
func (m *Member) listCertificateHosts() []string {
	hosts := []string{m.Host, getHost(m.Advertise)}
	if endpoint, ok := syntax.ParseURL(m.Endpoint); ok {
		hosts = append(hosts, endpoint.Hostname())
	}
	return hosts
}

// IsLoopback reports whether address, a HOST:PORT, is reachable from its own machine only.
func IsLoopback(address string) bool { return syntax.IsLoopbackHost(getHost(address)) }

// getHost returns "" for an address without a port.
func getHost(address string) string {
	host, _, _ := syntax.ParseAddress(address)
	return host
}

// getPort returns the port without leading zeros.
func getPort(address string) string {
	_, port, _ := syntax.ParseAddress(address)
	return strconv.Itoa(int(port))
}
