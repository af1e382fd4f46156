package localfile

import (
	"io/fs"
	"math"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// defaultWritebackDelay is the result of readWritebackDelay for Linux's default settings, and on other systems.
	defaultWritebackDelay = time.Minute
	// writebackMargin is the time that the writeback of an expired page may take to start.
	writebackMargin = 25 * time.Second
)

// getMaxWritebackDelay exceeds the time for which a mapped page stays dirty. Only a store to a clean page
// updates the file's timestamps.
var getMaxWritebackDelay = sync.OnceValue(func() time.Duration { return readWritebackDelay(os.DirFS("/proc/sys/vm")) })

// readWritebackDelay computes getMaxWritebackDelay from the files of Linux's vm settings.
func readWritebackDelay(settings fs.FS) time.Duration {
	expiry, hasExpiry := readCentiseconds(settings, "dirty_expire_centisecs")
	interval, hasInterval := readCentiseconds(settings, "dirty_writeback_centisecs")
	switch {
	case !hasExpiry || !hasInterval:
		return defaultWritebackDelay
	case interval == 0:
		// Periodic writeback is disabled.
		return math.MaxInt64
	}
	return max(defaultWritebackDelay, expiry+interval+writebackMargin)
}

func readCentiseconds(settings fs.FS, name string) (_ time.Duration, isValid bool) {
	content, _ := fs.ReadFile(settings, name) // The content is empty after an error.
	count, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 32)
	return time.Duration(count) * 10 * time.Millisecond, err == nil
}
