// Package simulation tests a whole cluster on one seeded scheduler. The orderers, nodes and provers are
// the production code; only the CPU work of the delay function is replaced by simulated time.
//
// A seed draws a cluster and runs clients against it through rounds of faults. After each round it heals
// the cluster and requires progress. At the end it replays the chain on an independent model, and checks
// every receipt and read that a client got against that model. Other seeds slow down every machine, and require progress
// while that lasts.
//
//	go test ./test/simulation                       # a quick set of seeds
//	go test ./test/simulation -run TestSeeds -v -seed 17 -seeds 1 -log   # one seed, with all logs
//	scripts/simulate 10000                          # many seeds, in parallel processes
package simulation
