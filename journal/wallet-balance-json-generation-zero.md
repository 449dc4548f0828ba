# `pollard balance --json` printed generation 0 on a restored cluster

**Found by** an independent test of a wallet backend.

**Symptom.** A read with the printed `height` and `generation` failed, as if a restore had lost that height.

**Cause.** The SDK dropped the response's generation, and the command printed the zero value.

**Fix.** `client.Account` has `Generation` beside `Height`, and the command prints it.

**Test.** `TestAccountHasTheGenerationOfItsHeight`.
