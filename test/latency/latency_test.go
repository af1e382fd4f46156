// Package latency measures the slowest requests of a cluster of real processes under faults, overload and
// background work. Each scenario prints one line, and with -v a timeline. It fails on an error or a
// violation, never on a latency. The data is in TMPDIR.
package latency

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/devcluster"
)

const (
	failoverLoad = 0.7
	moderateLoad = 0.3
	// parityCount is m of a local cluster.
	parityCount = 2
	onlyGets    = "--mix=get=1"
)

func TestNormal(t *testing.T) {
	t.Run("closed", func(t *testing.T) { startCluster(t, nil).measure(nil) })
	t.Run("70", func(t *testing.T) { measureAtLoad(t, failoverLoad) })
	t.Run("30", func(t *testing.T) { measureAtLoad(t, moderateLoad) })
}

func measureAtLoad(t *testing.T, loadFraction float64, flags ...string) {
	flags = append(flags, getRateFlag(t, loadFraction))
	startCluster(t, nil).measure(nil, flags...)
}

// TestFailover stops a metadata leader and m storage servers at once.
func TestFailover(t *testing.T) {
	rateFlag := getRateFlag(t, failoverLoad)
	for name, signal := range map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, nil)
			targets := c.ListNodes("storage")[:parityCount]
			targets = append(targets, c.findControlLeader())
			c.measure(func() {
				time.Sleep(warmup + *duration/4)
				for _, node := range targets {
					node.Process.Signal(signal)
				}
			}, rateFlag)
		})
	}
}

// TestSlowServer lets one server run for 10 ms of every 100, which is too often for failure detection.
func TestSlowServer(t *testing.T) {
	rateFlag := getRateFlag(t, moderateLoad)
	for _, role := range []string{"storage", "metadata"} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t, nil)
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

// TestOverload offers twice the capacity, and prints each role's largest RSS.
func TestOverload(t *testing.T) {
	rateFlag := getRateFlag(t, 2)
	c, peakBytes := startCluster(t, nil), map[string]int64{}
	c.expectsRefusals = true
	result := c.measure(func() {
		repeatDuringLoad(func() {
			time.Sleep(100 * time.Millisecond)
			for _, role := range []string{"metadata", "storage", "gateway"} {
				peakBytes[role] = max(peakBytes[role], c.MeasureMaxResidentBytes(role))
			}
		})
	}, rateFlag)
	require.NotEmpty(t, result.Refusals)
	for _, refusal := range result.Refusals {
		require.Contains(t, refusal, client.ErrOverloaded.Error())
	}
	fmt.Printf("  largest RSS: metadata %d, storage %d, gateway %d MiB\n", peakBytes["metadata"]>>20, peakBytes["storage"]>>20, peakBytes["gateway"]>>20)
}

// TestMixedSize compares the small operations of mixed-size with peak. A mixed-size operation has
// about four times the bytes, so a tenth of peak's capacity is a moderate load.
func TestMixedSize(t *testing.T) {
	for _, workload := range []string{"peak", "mixed-size"} {
		t.Run(workload, func(t *testing.T) { measureAtLoad(t, 0.1, "--workload", workload, "--keys=5000") })
	}
}

func TestKeyCount(t *testing.T) {
	for _, keyCount := range []string{"1", "200000"} {
		t.Run(keyCount, func(t *testing.T) { measureAtLoad(t, failoverLoad, "--keys", keyCount) })
	}
}

// TestReads evicts the segments from the page cache, or kills m servers.
func TestReads(t *testing.T) {
	rateFlag := getRateFlag(t, failoverLoad)
	t.Run("cached", func(t *testing.T) { startCluster(t, nil).measure(nil, onlyGets, rateFlag) })
	t.Run("cold", func(t *testing.T) {
		c := startCluster(t, nil)
		c.measure(func() {
			repeatDuringLoad(func() {
				c.evictSegments()
				time.Sleep(10 * time.Millisecond)
			})
		}, onlyGets, rateFlag)
	})
	t.Run("degraded", func(t *testing.T) {
		c := startCluster(t, nil)
		c.measure(func() {
			for _, node := range c.ListNodes("storage")[:parityCount] {
				node.Process.Kill()
			}
		}, onlyGets, rateFlag)
	})
}

func (c *cluster) evictSegments() {
	paths, err := filepath.Glob(filepath.Join(c.Directory, "data", "storage-*", "disk", "segments", "*"))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		// A segment may have been unlinked.
		if file, err := os.Open(path); err == nil {
			require.NoError(c.t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			file.Close()
		}
	}
}

// TestBackground adds one kind of background work at a time to the same load.
func TestBackground(t *testing.T) {
	// The longer warmup covers the detection of a dead server and the first expired leases.
	const settlingDelay = 4 * time.Second
	flags := []string{getRateFlag(t, moderateLoad), "--keys=40000", "--warmup", settlingDelay.String()}
	t.Run("idle", func(t *testing.T) {
		startCluster(t, func(options *devcluster.Options) { options.Settings = devcluster.NewOptions().Settings }).measure(nil, flags...)
	})
	t.Run("collection", func(t *testing.T) { startCluster(t, nil).measure(nil, flags...) })
	t.Run("repair", func(t *testing.T) {
		c := startCluster(t, func(options *devcluster.Options) { options.Settings.RepairDelay.Duration = time.Second })
		c.measure(func() {
			c.ListNodes("storage")[0].Process.Kill()
			time.Sleep(settlingDelay + *duration)
			status := c.GetStatus()
			fmt.Printf("  rebuilt %d fragments during the load, %d stripes remain\n", status.Repair.RepairedFragmentCount, status.DegradedStripeCount)
			require.Positive(t, status.Repair.RepairedFragmentCount)
		}, flags...)
	})
	t.Run("scrub", func(t *testing.T) {
		c := startCluster(t, nil)
		c.RunSuccessfully("bench", "--workload=peak", "--keep", "--warmup=0", "--duration=1ms")
		// The index records the latest scrub, so a server that has lost it begins the next one.
		for _, node := range c.ListNodes("storage") {
			node.Process.Stop()
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "disk", "index")))
			require.NoError(t, c.StartNode(node))
		}
		require.NoError(t, c.WaitUntilReady(t.Context()))
		c.evictSegments()
		c.measure(nil, flags...)
	})
}
