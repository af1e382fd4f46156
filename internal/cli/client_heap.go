package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// The entries of a large run stay live for a whole command, and Go's default would let as much garbage accumulate.
// A client accepts maxGarbageBytes, or minGarbagePercent of its live heap if that is more. See journal/manifests.md.
const (
	maxGarbageBytes       = 384 << 20
	minGarbagePercent     = 15
	defaultGarbagePercent = 100
)

func computeGarbagePercent(liveBytes uint64) int {
	return int(min(max(100*maxGarbageBytes/max(liveBytes, 1), minGarbagePercent), defaultGarbagePercent))
}

// limitClientGarbage applies those limits from now on, unless GOGC or GOMEMLIMIT is set.
var limitClientGarbage = sync.OnceFunc(func() {
	if (os.Getenv("GOGC") == "") && (os.Getenv("GOMEMLIMIT") == "") {
		adjustAfterCollection(defaultGarbagePercent)
	}
})

// adjustAfterCollection sets the percentage after the next collection, and then calls itself.
func adjustAfterCollection(currentPercent int) {
	// An object with a pointer has an allocation of its own, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(struct{}) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		percent := computeGarbagePercent(samples[0].Value.Uint64())
		if percent != currentPercent {
			debug.SetGCPercent(percent)
		}
		adjustAfterCollection(percent)
	}, struct{}{})
}
