package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"time"
)

// notBeforeFormat is the first line of a prover's key file. PEM parsers skip it.
const notBeforeFormat = "Not-Before: %d\n"

// GenerateProverKey returns a new public key for signing proofs, and the PEM text of its private key.
func GenerateProverKey() (ed25519.PublicKey, []byte, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := encodePrivateKey(privateKey)
	return publicKey, append(fmt.Appendf(nil, notBeforeFormat, ComputeNotBefore(time.Now()).Unix()), encoded...), err
}

// LoadProverKey reads a private key that GenerateProverKey returned.
func LoadProverKey(path string) (ed25519.PrivateKey, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if encoded, _ := pem.Decode(content); encoded != nil {
		parsed, err := x509.ParsePKCS8PrivateKey(encoded.Bytes)
		if key, ok := parsed.(ed25519.PrivateKey); ok && err == nil {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s does not hold a PEM-encoded Ed25519 private key", path)
}

// LoadProverKeyNotBefore returns ComputeNotBefore of the time at which GenerateProverKey made a key, in Unix seconds, or 0 for
// a key of an earlier release. Unlike a certificate's, it does not change with a renewal.
func LoadProverKeyNotBefore(path string) (notBefore int64, _ error) {
	content, err := os.ReadFile(path)
	_, _ = fmt.Sscanf(string(content), notBeforeFormat, &notBefore) // It stays 0 without that line.
	return notBefore, err
}
