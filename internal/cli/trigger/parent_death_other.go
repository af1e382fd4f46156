//go:build unix && !linux

package trigger

import "syscall"

func setParentDeathSignal(*syscall.SysProcAttr) {}
