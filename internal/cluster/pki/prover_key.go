package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"time"
)

// keyHeaderFormat starts a prover's key file. PEM parsers skip it. Earlier releases wrote only its first line, or none.
const keyHeaderFormat = "Not-Before: %d\nEnrollment-ID: %s\n"

// ProverKey is the content of a prover's key file.
type ProverKey struct {
	PrivateKey ed25519.PrivateKey
	// NotBefore is ComputeNotBefore of the time of the key's generation, in Unix seconds, or 0. Only cluster version 4 needs it.
	NotBefore int64
	// EnrollmentID is empty for a key of an earlier release.
	EnrollmentID string
}

// GenerateProverKey returns a new public key for signing proofs, and the text of its key file.
func GenerateProverKey(enrollmentID string) (ed25519.PublicKey, []byte, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := encodePrivateKey(privateKey)
	return publicKey, append(fmt.Appendf(nil, keyHeaderFormat, ComputeNotBefore(time.Now()).Unix(), enrollmentID), encoded...), err
}

// LoadProverKey reads a file that holds the text from GenerateProverKey.
func LoadProverKey(path string) (key ProverKey, _ error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return key, err
	}
	if encoded, _ := pem.Decode(content); encoded != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(encoded.Bytes) // It is nil after an error.
		key.PrivateKey, _ = parsed.(ed25519.PrivateKey)
	}
	if key.PrivateKey == nil {
		return key, fmt.Errorf("%s does not hold a PEM-encoded Ed25519 private key", path)
	}
	_, _ = fmt.Sscanf(string(content), keyHeaderFormat, &key.NotBefore, &key.EnrollmentID) // A missing line leaves the zero value.
	return key, nil
}
