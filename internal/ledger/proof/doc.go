// Package proof creates and verifies the proof of a run of blocks: a verifiable delay function of their
// header hashes, signed by a prover. The delay function shows effort. Only the signature says that the
// blocks are correct, so a caller signs nothing that it has not re-executed.
//
// The delay function is Wesolowski's, modulo the unfactored challenge number RSA-1024, with a 128-bit challenge. Its input
// is a hash of the format version, the iteration count and the header hashes. These parameters suit a cost model, and
// protect no money. Half of the work is sequential squaring, and the other half computes the certificate, which a modified
// prover could parallelize. An Ed25519 signature covers the whole proof, including its measured duration. A proof has about
// 360 bytes, and 32 more for each block. Its verification is deterministic, and its cost does not depend on the proof time.
//
// In format 3 the input is the same for every prover, so one can continue from another's intermediate values. Proofs of
// format 1, whose input includes the prover's key, still verify. Another proof system would implement Prover and Verifier.
package proof
