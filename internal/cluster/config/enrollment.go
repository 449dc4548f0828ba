package config

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
	"github.com/pollard-pay/pollard/internal/platform/wire"
)

// enrollmentFile has one enrollment ID on each line: that of the config directory, and then those of the directories that
// it has overwritten, newest first. A directory of an earlier release has no such file.
const enrollmentFile = "enrollment"

// issuedDirectory, beside the authority's key, has a copy of each name's enrollmentFile. So the next config directory of a name
// also supersedes one that was never registered and has been moved or deleted.
const issuedDirectory = "issued"

// Enrollment is what the chain records of a config directory's credentials.
type Enrollment struct {
	// ID is empty if an earlier release has issued the certificate.
	ID string
	// SupersededIDs include those that were never registered, of which the chain could not know.
	SupersededIDs []string
	// CertificateNotBefore is in Unix seconds.
	CertificateNotBefore int64
	// ProverKey is the zero value for another role.
	ProverKey pki.ProverKey
}

// GetPublicKey returns nil unless the process is a prover.
func (e *Enrollment) GetPublicKey() ed25519.PublicKey {
	if e.ProverKey.PrivateKey == nil {
		return nil
	}
	return e.ProverKey.PrivateKey.Public().(ed25519.PublicKey)
}

// LoadEnrollment checks that the process's certificate and prover key belong together.
func (p *Process) LoadEnrollment() (*Enrollment, error) {
	credentials, err := p.LoadCredentials()
	if err != nil {
		return nil, err
	}
	ids, err := readEnrollmentIDs(p.Directory)
	if err != nil {
		return nil, err
	}
	certificate := credentials.GetCertificate().Leaf
	enrollment := &Enrollment{ID: pki.GetEnrollmentID(certificate), CertificateNotBefore: certificate.NotBefore.Unix()}
	if index := slices.Index(ids, enrollment.ID); index >= 0 {
		enrollment.SupersededIDs = ids[index+1:]
	}
	if p.Role != wire.RoleProver {
		return enrollment, nil
	}
	path := filepath.Join(p.Directory, proverKeyFile)
	if enrollment.ProverKey, err = pki.LoadProverKey(path); err != nil {
		return nil, err
	}
	if keyID := enrollment.ProverKey.EnrollmentID; enrollment.ID != "" && keyID != enrollment.ID {
		return nil, fmt.Errorf("%s has the enrollment ID %q, but the certificate %q: the key may be a revoked one, so get a new prover with 'pollard issue'", path, keyID, enrollment.ID)
	}
	return enrollment, nil
}

// readEnrollmentIDs returns the lines of enrollmentFile. Without that file, it takes the ID from the certificate, if that has one.
func readEnrollmentIDs(directory string) ([]string, error) {
	path, identityPath := filepath.Join(directory, enrollmentFile), filepath.Join(directory, pki.IdentityFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		if keyPair, err := tls.LoadX509KeyPair(identityPath, identityPath); err == nil {
			return strings.Fields(pki.GetEnrollmentID(keyPair.Leaf)), nil
		}
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	ids := strings.Fields(string(content))
	if len(ids) == 0 || slices.ContainsFunc(ids, func(id string) bool { return !pki.IsEnrollmentID(id) }) {
		return nil, fmt.Errorf("%s is damaged, expected one enrollment ID on each line: delete it to use the ID in %s", path, pki.IdentityFile)
	}
	return ids, nil
}

// startEnrollment gives the config directory of name a new ID, which its next certificate has. A prover gets a new key too,
// whose public part is the second result.
func (c *Cluster) startEnrollment(name string, role wire.Role) (id string, publicKey []byte, err error) {
	directory := c.GetPath(configDirectory, name)
	superseded, err := readEnrollmentIDs(directory)
	if err != nil {
		return "", nil, err
	}
	recordDirectory := c.GetPath(authorityDirectory, issuedDirectory, name)
	recorded, err := readEnrollmentIDs(recordDirectory)
	if err != nil {
		return "", nil, err
	}
	id = pki.GenerateEnrollmentID()
	ids := slices.Concat([]string{id}, slices.DeleteFunc(recorded, func(other string) bool { return slices.Contains(superseded, other) }), superseded)
	for _, parent := range []string{recordDirectory, directory} {
		if err := datadir.WriteFile(filepath.Join(parent, enrollmentFile), []byte(strings.Join(ids, "\n")+"\n")); err != nil {
			return "", nil, err
		}
	}
	if role != wire.RoleProver {
		return id, nil, nil
	}
	publicKey, encoded, err := pki.GenerateProverKey(id)
	if err != nil {
		return "", nil, err
	}
	return id, publicKey, datadir.WriteFile(filepath.Join(directory, proverKeyFile), encoded)
}
