//go:build !amd64 && !arm64

package fetch

import "unsafe"

func lines(unsafe.Pointer, uintptr) {}
