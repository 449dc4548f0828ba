# A lost refusal let an operation run after its payer's later ones

**Found by** the simulation, with the seeds 21495, 208864 and 209595. The check and the manual had then been given exemptions.

**Symptom.** An operation, or its linked group, got its outcome after later operations of the same payer and batch.

**Cause.** The leader refused it for good and ran the later ones, and the reply with the refusal was lost. By the router's resend the cause
had gone: the payee's account was created, another replica had the refunded payment, or another call had ended a member's ID.

**Fix.** After a refusal of those kinds, a forward executes nothing more of that payer and leaves it unanswered. The router's retry carries
those operations, behind the refused one if its refusal was lost. Further refusals are still given in the first forward, so a batch with many
unknown payees takes two forwards. The peer messages are unchanged, and a router of the previous release retries in the same way.

**Rejected.** Ending the operation as unknown when the router sees an answer to a later one: both replies can be lost with the leader, whose
block is then adopted. A temporary refusal of the later ones: every batch with one unknown payee would need a resend by its caller.

**Cost.** Those later operations wait for the router's retry, which is 200 ms on a healthy cluster, or [one round trip](excess-repayments-need-many-resends.md) from cluster version 4 on. A refusal still leaves no record, so if a
client loses a whole response and submits again, an operation that was refused the first time [can run then](second-call-runs-refused-operation.md).

**Tests.** `TestPayerRunsNothingBehindARefusalThatMayBeLost`, and the simulation's `checkBatchOrder`, which has no exemptions now.
