package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestExpiriesCoverTheSigningAuthorityAndThePublicChain(t *testing.T) {
	now := time.Now().UTC().Truncate(time.Second)
	newAuthority := func(days int) *Authority {
		expiry := now.AddDate(0, 0, days)
		content := mustSucceed(generateKeyPair(nil, &x509.Certificate{Subject: pkix.Name{CommonName: expiry.String()}, NotAfter: expiry, IsCA: true}))
		return &Authority{mustSucceed(tls.X509KeyPair(content, content))}
	}
	issueLeaf := func(issuer *Authority, days int) []byte {
		subject := pkix.Name{CommonName: "node-1", OrganizationalUnit: []string{"node"}}
		return mustSucceed(generateKeyPair(&issuer.keyPair, &x509.Certificate{Subject: subject, NotAfter: now.AddDate(0, 0, days)}))
	}
	previous, current, public, directory := newAuthority(1), newAuthority(50), newAuthority(5), t.TempDir()
	for file, content := range map[string][]byte{
		TrustFile:          slices.Concat(previous.EncodeCertificate(), current.EncodeCertificate(), newAuthority(3650).EncodeCertificate()),
		IdentityFile:       issueLeaf(current, 20),
		PublicIdentityFile: slices.Concat(issueLeaf(public, 90), public.EncodeCertificate()),
	} {
		if err := os.WriteFile(filepath.Join(directory, file), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expected := map[string]int64{TrustFile: now.AddDate(0, 0, 50).Unix(), IdentityFile: now.AddDate(0, 0, 20).Unix(), PublicIdentityFile: now.AddDate(0, 0, 5).Unix()}
	if actual := mustSucceed(LoadCredentials(directory, "node-1", "node")).GetExpiries(); !maps.Equal(actual, expected) {
		t.Errorf("expiries are %v, expected %v", actual, expected)
	}
}
