// Package prefetch asks the processor for memory ahead of its use. Answering a query is mostly a wait for scattered
// memory, and only a prefetch lets many such waits overlap. It never changes a result.
package prefetch

import "unsafe"

// Of starts to fetch a value.
func Of[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) } //nolint:gosec // The memory is not read or written.

// Between starts to fetch one field of a value, a later one, and all between them.
func Between[A, B any](first *A, last *B) {
	lines(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))-uintptr(unsafe.Pointer(first))+unsafe.Sizeof(*last)) //nolint:gosec // As above.
}

// Each starts to fetch the first cache line of four values.
func Each[A, B, C, D any](a *A, b *B, c *C, d *D) {
	four(unsafe.Pointer(a), unsafe.Pointer(b), unsafe.Pointer(c), unsafe.Pointer(d)) //nolint:gosec // As above.
}
