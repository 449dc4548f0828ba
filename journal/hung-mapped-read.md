# A hung disk under a mapped table stops the whole node

**Found by** a review of this journal. **This is open.** The other replicas continue.

**Cause.** A goroutine in a page fault cannot be preempted, so the next garbage collection waits for it with all others stopped.

**Attempt.** Each read of a fence, filter block or page became a copy by `process_vm_readv` from the process's own mapping, which blocks in a system call and needs no descriptor. `BenchmarkReplica` with 625,000 accounts
and a million random IDs, three alternating runs at a load average above 200 on 32 cores:

| | Mapped | System calls |
| --- | --- | --- |
| Duplicate check of a new ID | 516, 467, 1,860 ns | 3,916, 4,545, 10,537 ns |
| Balance at an old height | 2.7, 2.7, 15 µs | 51, 145, 125 µs |
| The benchmark's CPU time | 9.9, 9.8, 9.8 s | 24.1, 22.6, 27.4 s |

The duplicate check runs on the shard's loop, so this was dropped: it slows every payment to keep one node's other shards on a disk that they share. The test could not confirm the attempt either. Its `userfaultfd` sees only faults
in user mode, so it waited for ever.

**Not tried.** `runtime.entersyscall` around the reads would be cheap, but the runtime cannot recover from SIGBUS in that state, so a bad sector would end the process. A cache of pages on the heap would replace the kernel's.

**Test.** `TestHungMappedReadDoesNotBlockGarbageCollection` is an expected failure.
