package connlimit

import (
	"context"
	"syscall"

	"golang.org/x/sys/unix"
)

// HasPeerClosed reports whether the kernel has received the end of a request's connection, even behind unread data.
func HasPeerClosed(ctx context.Context) bool {
	socket, isSocket := ctx.Value(contextKey{}).(*connection).Conn.(syscall.Conn)
	if !isSocket {
		return false
	}
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	events := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err = rawConn.Control(func(descriptor uintptr) {
		events[0].Fd = int32(descriptor)
		// With no timeout, a signal interrupts the call only after it has found no event.
		_, _ = unix.Poll(events, 0)
	})
	return (err != nil) || (events[0].Revents != 0)
}

// LimitUnsentBytes bounds what a request's socket holds beyond the peer's receive window, from now on.
// The socket also works without that, so errors are ignored.
func LimitUnsentBytes(ctx context.Context, limitBytes int) {
	socket, isSocket := ctx.Value(contextKey{}).(*connection).Conn.(syscall.Conn)
	if !isSocket {
		return
	}
	rawConn, err := socket.SyscallConn()
	if err == nil {
		_ = rawConn.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limitBytes)
		})
	}
}
