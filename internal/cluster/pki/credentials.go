package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
)

// The credential files of a config directory. A certificate shares a file with its key, so that one
// rename replaces both.
const (
	// TrustFile holds the certificates of the trusted authorities.
	TrustFile = "ca.pem"
	// IdentityFile holds the process's certificate and key.
	IdentityFile = "identity.pem"
	// PublicIdentityFile optionally holds a certificate chain and key from another authority, for the public API.
	PublicIdentityFile = "api.pem"
)

// Credentials are the certificates of one process. They are safe for concurrent use.
type Credentials struct {
	directory, name, role string
	current               atomic.Pointer[credentialSet]
}

type credentialSet struct {
	content                  []byte
	roots                    *x509.CertPool
	identity, publicIdentity tls.Certificate
}

// LoadCredentials reads the credential files in directory, which must identify name and role.
func LoadCredentials(directory, name, role string) (*Credentials, error) {
	credentials := &Credentials{directory: directory, name: name, role: role}
	if _, err := credentials.Reload(); err != nil {
		return nil, err
	}
	return credentials, nil
}

// GetCertificate returns the certificate that identifies the process to its peers.
func (c *Credentials) GetCertificate() *tls.Certificate { return &c.current.Load().identity }

// GetPublicCertificate returns the certificate of the public API.
func (c *Credentials) GetPublicCertificate() *tls.Certificate {
	return &c.current.Load().publicIdentity
}

// GetRoots returns the trusted authorities.
func (c *Credentials) GetRoots() *x509.CertPool { return c.current.Load().roots }

// Reload reads the files again and reports whether they changed. After an error, such as a partly
// copied file, the previous credentials stay in use.
func (c *Credentials) Reload() (bool, error) {
	trust, trustErr := os.ReadFile(filepath.Join(c.directory, TrustFile))
	identity, identityErr := os.ReadFile(filepath.Join(c.directory, IdentityFile))
	publicIdentity, publicErr := os.ReadFile(filepath.Join(c.directory, PublicIdentityFile))
	if errors.Is(publicErr, fs.ErrNotExist) {
		publicIdentity, publicErr = identity, nil
	}
	if err := errors.Join(trustErr, identityErr, publicErr); err != nil {
		return false, err
	}
	next := &credentialSet{content: slices.Concat(trust, identity, publicIdentity), roots: x509.NewCertPool()}
	if current := c.current.Load(); current != nil && bytes.Equal(current.content, next.content) {
		return false, nil
	}
	next.roots.AppendCertsFromPEM(trust)
	var err error
	if next.identity, err = c.parseIdentity(identity, next.roots); err != nil {
		return false, fmt.Errorf("%s: %w", filepath.Join(c.directory, IdentityFile), err)
	}
	if next.publicIdentity, err = tls.X509KeyPair(publicIdentity, publicIdentity); err != nil {
		return false, fmt.Errorf("%s: %w", filepath.Join(c.directory, PublicIdentityFile), err)
	}
	c.current.Store(next)
	return true, nil
}

func (c *Credentials) parseIdentity(content []byte, roots *x509.CertPool) (tls.Certificate, error) {
	keyPair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return keyPair, err
	}
	if subject := keyPair.Leaf.Subject; subject.CommonName != c.name || !slices.Equal(subject.OrganizationalUnit, []string{c.role}) {
		return keyPair, fmt.Errorf("the certificate belongs to %s %v, expected %s [%s]", subject.CommonName, subject.OrganizationalUnit, c.name, c.role)
	}
	if _, err := keyPair.Leaf.Verify(x509.VerifyOptions{Roots: roots}); err != nil {
		return keyPair, fmt.Errorf("the certificate is not valid under %s: %w", TrustFile, err)
	}
	return keyPair, nil
}
