package harness

import "golang.org/x/sys/unix"

// listCores returns the cores on which this process may run, in ascending order.
func listCores() (cores []int, err error) {
	var affinity unix.CPUSet
	err = unix.SchedGetaffinity(0, &affinity)
	for core := 0; len(cores) < affinity.Count(); core++ {
		if affinity.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}
