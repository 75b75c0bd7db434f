package socket

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// reservedDescriptors covers all of a server's clients and a large field, for half a megabyte of the kernel's memory.
const reservedDescriptors = 1 << 16

// reserveDescriptors grows the process's table of files at once. Linux otherwise doubles it as connections come,
// and each time no thread can open or accept anything for tens of milliseconds.
func reserveDescriptors(raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// It fails if that descriptor is in use, and then the table is large enough.
		if last, err := unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, min(OpenFileLimit(), reservedDescriptors)-1); err == nil {
			_ = unix.Close(last)
		}
	})
}

// OpenFileLimit is how many files and sockets the process may have open.
func OpenFileLimit() int {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		panic(err) // It fails only for a bad argument.
	}
	return int(min(limit.Cur, 1<<30))
}
