package inventory

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// buildEach makes something for each partition, several at a time. It leaves half of the cores for answering.
// The result does not depend on timing: the error is that of the lowest partition that has one.
func buildEach[T any](partitions int, build func(partition int) (T, error)) ([]T, error) {
	all, errs := make([]T, partitions), make([]error, partitions)
	var group errgroup.Group
	group.SetLimit((runtime.GOMAXPROCS(0) + 1) / 2)
	for partition := range all {
		group.Go(func() error {
			all[partition], errs[partition] = build(partition)
			return nil
		})
	}
	return all, cmp.Or(group.Wait(), cmp.Or(errs...))
}
