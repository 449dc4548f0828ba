// Package client is a node's client of the orderers. It follows the chain through one orderer at a
// time, submits commands, confirms reads, and tells a recovering orderer what the node has exposed.
//
// Client connects parts that each own their state and run on its one loop. routes judges the orderers by their heartbeats.
// stream receives the chain, and exposes it once positionFile has made that fact durable. proposer resends commands, reads
// confirms heights, and queries fetch old entries. ledgerClock and healthState publish results to other goroutines.
//
// The stream moves to another orderer if its own is silent, stands still or lags, and returns once that is stable. A
// proposal without a result is resent through another orderer after 150 ms, with backoff. The node is not ready after 400
// ms without an orderer that has a leader. Reads and proposals fail as unavailable after 2 s without progress. These times
// grow on slow machines. While a read waits, a round or the stream turns to other followers after two round trips (hedging.go).
package client
