# Open faults of ordering, provers and hung disks

A review of this journal and of recent fixes listed these faults. Each test is an expected failure. No fix was attempted.

| Fault | What a fix needs | Test |
| --- | --- | --- |
| `status` does not name a prover that receives no jobs | A report from each shard leader, since only a job's sender sees the loss | `TestStatusNamesAProverThatReceivesNoJobs` |
| A page fault on a hung disk stops the whole node at its next garbage collection | Reads through system calls instead of mappings | None. The simulator has no page faults, and a real one needs a hung mount, and so privileges |
