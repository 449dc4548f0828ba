# A test of the load generator could lose its own fault

**Found by** the whole check, once, with the race detector.

**Symptom.** `TestWrongAnswersAreCounted` counted no wrong answer, although its fake ledger had sent a contradictory receipt. The report had a pause of 422 ms in one shard.

**Cause.** The test alters the answer to one attempt. The SDK leaves a node that stays silent while another answers, and resends. So on a
busy machine the altered answer was abandoned, and the resend got a correct one. The generator was right: it had seen nothing wrong. A stall of
900 ms before that answer gave the same report in 5 of 5 runs, and failed five other cases of this test and of `TestFaultsAreCountedAndNotWrong`.

**Failed attempt.** Altering every attempt of that transfer fixed the case that had failed. It cannot fix the refusals, since the SDK reports none after a lost attempt.
Killing the other nodes worked, but an independent review saw that a parallel test could then take their ports.

**Fix.** Both tests tell the SDK of only one fake node, so there is none to fail over to. Their workloads and assertions are unchanged. With the
stall, the six cases failed 3 of 3 times before, and none after.
