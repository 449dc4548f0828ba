# An empty capture paid the whole hold

**Found by** an independent test of the clients. The variant with amount 0 was a documented limit of binary protobuf and of `NewCapture`.

**Symptom.** A hold of 5,000 was captured with a computed list of credits that was empty. It was final and paid all 5,000, through
`NewSplitCapture`, JSON `"credits": []` and `pollard submit`. So did JSON `null`, which is how JavaScript writes `NaN`.

**Cause.** "No amount and no credits" meant the whole hold, and neither protobuf nor a Go struct tells 0 from omitted. The JSON codec
looked only for a written, non-null `amount`.

**Fix.** The request says it: `Transfer.whole_hold`. The operation in a block is unchanged, so old and new requests have one identity.

- JSON implies the field only if `amount`, `credits` and `wholeHold` are all absent. A written 0, `[]`, `false` or `null` is an error.
- The SDK refuses an empty capture before it sends it, since a node of the previous release would pay it.
- From cluster version 4 on, a node looks up the ID of an empty binary capture. If the ID has ended, the shard answers with the recorded
  outcome. If it is unused, the refusal is `amount_missing`. In between the refusal is temporary, also for that payer's later transfers.
- A lookup prints `"wholeHold": true`, so its output can be resent.

**Rejected.** A void for `NewCapture(hold, 0)`: a program that used the documented "0 for all" would get a final receipt and no money.
The reason `invalid` at the node: the SDK takes it to mean that every earlier attempt was refused too, which is false around `finish-upgrade`.

**Cost.** Binary clients that capture whole holds, including programs built with the previous SDK, must set the field before
`finish-upgrade`. The SDK's JSON leaves the field out, since a node of the previous release fails the whole batch for it.

**Tests.** `TestEmptyCapturePaysNothingAndAResendGetsItsOutcome`, `TestTemporaryRefusalByTheParserKeepsEachPayersOrder`.

**A gap that a review found later.** The SDK left the check of `WholeHold` beside an amount to the node. A node of the previous release does not know the field: in binary protobuf
it is ignored, and in JSON it fails the whole call. The SDK now refuses such a transfer unsent: `TestWholeHoldWithAnAmountIsRefusedUnsent`.
