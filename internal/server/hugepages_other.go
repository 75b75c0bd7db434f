//go:build !linux

package server

// UseHugePages needs Linux.
func UseHugePages() {}

func populateHeap() {}
