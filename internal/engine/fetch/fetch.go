// Package fetch gets memory ready before it is read. It changes no result.
//
// A read that misses the cache takes about 200 ns, but a dozen or more can be under way together. So code that is
// about to visit many scattered values first fetches them all, with one loop for each pointer that must be followed.
package fetch

import "unsafe"

// Value asks the processor to bring what p points to into its cache, and does not wait. p may be nil.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// String fetches the start of a string.
func String(s string) { lines(unsafe.Pointer(unsafe.StringData(s)), 1) }

// Slice fetches all the values.
func Slice[T any](values []T) {
	if len(values) > 0 {
		lines(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}
