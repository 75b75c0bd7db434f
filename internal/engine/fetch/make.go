package fetch

import "slices"

// Make returns n zero values whose pages are in place. Fresh memory is slow to touch, so it pays for what is made ahead of need.
func Make[T any](n int) []T {
	values := make([]T, n)
	// One clear of it all could not be interrupted, and would hold up the whole process at the next collection.
	for run := range slices.Chunk(values, 128) {
		clear(run)
	}
	return values
}
