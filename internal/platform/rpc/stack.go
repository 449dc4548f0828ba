package rpc

// GrowStack enlarges a new goroutine's stack in one step, while it has few frames to copy. Both sides start a
// goroutine for each call, and this saves a tenth of a small call's CPU time (journal/api-hot-path.md).
func GrowStack() { readLargeFrame(0) }

//go:noinline
func readLargeFrame(index int) byte {
	var frame [6000]byte
	return frame[index]
}
