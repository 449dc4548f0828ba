//go:build !linux

package cpumeter

func listAllowedCores() map[int]bool { return nil }
