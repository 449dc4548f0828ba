package pki

import (
	"bytes"
	"crypto/sha256"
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
	expiries                 map[string]int64
	identityHash             string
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

// GetIdentityHash returns the SHA-256 hash of IdentityFile in hexadecimal. It is a secret, since the file includes the key.
func (c *Credentials) GetIdentityHash() string { return c.current.Load().identityHash }

// GetRoots returns the trusted authorities.
func (c *Credentials) GetRoots() *x509.CertPool { return c.current.Load().roots }

// GetExpiries returns a Unix time for each credential file that exists. That of TrustFile is the expiry of the authority
// that signed the process's certificate. The caller must not modify the result.
func (c *Credentials) GetExpiries() map[string]int64 { return c.current.Load().expiries }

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
	next.identityHash = fmt.Sprintf("%x", sha256.Sum256(identity))
	var err error
	if err = c.parseIdentity(identity, next); err != nil {
		return false, fmt.Errorf("%s: %w", filepath.Join(c.directory, IdentityFile), err)
	}
	if next.publicIdentity, err = tls.X509KeyPair(publicIdentity, publicIdentity); err != nil {
		return false, fmt.Errorf("%s: %w", filepath.Join(c.directory, PublicIdentityFile), err)
	}
	if !bytes.Equal(publicIdentity, identity) {
		next.expiries[PublicIdentityFile] = findFirstExpiry(next.publicIdentity)
	}
	c.current.Store(next)
	return true, nil
}

// findFirstExpiry also covers the intermediate certificates of keyPair.
func findFirstExpiry(keyPair tls.Certificate) int64 {
	expiry := keyPair.Leaf.NotAfter.Unix()
	for _, encoded := range keyPair.Certificate[1:] {
		if intermediate, err := x509.ParseCertificate(encoded); err == nil {
			expiry = min(expiry, intermediate.NotAfter.Unix())
		}
	}
	return expiry
}

// parseIdentity verifies content against the roots of next, and sets its identity and expiries.
func (c *Credentials) parseIdentity(content []byte, next *credentialSet) error {
	keyPair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return err
	}
	if subject := keyPair.Leaf.Subject; subject.CommonName != c.name || !slices.Equal(subject.OrganizationalUnit, []string{c.role}) {
		return fmt.Errorf("the certificate belongs to %s %v, expected %s [%s]", subject.CommonName, subject.OrganizationalUnit, c.name, c.role)
	}
	if current := c.current.Load(); current != nil && GetEnrollmentID(current.identity.Leaf) != "" && GetEnrollmentID(keyPair.Leaf) == "" {
		return errors.New("an earlier release has issued the certificate without its enrollment ID, so peers would refuse it: renew it with this release")
	}
	chains, err := keyPair.Leaf.Verify(x509.VerifyOptions{Roots: next.roots})
	if err != nil {
		return fmt.Errorf("the certificate is not valid under %s: %w", TrustFile, err)
	}
	authority := chains[0][len(chains[0])-1]
	next.identity, next.expiries = keyPair, map[string]int64{IdentityFile: keyPair.Leaf.NotAfter.Unix(), TrustFile: authority.NotAfter.Unix()}
	return nil
}
