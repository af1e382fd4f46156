package cli

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// pipeBytes is Linux's default limit for an unprivileged process. A pipe starts with 64 KiB.
const pipeBytes = 1 << 20

// enlargePipe reduces the context switches of a transfer through stream. It has no effect on anything but a pipe.
func enlargePipe(stream any) {
	if file, isFile := stream.(syscall.Conn); isFile {
		if raw, err := file.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { _, _ = unix.FcntlInt(descriptor, unix.F_SETPIPE_SZ, pipeBytes) })
		}
	}
}
