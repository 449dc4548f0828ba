package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/pollard-pay/pollard/internal/cluster/datadir"
	"github.com/pollard-pay/pollard/internal/cluster/pki"
)

// MonitorRole is the name and the role in the certificate of Prometheus. It is no peer role.
const MonitorRole = "monitor"

// The current authority signs. The next and the previous one exist during a rotation and are only trusted.
const (
	currentAuthorityFile  = "current.pem"
	nextAuthorityFile     = "next.pem"
	previousAuthorityFile = "previous.pem"
)

// RenewCertificates renews the credentials of the processes and of Prometheus, and updates ClientFile.
func (c *Cluster) RenewCertificates() error {
	return cmp.Or(c.RenewProcessCertificates(), c.writeMonitoringCredentials(), c.WriteClientConfig())
}

// RenewProcessCertificates gives every config directory a new certificate and key, and the trusted authorities. It keeps the enrollment IDs.
func (c *Cluster) RenewProcessCertificates() error {
	for _, process := range c.Processes {
		if err := c.writeProcessCredentials(process); err != nil {
			return err
		}
	}
	return nil
}

// AddAuthority is the first step of a rotation: it creates the next authority and makes it trusted.
// Each step can be repeated, and its files must reach every process before the next step.
func (c *Cluster) AddAuthority() error {
	if !c.hasAuthority(nextAuthorityFile) {
		if c.hasAuthority(previousAuthorityFile) {
			return errors.New("a rotation is in progress: finish it with 'pollard certificates retire-authority'")
		}
		if err := c.generateAuthority(nextAuthorityFile); err != nil {
			return err
		}
	}
	return c.RenewCertificates()
}

// SwitchAuthority is the second step of a rotation: the next authority signs every certificate.
func (c *Cluster) SwitchAuthority() error {
	current := c.GetPath(authorityDirectory, currentAuthorityFile)
	if c.hasAuthority(nextAuthorityFile) {
		content, err := os.ReadFile(current)
		if err == nil {
			err = datadir.WriteFile(c.GetPath(authorityDirectory, previousAuthorityFile), content)
		}
		if err == nil {
			err = cmp.Or(os.Rename(c.GetPath(authorityDirectory, nextAuthorityFile), current), datadir.SyncDirectory(filepath.Dir(current)))
		}
		if err != nil {
			return err
		}
	} else if !c.hasAuthority(previousAuthorityFile) {
		return errors.New("there is no next authority: run 'pollard certificates add-authority' first")
	}
	return c.RenewCertificates()
}

// RetireAuthority is the last step of a rotation: it deletes the previous authority and the trust in it.
func (c *Cluster) RetireAuthority() error {
	if c.hasAuthority(nextAuthorityFile) {
		return errors.New("the old authority still signs: run 'pollard certificates switch-authority' first")
	}
	if err := os.RemoveAll(c.GetPath(authorityDirectory, previousAuthorityFile)); err != nil {
		return err
	}
	return cmp.Or(datadir.SyncDirectory(c.GetPath(authorityDirectory)), c.RenewCertificates())
}

func (c *Cluster) hasAuthority(file string) bool {
	return fileExists(c.GetPath(authorityDirectory, file))
}

func (c *Cluster) generateAuthority(file string) error {
	content, err := pki.GenerateAuthority()
	if err != nil {
		return err
	}
	return datadir.WriteFile(c.GetPath(authorityDirectory, file), content)
}

func (c *Cluster) encodeTrustedAuthorities() ([]byte, error) {
	var trusted []byte
	for _, file := range []string{currentAuthorityFile, nextAuthorityFile, previousAuthorityFile} {
		authority, err := pki.LoadAuthority(c.GetPath(authorityDirectory, file))
		if err == nil {
			trusted = append(trusted, authority.EncodeCertificate()...)
		} else if file == currentAuthorityFile || !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return trusted, nil
}

func (c *Cluster) writeProcessCredentials(process *Process) error {
	ids, err := readEnrollmentIDs(process.Directory)
	if err != nil {
		return err
	}
	return c.writeCredentials(process.Directory, process.Name, string(process.Role), cmp.Or(ids...), process.listCertificateHosts())
}

func (c *Cluster) writeMonitoringCredentials() error {
	return c.writeCredentials(c.GetPath(MonitoringDirectory), MonitorRole, MonitorRole, "", nil)
}

func (c *Cluster) writeCredentials(directory, name, role, enrollmentID string, hosts []string) error {
	authority, err := pki.LoadAuthority(c.GetPath(authorityDirectory, currentAuthorityFile))
	if err != nil {
		return err
	}
	trusted, trustErr := c.encodeTrustedAuthorities()
	identity, identityErr := authority.IssueIdentity(name, role, enrollmentID, hosts...)
	if err := cmp.Or(trustErr, identityErr); err != nil {
		return fmt.Errorf("issue the certificate of %s: %w", name, err)
	}
	return cmp.Or(datadir.WriteFile(filepath.Join(directory, pki.TrustFile), trusted),
		datadir.WriteFile(filepath.Join(directory, pki.IdentityFile), identity))
}
