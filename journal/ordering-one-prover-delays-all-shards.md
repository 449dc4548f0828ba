# A prover that received no jobs kept attracting them

**Found by** an independent test of the ordering layer, with packets above 1,400 bytes to one of four provers dropped.

**Symptom.** The median latency rose from 0.6 s to between 3.4 and 5 s, and 14 to 33% of transfers were refused. A dead prover cost nothing.

**Cause.** Health was judged by the small reports, which still passed. The prover's worker was always free, so it ranked first. Losses
were counted per job, and only a job's second loss made the node avoid the prover, for one second.

**Fix.** One job that does not arrive marks the prover, until a later one does arrive. A marked prover is treated like a slow one: it
gets a redundant copy each second, and real work only if no other prover can take it. If the fault is on the node's side, every prover
gets marked. After 5 s of that the node reports that it lacks a prover, and the existing handover moves its shards. That verdict must
expire by itself, here after 10 s, since a node without shards sends no job that could clear it.

Adding the delivery time to the ranking, as the report suggested, is not enough: the ranking only orders the demands, and the first offer still wins.

**Result.** The finder's script had no refusal, and a median of 0.8 s with a maximum of 1.3 s. An earlier run, at a load average of 165 on
32 cores, had no refusal but missed its 2 s limit with a median of 2.2 s. With the leader's links to all provers affected, at that load and
in one run each, 26% were refused against 38% before, and none was left pending. So that case is better, but still slow to heal.

**Cost.** A prover that loses one job is passed over until the next probe. `pollard status` does not name it; the node's log does.

**Tests.** `TestProverThatReceivesNoJobsDelaysNoFurtherBlock` and `TestNodeWhoseJobsReachNoProverLacksAProver`, in simulated time.
