package rpc

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func controlSocket(t *testing.T, socket any, control func(fd int) error) {
	rawConn, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(fd uintptr) { err = control(int(fd)) }))
	require.NoError(t, err)
}

func TestCongestionControlFollowsSegmentSize(t *testing.T) {
	for _, segmentBytes := range []int{1460, 8960} {
		// The wildcard address is not a loopback address.
		listener, err := TCP{}.Listen("0.0.0.0:0")
		require.NoError(t, err)
		defer listener.Close()
		controlSocket(t, listener, func(fd int) error {
			return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentBytes)
		})
		dialed, err := TCP{}.Dial(t.Context(), fmt.Sprintf("127.0.0.1:%d", listener.Addr().(*net.TCPAddr).Port))
		require.NoError(t, err)
		defer dialed.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()

		expectedNames := []string{"cubic", "reno"}
		if segmentBytes == 1460 && hasSlowStartAfterIdle() {
			expectedNames = []string{getDefaultCongestionControl()}
		}
		for _, conn := range []net.Conn{dialed, accepted} {
			controlSocket(t, newSocket(conn, nil).Conn, func(fd int) error {
				name, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
				require.Contains(t, expectedNames, name, "segments of %d bytes", segmentBytes)
				return err
			})
		}
	}
	isRecommended := slices.Contains(TCP{}.RecommendSysctls(), "net.ipv4.tcp_slow_start_after_idle=0")
	require.Equal(t, hasSlowStartAfterIdle(), isRecommended)
}

func TestSocketHasShortRetransmissionTimeout(t *testing.T) {
	controlSocket(t, startLoopback(t, false).dialRaw(t).Conn, func(fd int) error {
		timeoutUs, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
		if errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("TCP_RTO_MIN_US needs Linux 6.15")
		}
		// The kernel rounds up to its tick, which is at most 10 ms.
		require.InDelta(t, minRetransmissionTimeoutUs, timeoutUs, 10_000)
		return err
	})
}
