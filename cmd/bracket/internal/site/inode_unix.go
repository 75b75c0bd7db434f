//go:build unix

package site

import "syscall"

// inodeOf is 0 for a file that is missing.
func inodeOf(path string) uint64 {
	var stat syscall.Stat_t
	_ = syscall.Stat(path, &stat)
	return stat.Ino
}
