package rpc

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// journal/tcp-settings.md has the measurements. A socket works without these options, so their errors are ignored.

const (
	// initialWindowSegments is the congestion window of a new connection, and after slow start after idle.
	initialWindowSegments = 10
	// burstBytes holds a fragment of a small object.
	burstBytes = 64 << 10
	// minListenBacklog lets thousands of clients reconnect at once. A dropped SYN delays one by a second.
	minListenBacklog = 4096
	// minRetransmissionTimeoutUs replaces the kernel's 200 ms. It exceeds the 40 ms of a delayed acknowledgement.
	minRetransmissionTimeoutUs = 50_000

	slowStartAfterIdleSysctl = "net.ipv4.tcp_slow_start_after_idle"
	backlogSysctl            = "net.core.somaxconn"
)

var (
	getDefaultCongestionControl = sync.OnceValue(func() string { return readSysctl("net.ipv4.tcp_congestion_control") })
	hasSlowStartAfterIdle       = sync.OnceValue(func() bool { return readSysctl(slowStartAfterIdleSysctl) != "0" })
	getListenBacklog            = sync.OnceValues(func() (int, error) {
		return strconv.Atoi(readSysctl(backlogSysctl))
	})
	// hasSmallIdleWindow is set once avoidSlowStart has found an affected connection.
	hasSmallIdleWindow atomic.Bool
)

// RecommendSysctls implements SysctlAdvisor.
func (TCP) RecommendSysctls() (settings []string) {
	backlog, err := getListenBacklog()
	if (err == nil) && (backlog < minListenBacklog) {
		settings = append(settings, backlogSysctl+"="+strconv.Itoa(minListenBacklog))
	}
	if hasSmallIdleWindow.Load() {
		settings = append(settings, slowStartAfterIdleSysctl+"=0")
	}
	return settings
}

// readSysctl returns "" if the value is unreadable.
func readSysctl(name string) string {
	value, _ := os.ReadFile("/proc/sys/" + strings.ReplaceAll(name, ".", "/"))
	return strings.TrimSpace(string(value))
}

// disablePacing selects Cubic or, where that needs a privilege, Reno. BBR would pace each burst of a mostly
// idle connection at a rate estimated from few samples. It runs before connect or listen, so BBR never starts.
func disablePacing(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		err := setCongestionControl(fd, "cubic")
		if err != nil {
			_ = setCongestionControl(fd, "reno")
		}
	})
}

// avoidSlowStart restores the system's congestion control on an established connection whose window after an idle
// period is less than burstBytes. BBR is exempt from slow start after idle, which costs more than its pacing.
func avoidSlowStart(socket syscall.RawConn) {
	if !hasSlowStartAfterIdle() {
		return
	}
	_ = socket.Control(func(fd uintptr) {
		segmentBytes, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG)
		if err == nil && initialWindowSegments*segmentBytes < burstBytes {
			hasSmallIdleWindow.Store(true)
			_ = setCongestionControl(fd, getDefaultCongestionControl())
		}
	})
}

// shortenRetransmissionTimeout has no effect before Linux 6.15. A lost segment delays every call on its connection,
// and the timeout doubles with each further loss.
func shortenRetransmissionTimeout(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, minRetransmissionTimeoutUs)
	})
}

func setCongestionControl(fd uintptr, name string) error {
	return unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
}
