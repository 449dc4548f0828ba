# Shard replication: the chain elects, bodies are copied, nothing votes

## Problem

A final transfer must survive the loss of a machine. The orderers hold only headers, so each shard has to
keep its bodies safe by itself, and has to replace a failed leader within a second, 64 times over.

## Options

These were compared on paper. The counts are for 64 shards of 3 replicas and 4 blocks a second each.

| Option | Histories to reconcile | Work per block | What a failover loses |
| --- | --- | --- | --- |
| A raft group per shard | 65 | append, commit round, then the header's own round | nothing that the group committed |
| Bodies in the ordering chain | 1 | every body through one raft group | unordered blocks |
| **Chain-granted epochs, bodies copied to a majority** | 1 | one copy and one acknowledgement, hidden behind the proof | unordered blocks |

A raft group per shard saves the accepted transfers of a dead leader, but it creates a second notion of
"committed": a block that the group has committed and the provers refuse can be neither ordered nor undone.
It also multiplies by 64 the hardest problem of this system, the voter that returns with an old disk. With
epochs, a replica has no vote to forget. An old or empty disk only makes it a replica that lags.

Bodies in the chain would put all traffic through one leader's disk and network, which is the limit that
sharding is meant to remove.

## Decisions within the chosen design

**A replica trusts no peer about order.** Entries come only from orderers. Bodies are fetched by the hash in
the entry. The first sketch had peers serve ordered blocks to each other, checked by walking parent hashes
back from the tip. It fails when all three replicas crash between a block's ordering and their learning of it:
each has the body, none has its height. Orderers therefore index the chain by shard and number, and that one
path now serves every kind of catch-up.

**An acknowledgement names the store that gave it.** During a long prover stall a replica can acknowledge a
body, lose its disk and be repaired, without that body, since it is not ordered yet. The leader would then
submit a header whose body has one copy. Each opening of a store draws a random ID, and an acknowledgement
counts only while the peer's heartbeats carry the same one.

**A checkpoint replaces a store only if it covers it.** Installing a peer's checkpoint discards the saved
bodies of the old store, which may count towards a majority. The replica checks that each is at or below the
checkpoint's tip or dropped for good, and otherwise replays bodies. A damaged directory stays until a complete
copy is ready to replace it. At first any peer's copy did, even an empty peer's: rereading the code found that, and
`TestDamagedStoreIsNotReplacedByAnOlderOne` reproduced it. The copy must now reach the tip at the time of the damage.

**A shard with low disks leaves its inbox alone.** It refused its own payers but went on consuming credits, so other
shards could fill its disks. Now the inbox reaches its cap, and the payers' shards refuse (`TestCreditsDoNotFillLowDisks`).

**Replacing a leader takes a majority of the replicas.** This is not for safety, which the chain's
compare-and-swap gives. Without it, two replicas that cannot reach each other but can both reach the chain
depose each other for ever.

**Silence is counted in ticks, not seconds.** After a pause of the whole machine every clock has jumped, and
each replica would find its leader silent.

**Only the leader keeps a Merkle tree.** Followers replay bodies into a flat array, and build the tree when
they take over. That moves the hashing of two replicas off the per-transfer path, for one tree build per
failover.

## A handover under slow proofs

A rolling restart on 2 busy cores dropped 71 accepted transfers. The log showed one shard abandoning its handover three times, each
after 2 to 4 s, until the node's 20 s limit ended it. A leader abandoned whenever its oldest block passed the cap on age, and then
accepted transfers for 5 s before the next attempt. A stopping leader now keeps draining. The cost is that, with no prover at all,
routers hold that shard's new transfers for up to 20 s instead of refusing them.

Its regression test found a second drop. When provers returned, the leader saw them before its peers' heartbeats said so, found no
acceptable successor, and exited at once. A stopping leader now also accepts a successor that lacks provers or has a slower disk.
