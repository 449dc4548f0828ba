// Package parallel overlaps blocking calls.
package parallel

import (
	"cmp"

	"golang.org/x/sync/errgroup"
)

// ForEach calls work with each index below count, at most limit at a time. It returns the error of the lowest index, so
// its result does not depend on scheduling. Calls above that index may be left out.
func ForEach(count, limit int, work func(index int) error) (err error) {
	if count == 1 || limit == 1 {
		for index := 0; index < count && err == nil; index++ {
			err = work(index)
		}
		return err
	}
	var group errgroup.Group
	group.SetLimit(limit)
	errs := make([]error, count)
	for index := range count {
		group.Go(func() error {
			errs[index] = work(index)
			return nil
		})
	}
	_ = group.Wait() // errs has the errors.
	return cmp.Or(errs...)
}
