//go:build !linux

package mount

import "time"

func readCoarseClock() time.Time { return time.Now() }
