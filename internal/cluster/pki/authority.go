package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"slices"
	"time"
)

const (
	// CertificateLifetime is the validity of a process's certificate.
	CertificateLifetime = 365 * 24 * time.Hour
	authorityLifetime   = 10 * CertificateLifetime
	// maxClockLag backdates certificates, so that a machine whose clock is behind accepts them.
	maxClockLag = 7 * 24 * time.Hour
	// authorityNamePrefix starts the common name of every release's authorities.
	authorityNamePrefix = "Pollard authority "
)

// Authority signs certificates.
type Authority struct{ keyPair tls.Certificate }

// GenerateAuthority returns the PEM text of a new authority's certificate and private key.
func GenerateAuthority() ([]byte, error) {
	return generateKeyPair(nil, &x509.Certificate{
		// A unique subject lets every TLS library tell two authorities apart during a rotation.
		Subject:  pkix.Name{CommonName: authorityNamePrefix + rand.Text()},
		NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign,
		IsCA:     true, MaxPathLenZero: true,
	})
}

// LoadAuthority reads a file that holds the result of GenerateAuthority.
func LoadAuthority(path string) (*Authority, error) {
	keyPair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, fmt.Errorf("load certificate authority %s: %w", path, err)
	}
	return &Authority{keyPair}, nil
}

// EncodeCertificate returns the PEM text of the authority's certificate, without its key.
func (a *Authority) EncodeCertificate() []byte { return encodeCertificate(a.keyPair.Leaf.Raw) }

// IssueIdentity returns the PEM text of a new certificate and its private key. name is the common name
// and a DNS name, role is the organizational unit, and hosts are further DNS names or IP addresses. enrollmentID may be empty.
func (a *Authority) IssueIdentity(name, role, enrollmentID string, hosts ...string) ([]byte, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name, OrganizationalUnit: []string{role}, SerialNumber: enrollmentID},
		DNSNames:    []string{name},
		NotAfter:    time.Now().Add(min(CertificateLifetime, time.Until(a.keyPair.Leaf.NotAfter))),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if host != "" && host != name {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return generateKeyPair(&a.keyPair, template)
}

// ComputeNotBefore returns the start of validity of a certificate that is issued at issueTime.
func ComputeNotBefore(issueTime time.Time) time.Time { return issueTime.Add(-maxClockLag) }

// generateKeyPair signs template for a new key. A nil issuer makes the certificate self-signed.
func generateKeyPair(issuer *tls.Certificate, template *x509.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.BasicConstraintsValid = ComputeNotBefore(time.Now()), true
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("sign the certificate of %s: %w", template.Subject.CommonName, err)
	}
	encodedKey, err := encodePrivateKey(key)
	return append(encodeCertificate(certificate), encodedKey...), err
}

func encodeCertificate(certificate []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}

func encodePrivateKey(key any) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), err
}
