# A panic does not end a process whose standard error is full

**Found by** a review of this journal.

**Cause.** The Go runtime writes the trace to descriptor 2 with all goroutines stopped, so no timer of the process can end it. Its peers treat it as paused.

**Open.** These designs were considered, and none was built:

| Design | Why not |
| --- | --- |
| `O_NONBLOCK` on descriptor 2 | The flag belongs to the open file, so the parent's writes would fail too |
| Reopen `/proc/self/fd/2` without blocking | It fails for a socket, which is what systemd provides |
| A kernel timer that a goroutine keeps resetting | It would kill a paused process |
| A supervising process | It works, but adds a process to every deployment |

**Test.** `TestPanicEndsAProcessWhoseStandardErrorIsNotRead`, an expected failure.
