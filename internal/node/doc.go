// Package node assembles one node: a client of the orderers, a proof dispatcher, the monitor of its peers, a router
// for every shard, and a replica for each shard that the chain places here.
//
// Each part has an event loop of its own, so that one kind of work delays no other:
//
//   - One loop for each shard runs its replica, its election and its leader, so shards execute in parallel.
//   - One routing loop for each four cores runs the routers, so a busy shard delays no timeout.
//   - One loop batches the reads of balances and receipts, so they delay no payment.
//   - One loop exchanges the heartbeats, so a busy shard does not look like a dead machine.
//   - The ordering client and the dispatcher have one each, since they serve all shards.
//
// No loop touches the disk. Reads run in a workpool.Pool, where a slow one delays only its own caller.
package node
