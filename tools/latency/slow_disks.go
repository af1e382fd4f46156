package main

import (
	"os"
	"os/signal"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/tools/internal/modeldisk"
)

// benchmarkSlowDisks limits the storage servers' block devices to 40% of the fragment bytes that a constant load
// offers. Gets hit the page cache. It needs root, FUSE and loop devices.
func benchmarkSlowDisks(b *testing.B) {
	// 4 of 19 operations are puts of 64 KiB, coded 2+2.
	const writtenBytesPerOperation = 4.0 / 19 * 2 * (64 << 10)
	// The modelled devices need CPU too.
	rate := 0.15 * getCapacity(b)
	c, models := startClusterOnModelledDisks(b)
	setBandwidth := func(totalBytesPerSecond float64) {
		for _, model := range models {
			model.SetBandwidth(totalBytesPerSecond / float64(len(models)))
		}
	}
	running := c.startLoad(newOverloadSchedule(rate, rate)...)
	running.waitForWarmup()
	time.Sleep(*warmup + normalSeconds*time.Second)
	setBandwidth(0.4 * rate * writtenBytesPerOperation)
	time.Sleep(*duration)
	setBandwidth(0)
	result := running.waitForResult()

	normal := result.Steps[0]
	slow := result.Steps[1]
	reportFigures(b, "normal-", normal.Figures)
	reportFigures(b, "", slow.Figures)
	reportFigures(b, "recovery-", result.Steps[2].Figures)
	reportAtMost(b, "get-p99-ratio", slow.GetP99Ms/normal.GetP99Ms, 3)
	reportAtMost(b, "refused-gets", float64(countRefusals(result, "get")), 0)
	reportAtLeast(b, "refused-puts", float64(countRefusals(result, "put")), 1)
	reportAtMost(b, "slowest-refusal-ms", result.Operations["refused"].MaxMs, 2000)
	hasRefusal := func(second bench.Second) bool { return second.RefusedCount > 0 }
	b.ReportMetric(float64(slices.IndexFunc(result.Timeline[normalSeconds:], hasRefusal)), "first-refusal-second")
	reportUnclearRefusals(b, result)
	reportFailures(b, result)
}

func countRefusals(result bench.Result, operation string) int64 {
	return result.RefusalsByKind[operation+"/unavailable"] + result.RefusalsByKind[operation+"/slow_down"]
}

// startClusterOnModelledDisks gives each storage server a device without seeks or a bandwidth limit.
func startClusterOnModelledDisks(b *testing.B) (*cluster, []*modeldisk.Model) {
	// This process serves the devices, so it ignores these signals until it has unmounted them.
	_, restoreSignals := signal.NotifyContext(b.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	b.Cleanup(restoreSignals)
	var models []*modeldisk.Model
	mountDisk := func(server *config.Server) {
		if server.Role != config.RoleStorage {
			return
		}
		volume := &modeldisk.Volume{Directory: b.TempDir(), SizeBytes: 16 << 30, Model: new(modeldisk.Model)}
		b.Cleanup(func() { assert.NoError(b, volume.ReleaseResources()) })
		require.NoError(b, volume.MountFileSystem())
		server.Disks = []string{volume.GetMountPoint()}
		models = append(models, volume.Model)
	}
	c := startCluster(b, func(options *devcluster.Options) { options.ConfigureServer = mountDisk })
	return c, models
}
