# One expiry beyond the year 9999 blocked its whole batch

**Found by** an independent test of the clients.

**Symptom.** With `ProtocolJSON`, a batch with such a transfer ran none of the others that went to the same node.

**Cause.** JSON cannot encode that timestamp, so every attempt failed as a whole.

**Fix.** `checkEncodable` refuses the transfer before it is sent.

**Test.** `TestExpiryOutOfRangeIsRefusedAlone`.
