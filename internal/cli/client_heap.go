package cli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"github.com/spf13/cobra"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

// The entries of a large run stay live for a whole command, and Go's default would let as much garbage accumulate.
// A client accepts maxGarbageBytes, or minGarbagePercent of its live heap if that is more. See journal/manifests.md.
const (
	maxGarbageBytes       = 384 << 20
	minGarbagePercent     = 15
	defaultGarbagePercent = 100
	// A command on a run accepts runGarbageBytes at least. Its heap grows from the start, and each
	// doubling would otherwise take a collection that frees little. See journal/run-speed.md.
	runGarbageBytes = 64 << 20
	// hugeHeapBytes holds the heap of a command on a run of about 100,000 files, without its largest buffers.
	hugeHeapBytes = 256 << 20
	// The advice takes two collections. Outside these numbers of files, they cost more than the page faults.
	minHugeHeapFileCount, maxHugeHeapFileCount = 5_000, 250_000
	// With commandGarbageBytes, a small get ends before the first collection. See journal/small-gets.md.
	commandGarbageBytes = 16 << 20
	// minHeapBytes is the heap size of Go's first collection, at defaultGarbagePercent.
	minHeapBytes = 4 << 20
)

func computeGarbagePercent(liveBytes, minGarbageBytes uint64) int {
	liveBytes = max(liveBytes, minHeapBytes)
	percent := min(max(100*maxGarbageBytes/liveBytes, minGarbagePercent), defaultGarbagePercent)
	return int(max(percent, 100*minGarbageBytes/liveBytes))
}

var clientGarbageOnce, hugeHeapOnce sync.Once

// limitClientGarbage applies those limits from now on, unless GOGC or GOMEMLIMIT is set. Only the first call counts.
func limitClientGarbage(minGarbageBytes uint64) {
	clientGarbageOnce.Do(func() {
		if (os.Getenv("GOGC") == "") && (os.Getenv("GOMEMLIMIT") == "") {
			adjustGarbagePercent(defaultGarbagePercent, 0, minGarbageBytes)
		}
	})
}

// allowRunGarbage adapts the body of a command on a run.
func allowRunGarbage(run runFunction) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		limitClientGarbage(runGarbageBytes)
		return run(command, arguments)
	}
}

// withHugeHeap returns a report that also asks for huge pages, once the size of the run is known.
func withHugeHeap(report func(client.Progress)) func(client.Progress) {
	return func(progress client.Progress) {
		if (progress.TotalFileCount >= minHugeHeapFileCount) && (progress.TotalFileCount <= maxHugeHeapFileCount) {
			hugeHeapOnce.Do(func() { go buffer.AdviseHugeHeap(hugeHeapBytes) })
		}
		report(progress)
	}
}

// adjustGarbagePercent sets the percentage for liveBytes, and calls itself after the next collection.
func adjustGarbagePercent(currentPercent int, liveBytes, minGarbageBytes uint64) {
	percent := computeGarbagePercent(liveBytes, minGarbageBytes)
	if percent != currentPercent {
		debug.SetGCPercent(percent)
	}
	// An object with a pointer has an allocation of its own, so the next collection frees it.
	runtime.AddCleanup(new(*byte), func(struct{}) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		adjustGarbagePercent(percent, samples[0].Value.Uint64(), minGarbageBytes)
	}, struct{}{})
}
