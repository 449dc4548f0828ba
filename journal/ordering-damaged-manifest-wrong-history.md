# A gap in one orderer's chain gave wrong history

**Found by** an independent test of the ordering layer. After one flipped bit in the chain's MANIFEST, `FindHeight` returned a final height 0,
`ListBlocks` was empty, and a statement lacked its debits. `status` showed no problem.

**Cause.** Pebble takes a damaged last MANIFEST record for a torn write, and forgets that table. Queries read a missing record as the end of the
chain or as time 0, and nodes accepted any short page.

**Fix.**

- A missing record or index entry between the cold height and the complete height is `ErrGap`. The orderer refuses the query and copies the chain again.
- A node compares each page with its own view of the chain and of the shard's tip, and asks the next orderer after a short one. Where a shard's entries
  may have expired, it accepts an empty page only from a majority.
- A scrub reads every record and its index entry, so a gap that no query meets is repaired too.

Treating a gap like other damage was simpler, but it discards the log and all intact records. With a different gap on three orderers, the scrub
would itself have exceeded the fault model. Copying in place repairs a different gap on all five.

**Cost.** The scrub reads up to 5,000 records a second. An orderer that repairs a gap copies all unexpired records, and answers no node's query meanwhile. A
node cannot check the answer to `FindHeight`, so that is right only from an orderer with this fix.

**Tests.** `TestOrdererWithAGapInItsChainAnswersRightlyAndRepairsIt`, `TestNodeAsksAnotherOrdererAfterAShortPage` and
`TestScrubRepairsADifferentGapOnEachOrderer` fail without the fix.
