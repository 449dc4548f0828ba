# Reads of a directory location ignored their timeout

Found by a review of the object store. A directory's reads ignored their context, so a hung mount held each caller for as long as it hung.
`TestBlockedDirectoryReadEndsWithItsContext`, which reads a FIFO, never ended.

A read now runs on a goroutine of its own, and its caller waits until its context ends, for at most 2 minutes. No system call can be interrupted, so at most 256 reads
are open at once (`TestHungReadsTimeOutAndBlockFewThreads`). The cost is a goroutine for each read; it was not measured.

Writes still wait for the mount: an abandoned write could replace a later one's object. `TestHungDirectoryWriteEndsWithItsContext` is an expected failure. No real NFS mount was tried.
