//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches each cache line that size bytes at p lie in.
//
//go:noescape
func lines(p unsafe.Pointer, size uintptr)
