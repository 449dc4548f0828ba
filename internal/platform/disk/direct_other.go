//go:build !linux

package disk

func enableDirectIO(uintptr) {}

// populateAdvice is 0 where madvise cannot read synchronously.
const populateAdvice = 0
