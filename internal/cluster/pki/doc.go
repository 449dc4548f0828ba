// Package pki issues and loads the certificates of a cluster. Keys are ECDSA P-256, because browsers
// do not accept Ed25519 certificates.
//
// Each certificate names a process and its role, and carries the random enrollment ID of its config directory, as a
// prover's key does. A renewal keeps that ID, and `issue --replace` makes a new one. The chain revokes a process by
// retiring its ID for good. A certificate of an earlier release has no ID: it stays valid until its process is replaced,
// removed or revoked, but cannot be registered.
//
// Expiry and revocation also end open connections, within a second. Orderers and nodes learn of a revocation from the
// chain, provers from a majority of the orderers, and the Go SDK from GetRouting. So a starting node hears no other node
// until it has caught up, and a starting prover serves none until it has the revocations. A process that is cut off from
// the orderers still answers a revoked one, but the ordering leader ignores the proposals that it forwards. Other clients
// check no revocation.
package pki
