# Reads and writes of a directory location ignored their timeout

Found by a review of the object store. A directory's reads ignored their context, so a hung mount held each caller for as long as it hung.
`TestBlockedDirectoryReadEndsWithItsContext`, which reads a FIFO, never ended.

A read now runs on a goroutine of its own, and its caller waits until its context ends, for at most 2 minutes. No system call can be interrupted, so at most 256 reads
are open at once (`TestHungReadsTimeOutAndBlockFewThreads`). The cost is a goroutine for each read; it was not measured.

Writes were first left alone, for fear that an abandoned one could replace a later one's object. That was a wrong guess: every replacing write has a name that fixes its content, and a manifest that
is created late is a request whose response was lost, as with a bucket. A write now also ends with its context, or after 10 minutes, and at most 32 are open (`TestHungDirectoryWriteEndsWithItsContext`).
It costs a copy of the data, since a caller may reuse its buffer. No real NFS mount was tried.
