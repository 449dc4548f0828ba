# A stall handover that dropped blocks on slow links

**Found by** a review of [the stall handover](shard-leader-without-majority-stays.md). With every node limited to 2 Mbit/s, a batch of 5,000 transfers
was still unknown after 50 s and five epochs. Before that change it was final after about 6 s.

**Cause.** The leader's 3 s stall timeout and its successor's 1 s adoption timeout both ran while the block's bytes were arriving. After two failed
adoptions the block was dropped, and its resend met the same timeouts.

**Fix.** The transport reports whether a peer's bulk connections have carried bytes in the last second, from the reads and acknowledgements that it already has.
No message changes.

- The stall timeout pauses while a majority of the replicas reads the leader's bulk connections. It is not reset, since a link that loses large packets can work briefly after each reconnection.
- The adoption timeout pauses while bulk data arrives from a peer that has not yet returned a `BodyProbe`. The probe returns behind the requested blocks,
  so other shards' traffic cannot prolong the wait for a block that nobody has. The request is not repeated to such a peer.

The batch is now final after 5.7 s. A leader that is cut off is replaced in 3.8 s.

**A second bug** showed in repeated runs with a leader whose large packets are lost: one stalled for the whole 30 s. After the successor had given up an epoch,
the stalled replica claimed first despite its rank, since its restart had left it the shortest backoff. A replica that avoids leading now waits for the longest
backoff, 8 s, if the epoch's holder has resigned without a successor and can lead again. Eight of eight concurrent runs then recovered, in 8 to 19 s.
`TestReplicaThatAvoidsLeadingOutwaitsTheBackoffOfOthers` shows it.

**Limits.** A leader whose bulk links alone are slow keeps its shard. A link that carries less than one TLS record, 16 KB, a second counts as stalled for part of the time.
A leader still resends a body that is in transit, which delays later blocks on such links.

**Tests.** `TestEquallySlowLinksMoveNoLeader` and `TestHandoverOnSlowLinksDropsNoBlock` get dropped transfers if the network reports no progress.
`TestPartOfABulkFrameCountsAsProgress` and `TestBulkProgressEndsWithTheConnection` cover the transport.
