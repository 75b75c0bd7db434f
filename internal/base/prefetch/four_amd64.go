package prefetch

import "unsafe"

//go:noescape
func four(a, b, c, d unsafe.Pointer)
