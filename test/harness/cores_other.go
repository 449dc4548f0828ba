//go:build !linux

package harness

// listCores treats the machine as one core, since a process may run on all of them.
func listCores() ([]int, error) { return []int{0}, nil }
