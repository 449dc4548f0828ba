//go:build !linux

package disk

func enableDirectIO(uintptr) {}
