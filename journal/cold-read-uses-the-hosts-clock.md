# A cold read timed out on the host's clock inside the simulation

**Found by** `TestSameSeedGivesSameTrace`, which failed once for seed 3 at a load average of 60. About 90 reruns agreed with each other. A `SIGSTOP` of the test process reproduced it, as differing lookup replies.

**Cause.** A read that may wait for the history location had a `context.WithTimeout` of 2 s, which began before its wait for a slot. Many simulated events lie in between, so a stall of the host ended the read in one of the two runs.
Conversely, that timeout had never expired in simulated time.

**Fix.** The replica's loop measures the timeout. The timer is not cancelled when the read ends, since that happens off the loop; it holds only the context.

**Rejected.** Running the test under `testing/synctest` hides the dependence instead of removing it, and pooled decoders would cross its bubbles.

**What remains.** `location.Reader` has a timeout of 4 s on the host's clock around one fetch. The simulation runs a fetch within one event, so only a stall of 4 s inside those microseconds can matter.

**Test.** `TestColdReadTimesOutOnTheClockOfItsLoop`.
