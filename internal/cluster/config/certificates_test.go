package config

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/pollard-pay/pollard/internal/cluster/pki"
)

func TestRenewalMakesEveryKeyFilePrivate(t *testing.T) {
	c := createTestCluster(t)
	requireNoError(t, c.WriteClientConfig())
	paths := []string{c.GetPath(MonitoringDirectory, pki.IdentityFile), c.GetPath(ClientFile)}
	for _, process := range c.Processes {
		paths = append(paths, filepath.Join(process.Directory, pki.IdentityFile))
	}
	for _, path := range paths {
		requireNoError(t, os.Chmod(path, 0o644))
	}
	requireNoError(t, c.RenewCertificates())
	for _, path := range paths {
		info, err := os.Stat(path)
		requireNoError(t, err)
		if mode := info.Mode().Perm(); mode != 0o600 {
			t.Errorf("%s has mode %o, expected 600", path, mode)
		}
	}
}

func TestCertificateIsValidForItsOwnNamesOnly(t *testing.T) {
	c := createTestCluster(t)
	for name, expected := range map[string][]string{
		"orderer-1": {"orderer-1", "o1.test"}, "prover-1": {"prover-1", "p1.test"}, "node-1": {"node-1", "api.test", "n1.test", "peer.test"},
	} {
		credentials, err := c.FindProcess(name).LoadCredentials()
		requireNoError(t, err)
		if leaf := credentials.GetCertificate().Leaf; !slices.Equal(leaf.DNSNames, expected) || len(leaf.IPAddresses) > 0 {
			t.Errorf("the certificate of %s is valid for %v and %v, expected %v", name, leaf.DNSNames, leaf.IPAddresses, expected)
		}
	}
}
