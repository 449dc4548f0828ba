package pki

import (
	"crypto/rand"
	"crypto/x509"
	"regexp"
)

// enrollmentIDPattern leaves room for a longer result of rand.Text. 64 characters are the limit of the certificate's attribute.
var enrollmentIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}$`)

// GenerateEnrollmentID returns the ID of a new config directory. All its certificates have that ID, by which the chain revokes them.
func GenerateEnrollmentID() string { return rand.Text() }

// IsEnrollmentID reports whether text has the form of a result of GenerateEnrollmentID.
func IsEnrollmentID(text string) bool { return enrollmentIDPattern.MatchString(text) }

// GetEnrollmentID returns "" for a certificate of an earlier release.
func GetEnrollmentID(certificate *x509.Certificate) string { return certificate.Subject.SerialNumber }
