# A read that timed out could lack `context.DeadlineExceeded`

**Found by** running the unit tests in a process that was stopped for 50 to 700 ms at random times. `TestNewClientWaitsForNodesWhoseFirstProbesTimeOut` failed 2 of 2 runs.

**Symptom.** A read without an available node ended at its deadline with `no node is available`, for which `errors.Is(err, context.DeadlineExceeded)` was false.

**Cause.** The retry loop has its own timeout, which equals the context's. If the loop woke from its backoff just after both, it returned only the last attempt's error.

**Fix.** Once the context's deadline has passed, only the context ends the loop. It has no cost.

**Test.** `TestCallThatReachesItsDeadlineReturnsTheErrorOfItsContext`.
