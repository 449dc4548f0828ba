# Open faults of ordering, provers and hung disks

A review of this journal and of recent fixes listed these faults. Each test is an expected failure. No fix was attempted.

| Fault | What a fix needs | Test |
| --- | --- | --- |
