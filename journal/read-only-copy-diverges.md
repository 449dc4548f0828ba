# A read-only copy ordered blocks, and closed periods that it could not know

**Found by** a review of the documented limits, and an independent test that ran a wallet from the manual.

**How it showed.** A copy expired a hold that the live cluster had captured, so one height had two states. And `statement --until` on a copy taken before the end of the period printed a closing balance without the later payments, with exit code 0. A sealed cluster did the same.

**Cause.** Only the copy's gateways knew that it was one, and its ledger time went on. `FindHeight` took any later ledger time for proof that no earlier block can follow, which holds only where the ledger's blocks are ordered.

**Fix.** A copy's chain starts sealed. On a sealed chain or a copy, a height is `final` only if a later block of the ledger follows it, and the commands refuse instead of waiting.

| Option | Verdict |
| --- | --- |
| The orderers refuse blocks of the read-only generation | Rejected. The logs of existing copies would replay differently, and the seal already has every such path |
| `FindHeight` fails | Rejected. `archive` and the SDKs' callers that do not need finality would fail too |

**Cost.** A period that ends between the last block and the seal is refused although it is complete, since the seal has no time. A copy that release 5 has restored still expires holds: restore it again.

**Test.** `TestReadOnlyCopyKeepsTLSAndStaysAtItsHeight`.
