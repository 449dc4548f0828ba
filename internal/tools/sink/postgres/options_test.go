package postgres

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type testAuthority struct {
	t            *testing.T
	root, server *x509.Certificate
	key          ed25519.PrivateKey
}

func newTestAuthority(t *testing.T) *testAuthority {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	requireNoError(t, err)
	issue := func(serialNumber int64, issuer *x509.Certificate) *x509.Certificate {
		template := &x509.Certificate{
			SerialNumber: big.NewInt(serialNumber), Subject: pkix.Name{CommonName: fmt.Sprint(serialNumber)}, NotAfter: time.Now().Add(time.Hour),
			IsCA: issuer == nil, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		}
		if issuer == nil {
			issuer = template
		}
		encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, key)
		requireNoError(t, err)
		certificate, err := x509.ParseCertificate(encoded)
		requireNoError(t, err)
		return certificate
	}
	root := issue(1, nil)
	return &testAuthority{t: t, root: root, server: issue(2, root), key: key}
}

func (a *testAuthority) encodeList(revokedNumber int64, lifetime time.Duration) []byte {
	encoded, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), ThisUpdate: time.Now().Add(-2 * time.Hour), NextUpdate: time.Now().Add(lifetime),
		RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: big.NewInt(revokedNumber), RevocationTime: time.Now()}},
	}, a.root, a.key)
	requireNoError(a.t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: encoded})
}

func TestServerIsCheckedAgainstTheRevocationListsOfLibpq(t *testing.T) {
	authority := newTestAuthority(t)
	for _, source := range []struct{ option, variable, path, value string }{
		{path: ".postgresql/root.crl"},
		{option: "sslcrl", path: "lists/a.crl", value: "lists/a.crl"},
		{variable: "PGSSLCRL", path: "lists/a.crl", value: "lists/a.crl"},
		{option: "sslcrldir", path: "lists/0a1b2c3d.r0", value: "lists"},
		{variable: "PGSSLCRLDIR", path: "lists/0a1b2c3d.r0", value: "lists"},
	} {
		t.Run(source.option+source.variable, func(t *testing.T) {
			home := t.TempDir()
			t.Setenv("HOME", home)
			rootPath, listPath := filepath.Join(home, "root.crt"), filepath.Join(home, source.path)
			requireNoError(t, os.WriteFile(rootPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority.root.Raw}), 0o600))
			requireNoError(t, os.MkdirAll(filepath.Dir(listPath), 0o700))
			url := "host=a,b sslmode=verify-full sslrootcert=" + rootPath
			if source.option != "" {
				url += fmt.Sprintf(" %s=%s", source.option, filepath.Join(home, source.value))
			} else if source.variable != "" {
				t.Setenv(source.variable, filepath.Join(home, source.value))
			}
			destination, err := New(url)
			requireNoError(t, err)
			for _, test := range []struct {
				list     []byte
				expected string
			}{
				{authority.encodeList(3, time.Hour), "<nil>"},
				{authority.encodeList(2, time.Hour), "is revoked"},
				{authority.encodeList(3, -time.Hour), "no current revocation list"},
				{newTestAuthority(t).encodeList(3, time.Hour), "no current revocation list"},
				{[]byte("text"), "no revocation list"},
			} {
				requireNoError(t, os.WriteFile(listPath, test.list, 0o600))
				for _, config := range []*tls.Config{destination.config.TLSConfig, destination.config.Fallbacks[0].TLSConfig} {
					err := config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{authority.server}})
					if !strings.Contains(fmt.Sprint(err), test.expected) {
						t.Errorf("the check returns %v, expected %q", err, test.expected)
					}
				}
			}
		})
	}
}

func TestClientOptionsOfLibpqAreAppliedOrRefused(t *testing.T) {
	destination, err := New("postgres://db.invalid/?sslmode=require&gssencmode=disable&keepalives=1&keepalives_idle=30&hostaddr=127.0.0.1" +
		"&sslcompression=0&fallback_application_name=sink&ssl_min_protocol_version=TLSv1.3")
	requireNoError(t, err)
	config := destination.config
	addresses, err := config.LookupFunc(t.Context(), config.Host)
	requireNoError(t, err)
	if actual := fmt.Sprint(config.RuntimeParams, addresses, config.TLSConfig.MinVersion == tls.VersionTLS13); actual != "map[application_name:sink client_encoding:UTF8] [127.0.0.1] true" {
		t.Errorf("the settings, the addresses and the use of TLS 1.3 are %s", actual)
	}
	for _, option := range []string{"gssencmode=require", "requirepeer=postgres", "requiressl=1", "ssl_min_protocol_version=SSLv3", "hostaddr=db.invalid"} {
		if _, err := New("postgres://db.invalid/?" + option); err == nil {
			t.Errorf("%s is accepted, expected an error", option)
		}
	}
}
