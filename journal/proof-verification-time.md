# Verifying a proof within 0.5 ms

Five orderers and one node verify each of 256 proofs a second. The parts, with `math/big` on random operands, one short run each on a shared 32-core EPYC:

| Modulus, challenge (bits) | Two calls of `Exp` | One joint exponentiation, 2-bit windows |
| --- | --- | --- |
| 2048, 256 | 1,500 µs | 1,567 µs |
| 2048, 128 | 885 µs | 773 µs |
| 1024, 256 | 488 µs | 625 µs |
| 1024, 128 | 341 µs | 381 µs |

| Challenge | Search for a prime | One Baillie-PSW test |
| --- | --- | --- |
| 256 bits | 3,862 µs | 313 µs |
| 128 bits | 816 µs | 132 µs |

Ed25519 took 92 µs.

- **Joint exponentiation was expected to win and did not.** It halves the squarings, but outside `Exp` there is no Montgomery
  multiplication, and a division per product uses up the gain.
- **Only 1024 and 128 bits fit.** That would be weak for a delay function that guards something. Here the signature carries
  the soundness, and breaking the delay function would only save a key holder some CPU.
- **The prover supplies the challenge's nonce,** so the verifier tests one candidate.
- **Two Fermat tests replace Baillie-PSW,** with which the parts summed to 565 µs. The candidate is a hash, so a prover cannot construct a pseudoprime.

Result, `go test -bench Verify ./internal/ledger/proof`, signature included: 322, 342, 355, 409 and 427 µs in five runs.
