package launch

import "syscall"

// childAttributes has the kernel kill a child when we die, however we die and even if the child is paused.
// Its own process group keeps Ctrl-C from reaching it before we do.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
