//go:build !linux

package memory

// UseHugePages needs Linux.
func UseHugePages() {}

// PopulateHeap needs Linux too.
func PopulateHeap() {}

// Reserve needs Linux too.
func Reserve(uint64) uint64 { return 0 }

func systemLimit() uint64 { return 0 }
