# A panic did not end a process whose standard error is full

**Found by** a review of this journal.

**Cause.** The Go runtime writes the trace to descriptor 2 with all goroutines stopped, so no timer of the process can end it. Its peers treat it as paused.

**Fix.** On Linux, a server sets `runtime.overrideWrite`, the hook through which the runtime makes its own writes. Before each 4 KiB to descriptor 2 it polls for up to 1 s. After a timeout it discards the output until the descriptor
is writable again. A real node with a full pipe exited 1.07 s after SIGQUIT, where 1a356d4 was still there after 10 s. With a reader, the dump of 186 KB arrived to its last line.

**Cost.** A reader that pauses for over 1 s with a full buffer loses part of a trace. The hook is reached by `go:linkname`. The runtime's source says that it must keep its name and type, and the tests fail if it stops working.

**Not covered.** Other systems than Linux, a file on a hung disk, which always polls as writable, and another writer that takes the last free space between the poll and the write.

| Rejected design | Why |
| --- | --- |
| `O_NONBLOCK` on descriptor 2 | The flag belongs to the open file, so the parent's writes would fail too |
| Reopen `/proc/self/fd/2` without blocking | It fails for a socket, which is what systemd provides, and a reader that is only slow loses parts of a long trace |
| `SO_SNDTIMEO` | Each of a trace's many small writes would wait for it |
| `debug.SetCrashOutput` | The runtime writes to descriptor 2 as well |
| A kernel timer that a goroutine keeps resetting | It would kill a paused process |
| A supervising process | It works, but adds a process to every deployment |

**Tests.** `TestPanicEndsAProcessWhoseStandardErrorIsNotRead`, `TestPanicEndsAProcessWhoseLogSocketIsNotRead`, `TestPanicWritesItsWholeTraceToAFile`.
