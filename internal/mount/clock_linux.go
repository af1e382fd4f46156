package mount

import (
	"time"

	"golang.org/x/sys/unix"
)

// readCoarseClock returns the time that a local file would get now, which is up to one tick behind time.Now.
func readCoarseClock() time.Time {
	var now unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now)
	if err != nil {
		return time.Now()
	}
	return time.Unix(now.Unix())
}
