package wire

// MapRevocations returns each MinNotBefore by process name, as pki.Revocations has it.
func MapRevocations(revocations []*CertificateRevocation) map[string]int64 {
	minNotBefore := make(map[string]int64, len(revocations))
	for _, revocation := range revocations {
		minNotBefore[revocation.GetName()] = revocation.GetMinNotBefore()
	}
	return minNotBefore
}
