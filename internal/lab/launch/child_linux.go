package launch

import "syscall"

// childAttributes has the kernel kill a child when we die, however we die and even if the child is paused.
// Its own process group keeps Ctrl-C from reaching it before we do.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// lowerPriority lets other processes run before all of a child's threads.
func lowerPriority(pid int) error { return syscall.Setpriority(syscall.PRIO_PGRP, pid, 10) }
