package merkle

import "runtime"

// bulkWorkSlots limits the work on whole arrays to three quarters of the cores. Go has no priorities, and a node
// that loads many large shards at once would otherwise miss its heartbeats. See journal/large-states.md.
var bulkWorkSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)*3/4))

// runBulkStep waits for a slot and runs step, which must be short and must not call runBulkStep.
func runBulkStep(step func()) {
	bulkWorkSlots <- struct{}{}
	defer func() { <-bulkWorkSlots }()
	step()
}
