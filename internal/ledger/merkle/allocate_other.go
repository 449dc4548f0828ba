//go:build !linux

package merkle

func adviseHugePages([]byte) {}
