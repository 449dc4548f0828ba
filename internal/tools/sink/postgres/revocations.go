package postgres

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// revocationList is the older of Go's two types, since the newer refuses a list of version 1, which `openssl ca` writes by default.
type revocationList = pkix.CertificateList

// revocationLists has the options sslcrl and sslcrldir of libpq.
type revocationLists struct{ file, directory string }

// checkServer follows libpq: once there is a file or a directory, each certificate needs a current list of its issuer that does not
// name it. It reads the lists at each connection.
func (l revocationLists) checkServer(certificates []*x509.Certificate, roots *x509.CertPool) error {
	lists, err := l.readLists()
	if err != nil || len(lists) == 0 && l.directory == "" {
		return err
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	for _, certificate := range certificates[1:] {
		options.Intermediates.AddCert(certificate)
	}
	chains, err := certificates[0].Verify(options)
	if err != nil {
		return err
	}
	for index, certificate := range chains[0] {
		if err := checkCertificate(certificate, chains[0][min(index+1, len(chains[0])-1)], lists); err != nil {
			return err
		}
	}
	return nil
}

func checkCertificate(certificate, issuer *x509.Certificate, lists []*revocationList) error {
	hasCurrentList, now := false, time.Now()
	for _, list := range lists {
		if issuer.CheckCRLSignature(list) != nil { //nolint:staticcheck // See revocationList.
			continue
		}
		content := list.TBSCertList
		if slices.ContainsFunc(content.RevokedCertificates, func(entry pkix.RevokedCertificate) bool { return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0 }) {
			return fmt.Errorf("the server's certificate %q is revoked", certificate.Subject)
		}
		hasCurrentList = hasCurrentList || !now.Before(content.ThisUpdate) && (content.NextUpdate.IsZero() || now.Before(content.NextUpdate))
	}
	if !hasCurrentList {
		return fmt.Errorf("sslcrl and sslcrldir have no current revocation list of %q", certificate.Issuer)
	}
	return nil
}

// readLists skips a missing file, as libpq does.
func (l revocationLists) readLists() (lists []*revocationList, _ error) {
	paths := []string{l.file}
	if l.directory != "" {
		hashedNames, _ := fs.Glob(os.DirFS(l.directory), "*.r[0-9]*") // The pattern, of the names that `openssl rehash` creates, is valid.
		for _, name := range hashedNames {
			paths = append(paths, filepath.Join(l.directory, name))
		}
	}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		previousCount := len(lists)
		for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
			if block.Type != "X509 CRL" {
				continue
			}
			list, err := x509.ParseDERCRL(block.Bytes) //nolint:staticcheck // See revocationList.
			if err != nil {
				return nil, fmt.Errorf("revocation list %s: %w", path, err)
			}
			lists = append(lists, list)
		}
		if len(lists) == previousCount {
			return nil, fmt.Errorf("%s has no revocation list in the PEM format", path)
		}
	}
	return lists, nil
}
