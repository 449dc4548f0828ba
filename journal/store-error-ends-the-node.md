# An error in one store's listing or write ended the whole node

**Found by** a review of this journal. EIO from a directory listing at a node's start, or EMFILE when a store created a file, ended the process with all its shards.

**Cause.** The first opening classified the errors of file reads, but not those of `List` and `Stat`. Background jobs passed only damage to the replica, and any other error to `Loop.Fail`.

**Fix.** Those errors count as read errors, and a job's lack of descriptors or memory goes to the replica. Both close the store, which is then copied or opened again as after a crash. Any other failed write still ends the process.

**A first attempt** classified only the opening. The node then copied a peer, and failed in the listing that deletes the old store. That also showed that such an error leaves
`shard-NNNN.complete`, onto which the next copy could not be renamed, so `Finish` completes it first.

**Cost.** None measured. **Tests.** `TestNodeSurvivesAListErrorAtStartup`, `TestNodeSurvivesAStoreWriteWithoutFileDescriptors`.
