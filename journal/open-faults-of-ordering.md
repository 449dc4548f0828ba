# Open faults of ordering, provers and hung disks

A review of this journal and of recent fixes listed these faults. Each test is an expected failure. No fix was attempted.

| Fault | What a fix needs | Test |
| --- | --- | --- |
| An orderer and its copy are both heard while they share no peer | An identity that cannot be copied. Each side sees what it would see if the other instance were down | `TestOnlyOneInstanceOfAnOrdererIsHeardAcrossAPartition`, which shows the missing guard but no fork |
| The last configuration change replays differently, unnoticed | A durable result of each change. Only a later block or change records it | `TestLastConfigChangeThatReplaysDifferentlyIsDetected` |
| A leader that loses large packets stays while fewer than three others can lead | An election without its vote, or a transfer of its entries in small packets: it votes for no shorter log | `TestLeaderOfABareMajorityThatLosesLargeMessagesIsReplaced` |
| `status` does not name a prover that receives no jobs | A report from each shard leader, since only a job's sender sees the loss | `TestStatusNamesAProverThatReceivesNoJobs` |
| A page fault on a hung disk stops the whole node at its next garbage collection | Reads through system calls instead of mappings | None. The simulator has no page faults, and a real one needs a hung mount, and so privileges |
