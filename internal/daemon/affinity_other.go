//go:build !linux

package daemon

func runOnCore(_ int, work func()) { work() }
