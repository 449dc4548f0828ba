package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// ignoredOptions are options of libpq that do not decide which server a client accepts. Go enables TCP keepalives by itself.
var ignoredOptions = []string{
	"keepalives", "keepalives_idle", "keepalives_interval", "keepalives_count", "tcp_user_timeout",
	"sslcompression", "gsslib", "gssdelegation", "load_balance_hosts",
}

var tlsVersions = map[string]uint16{"TLSv1": tls.VersionTLS10, "TLSv1.1": tls.VersionTLS11, "TLSv1.2": tls.VersionTLS12, "TLSv1.3": tls.VersionTLS13}

// applyLibpqOptions applies or refuses the options of libpq that pgx does not know. It would send those of the URL to the server as
// settings, and ignore their environment variables.
func applyLibpqOptions(config *pgconn.Config) error {
	takeOption := func(name, variable string) string {
		value := config.RuntimeParams[name]
		delete(config.RuntimeParams, name)
		return cmp.Or(value, os.Getenv(variable))
	}
	for _, name := range ignoredOptions {
		delete(config.RuntimeParams, name)
	}
	if name := takeOption("fallback_application_name", ""); name != "" && config.RuntimeParams["application_name"] == "" {
		config.RuntimeParams["application_name"] = name
	}
	for _, option := range []struct {
		name, variable  string
		supportedValues []string
	}{{"gssencmode", "PGGSSENCMODE", []string{"disable", "prefer"}}, {"requirepeer", "PGREQUIREPEER", nil}, {"requiressl", "PGREQUIRESSL", []string{"0"}}} {
		if value := takeOption(option.name, option.variable); value != "" && !slices.Contains(option.supportedValues, value) {
			return fmt.Errorf("the sink does not support %s=%s, from --url or $%s: use sslmode=verify-full", option.name, value, option.variable)
		}
	}
	if address := takeOption("hostaddr", "PGHOSTADDR"); address != "" {
		if err := applyHostAddress(config, address); err != nil {
			return err
		}
	}
	minName, maxName := takeOption("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"), takeOption("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION")
	for _, name := range []string{minName, maxName} {
		if name != "" && tlsVersions[name] == 0 {
			return fmt.Errorf("the TLS version is %q, expected TLSv1 to TLSv1.3", name)
		}
	}
	lists := revocationLists{file: takeOption("sslcrl", "PGSSLCRL"), directory: takeOption("sslcrldir", "PGSSLCRLDIR")}
	if home, err := os.UserHomeDir(); err == nil && lists == (revocationLists{}) {
		lists.file = filepath.Join(home, ".postgresql", "root.crl")
	}
	for _, target := range append([]*pgconn.FallbackConfig{{TLSConfig: config.TLSConfig}}, config.Fallbacks...) {
		if tlsConfig := target.TLSConfig; tlsConfig != nil {
			tlsConfig.MinVersion, tlsConfig.MaxVersion = tlsVersions[minName], tlsVersions[maxName]
			if tlsConfig.RootCAs != nil { // Without them, libpq checks no certificate either.
				tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
					return lists.checkServer(state.PeerCertificates, tlsConfig.RootCAs)
				}
			}
		}
	}
	return nil
}

// applyHostAddress makes config connect to address. Its host stays the name that the certificate must have.
func applyHostAddress(config *pgconn.Config, address string) error {
	network, _ := pgconn.NetworkAddress(config.Host, config.Port)
	hasOtherHost := slices.ContainsFunc(config.Fallbacks, func(other *pgconn.FallbackConfig) bool { return other.Host != config.Host })
	if _, err := netip.ParseAddr(address); err != nil || network != "tcp" || hasOtherHost {
		return fmt.Errorf("hostaddr is %q for host %q, expected one IP address for one host name: otherwise give the addresses as host", address, config.Host)
	}
	config.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
	return nil
}
