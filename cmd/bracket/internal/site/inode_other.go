//go:build !unix

package site

// inodeOf has none to give, so the servers must tell a copy from its folder as they do a cloned machine.
func inodeOf(string) uint64 { return 0 }
