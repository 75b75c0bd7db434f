//go:build !linux

package launch

import "syscall"

// childAttributes leaves a child in our process group, since only Linux can tie its life to ours.
func childAttributes() *syscall.SysProcAttr { return nil }

func lowerPriority(int) error { return nil }
