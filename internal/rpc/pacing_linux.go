package rpc

import (
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// disableLoopbackPacing selects Reno, which every Linux kernel has, for a loopback address. If the
// system's default is BBR, its pacing timers would slow a path that has no congestion to control.
func disableLoopbackPacing(_, address string, socket syscall.RawConn) error {
	if parsed, _ := netip.ParseAddrPort(address); !parsed.Addr().IsLoopback() {
		return nil
	}
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // The default also works.
	})
}
