package cpumeter

import "golang.org/x/sys/unix"

// listAllowedCores returns no core if the machine has more than unix.CPUSet holds.
func listAllowedCores() map[int]bool {
	var set unix.CPUSet
	if unix.SchedGetaffinity(unix.Getpid(), &set) != nil {
		return nil
	}
	coreIDs, count := map[int]bool{}, set.Count()
	for id := 0; len(coreIDs) < count; id++ {
		if set.IsSet(id) {
			coreIDs[id] = true
		}
	}
	return coreIDs
}
