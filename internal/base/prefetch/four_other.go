//go:build !amd64

package prefetch

import "unsafe"

func four(a, b, c, d unsafe.Pointer) {
	lines(a, 1)
	lines(b, 1)
	lines(c, 1)
	lines(d, 1)
}
