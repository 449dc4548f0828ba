# A diverted capture made its shard drop blocks

**Found by** an independent test of [the labels of diversions](own-records-lack-labels.md), 20 minutes after that change. No release had it.

**Symptom.** A capture that inherited its hold's code was diverted on its own shard. The provers refused the block, and the leader dropped it with other callers' accepted payments. Each resend did that again.

**Cause.** The diversion took its labels from the operation. An inherited code is a result of the execution, so the leader's operation did not have it yet, and the prover's did.

**Fix.** The credit is built from the request and the execution's own resolved fields, which are the same on both sides. That also covers any later resolved field.

**Why no test saw it.** The simulation's payments have no code, and the wallet test diverted only plain transfers. The change had been tested only by its author.

**Test.** `TestDiversionOfALocalCaptureHasTheLabelsOfItsHold`.
