// Package latency measures the slowest requests of a cluster of real processes under faults, overload and
// background work. Each benchmark runs one load, whatever b.N, and with -v prints its timeline. It fails on an
// error or a violation, never on a latency. The data is in TMPDIR.
package latency

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/cli/devcluster"
)

const (
	failoverLoad = 0.7
	moderateLoad = 0.3
	// parityCount is m of a local cluster.
	parityCount = 2
	onlyGets    = "--mix=get=1"
)

func BenchmarkNormal(b *testing.B) {
	b.Run("closed", func(b *testing.B) { startCluster(b, nil).measure(nil) })
	b.Run("70", func(b *testing.B) { measureAtLoad(b, failoverLoad) })
	b.Run("30", func(b *testing.B) { measureAtLoad(b, moderateLoad) })
}

func measureAtLoad(b *testing.B, loadFraction float64, flags ...string) {
	flags = append(flags, getRateFlag(b, loadFraction))
	startCluster(b, nil).measure(nil, flags...)
}

// BenchmarkFailover stops a metadata leader and m storage servers at once.
func BenchmarkFailover(b *testing.B) {
	rateFlag := getRateFlag(b, failoverLoad)
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		b.Run(name, func(b *testing.B) {
			c := startCluster(b, nil)
			targets := c.ListNodes("storage")[:parityCount]
			targets = append(targets, c.findControlLeader())
			c.measure(func() {
				time.Sleep(*warmup + *duration/4)
				for _, node := range targets {
					node.Process.Signal(signal)
				}
			}, rateFlag)
		})
	}
}

// BenchmarkSlowServer lets one server run for 10 ms of every 100, which is too often for failure detection.
func BenchmarkSlowServer(b *testing.B) {
	rateFlag := getRateFlag(b, moderateLoad)
	for _, role := range []string{"storage", "metadata"} {
		b.Run(role, func(b *testing.B) {
			c := startCluster(b, nil)
			process := c.ListNodes(role)[0].Process
			c.measure(func() {
				repeatDuringLoad(func() {
					process.Signal(syscall.SIGSTOP)
					time.Sleep(90 * time.Millisecond)
					process.Signal(syscall.SIGCONT)
					time.Sleep(10 * time.Millisecond)
				})
			}, rateFlag)
		})
	}
}

// BenchmarkStall pauses processes for 2 s of every 10, below the capacity. No operation may be refused.
func BenchmarkStall(b *testing.B) {
	const stallDuration, stallInterval = 2 * time.Second, 10 * time.Second
	rateFlag := getRateFlag(b, failoverLoad)
	for _, role := range []string{"metadata", "storage", "generator"} {
		b.Run(role, func(b *testing.B) {
			c := startCluster(b, nil)
			sendSignal := func(signal syscall.Signal) {
				for _, node := range c.ListNodes(role) {
					node.Process.Signal(signal)
				}
				if role == "generator" {
					require.NoError(b, c.generator.Signal(signal))
				}
			}
			c.measure(func() {
				time.Sleep(*warmup)
				for range max(*duration/stallInterval, 1) {
					sendSignal(syscall.SIGSTOP)
					time.Sleep(stallDuration)
					sendSignal(syscall.SIGCONT)
					time.Sleep(stallInterval - stallDuration)
				}
			}, rateFlag)
		})
	}
}

// BenchmarkMixedSize compares the small operations of mixed-size with peak. A mixed-size operation has
// about four times the bytes, so a tenth of peak's capacity is a moderate load.
func BenchmarkMixedSize(b *testing.B) {
	for _, workload := range []string{"peak", "mixed-size"} {
		b.Run(workload, func(b *testing.B) { measureAtLoad(b, 0.1, "--workload", workload, "--keys=5000") })
	}
}

func BenchmarkKeyCount(b *testing.B) {
	for _, keyCount := range []string{"1", "200000"} {
		b.Run(keyCount, func(b *testing.B) { measureAtLoad(b, failoverLoad, "--keys", keyCount) })
	}
}

// BenchmarkReads evicts the segments from the page cache, or kills m servers.
func BenchmarkReads(b *testing.B) {
	rateFlag := getRateFlag(b, failoverLoad)
	b.Run("cached", func(b *testing.B) { startCluster(b, nil).measure(nil, onlyGets, rateFlag) })
	b.Run("cold", func(b *testing.B) {
		c := startCluster(b, nil)
		c.measure(func() {
			repeatDuringLoad(func() {
				c.evictSegments()
				time.Sleep(10 * time.Millisecond)
			})
		}, onlyGets, rateFlag)
	})
	b.Run("degraded", func(b *testing.B) {
		c := startCluster(b, nil)
		c.measure(func() {
			for _, node := range c.ListNodes("storage")[:parityCount] {
				node.Process.Kill()
			}
		}, onlyGets, rateFlag)
	})
}

func (c *cluster) evictSegments() {
	paths, err := filepath.Glob(filepath.Join(c.Directory, "data", "storage-*", "disk", "segments", "*"))
	require.NoError(c.b, err)
	require.NotEmpty(c.b, paths)
	for _, path := range paths {
		// A segment may have been unlinked.
		if file, err := os.Open(path); err == nil {
			require.NoError(c.b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			file.Close()
		}
	}
}

// BenchmarkBackground adds one kind of background work at a time to the same load.
func BenchmarkBackground(b *testing.B) {
	// The longer warmup covers the detection of a dead server and the first expired leases.
	const settlingDelay = 4 * time.Second
	flags := []string{getRateFlag(b, moderateLoad), "--keys=40000", "--warmup", settlingDelay.String()}
	b.Run("idle", func(b *testing.B) {
		startCluster(b, func(options *devcluster.Options) { options.Settings = devcluster.NewOptions().Settings }).measure(nil, flags...)
	})
	b.Run("collection", func(b *testing.B) { startCluster(b, nil).measure(nil, flags...) })
	b.Run("repair", func(b *testing.B) {
		c := startCluster(b, func(options *devcluster.Options) { options.Settings.RepairDelay.Duration = time.Second })
		c.measure(func() {
			c.ListNodes("storage")[0].Process.Kill()
			time.Sleep(settlingDelay + *duration)
			status := c.GetStatus()
			b.ReportMetric(float64(status.Repair.RepairedFragmentCount), "rebuilt-fragments")
			b.ReportMetric(float64(status.DegradedStripeCount), "degraded-stripes")
			require.Positive(b, status.Repair.RepairedFragmentCount)
		}, flags...)
	})
	b.Run("scrub", func(b *testing.B) {
		c := startCluster(b, nil)
		c.RunSuccessfully("bench", "--workload=peak", "--keep", "--warmup=0", "--duration=1ms")
		// The index records the latest scrub, so a server that has lost it begins the next one.
		for _, node := range c.ListNodes("storage") {
			node.Process.Stop()
			require.NoError(b, os.RemoveAll(filepath.Join(node.DataDirectory, "disk", "index")))
			require.NoError(b, c.StartNode(node))
		}
		require.NoError(b, c.WaitUntilReady(b.Context()))
		c.evictSegments()
		c.measure(nil, flags...)
	})
}
