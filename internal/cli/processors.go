package cli

// Waking the threads of idle processors takes about an eighth of a small run's CPU time, and gains nothing while other
// processes wait for the cores. See journal/connections-by-size.md.

import (
	"fmt"
	"os"
	"runtime"
	"sync"

	"github.com/curlew-genomics/cpstore/client"
)

// A run above either limit needs over a second of one core, and would be the last to finish.
const (
	maxSmallRunFileCount = 5_000
	maxSmallRunBytes     = 256 << 20
)

// useOneProcessor has no effect if the environment sets GOMAXPROCS or the command shares its process, as in a test.
func (a *application) useOneProcessor() (isApplied bool) {
	isApplied = (a.stdout == os.Stdout) && (os.Getenv("GOMAXPROCS") == "")
	if isApplied {
		runtime.GOMAXPROCS(1)
	}
	return isApplied
}

// limitProcessors uses one processor if the machine is saturated, until the returned report shows a large run.
// It precedes the command's first request.
func (a *application) limitProcessors(report func(client.Progress)) func(client.Progress) {
	loadAverage, _ := os.ReadFile("/proc/loadavg") // Only Linux has it.
	if parseRunnableCount(string(loadAverage)) <= runtime.NumCPU() {
		return report
	}
	isApplied := a.useOneProcessor()
	if !isApplied {
		return report
	}
	return callOnLargeRun(report, runtime.SetDefaultGOMAXPROCS)
}

// parseRunnableCount returns the number of runnable threads in the text of /proc/loadavg, or 0.
func parseRunnableCount(loadAverage string) (threadCount int) {
	var average float64
	_, _ = fmt.Sscanf(loadAverage, "%f %f %f %d/", &average, &average, &average, &threadCount)
	return threadCount
}

// callOnLargeRun returns a report that also calls onLargeRun, at most once.
func callOnLargeRun(report func(client.Progress), onLargeRun func()) func(client.Progress) {
	onLargeRun = sync.OnceFunc(onLargeRun)
	return func(progress client.Progress) {
		if (progress.TotalFileCount > maxSmallRunFileCount) || (progress.TotalBytes > maxSmallRunBytes) {
			onLargeRun()
		}
		report(progress)
	}
}
