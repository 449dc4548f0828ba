# Eight tests of the SDK could count an abandoned attempt

**Found by** a search for the cause of [the load generator's failed test](load-generator-test-loses-its-fault.md) in other tests. None of these had failed yet.

**Symptom.** With one fake node's first answer held for 900 ms while the others answered, eight tests failed, among them `TestResendRules` and
`TestLinkedTransfersAreResentWholeOrNotAtAll`.

**Cause.** They script the answer to each attempt, or list the attempts. The SDK rightly leaves a node that is silent for 60 to 200 ms while another answers, and resends.

**Wrong guess.** Stopping the whole test process now and then did not show it: the SDK counts silence in ticks, and no other node answers meanwhile.

**Fix.** `fakeledger.StartSingleNode` tells the SDK of one node. Workloads and assertions are unchanged. With the same delay, none fails.
