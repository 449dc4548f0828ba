//go:build !linux

package daemon

func bindThread(int) error { return nil }
