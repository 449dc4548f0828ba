# A denied group blocked its payers on the stream for good

**Found by** an independent test of the fixes of [the stream's order](stream-batch-overtakes-group.md) and of [denied groups](denied-resend-ends-a-group.md). Neither fix caused it alone, and no release had it.

**Symptom.** A token without the treasury scope sent one group across shards on `SubmitTransfers`, which was refused. Every later payment of that group's payers then waited for its whole timeout, until the client opened another stream.

**Cause.** A call leaves its payers' queues when its waiting steps are examined. The check of scopes had decided all steps by itself, so nothing examined them.

**Fix.** A call examines its steps as long as it is in a queue. That also passes a temporary refusal of the group on to the later calls.

**Test.** `TestDeniedGroupReleasesTheLaterCallsOfItsPayers`.
