# A node with a stale view refused permanently

**Found by** a review of the design, and two independent tests with a partition.

**Symptom.** A node that had missed a forced recovery answered a height of the new generation with `failed_precondition`, "was lost in a restore". A feed consumer then undoes valid events.
A node that had missed `finish-upgrade` refused the resend of a final transfer as `invalid`, which both SDKs take as proof that no attempt has run.

**Cause.** Some checks first confirmed the node's height, and others did not. All read the same `Chain.View()`, so nothing told them apart.

**Fix.** `backend.ViewChecker.Require` tests a condition on the node's own view, which costs nothing if it holds. Otherwise it has the ordering majority confirm the height, and tests again.
Only then does it call the function that builds the refusal, which takes a `ConfirmedView`. No other package can create that type. `RequireVersion` is the gate on a cluster version.

Every read of the view in the gateway was then checked for a permanent answer:

| Answer | Before | Now |
| --- | --- | --- |
| An unknown generation, in six methods | Unconfirmed | Confirmed. What a view says about a known generation is permanent, and needs no majority |
| A feed cursor of an unknown generation, "does not belong to this chain" | Unconfirmed | Confirmed |
| The page token of `ListHolds`, "from before a restore" | Checked before the call's confirmation | Checked after it |
| `data_loss` for a lost range, which a repair can remove | Unconfirmed | Confirmed |
| The gates on cluster version 5, for operations, `externalId` and `GetTotals` | Unconfirmed | Confirmed. In version 4 a payment therefore leaves the connection's loop, which must not block |
| An unknown asset or neighbor | Confirmed, each by its own code | The same checker |
| An unknown token, a future height, a missing account, operation or reference | Confirmed, or at the caller's height | Unchanged |
| A seal, a read-only copy, a revoked token | Permanent facts | Unchanged |

| Rejected | Why |
| --- | --- |
| Confirm the height of every call | It adds a round trip to each payment, and ends reads at a known height without a majority |
| Confirm only generations above the view's | A later restore can record an unknown lower one as a sibling, with a shared height |
| Another reason than `invalid` for a version gate | The version only rises, so after a confirmation no earlier attempt has passed the gate |

**Cost.** One round trip to the orderers before such a refusal. Without a majority the answer is `unavailable`.

**Tests.** `TestNodeThatMissedTheActivationRefusesOnlyTemporarily`, `TestStaleNodeDoesNotReportANewerGenerationAsLost`, `TestStaleNodeDoesNotReportARepairedRangeAsLost` and `TestVersionGateRefusesOnlyFromAConfirmedView`.
