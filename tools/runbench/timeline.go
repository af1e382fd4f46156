package main

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs/blockdevice"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/config"
)

const sectorBytes = 512

// The series of a timeline.
const (
	clientSeries = iota
	storageSeries
	metadataSeries
	diskSeries
	seriesCount
)

var seriesNames = [seriesCount]string{"client-cores", "storage-cores", "metadata-cores", "written-GB/s"}

// timeline holds the rates of each series in consecutive intervals.
type timeline [seriesCount][]float64

func (t timeline) formatSeries(stepName string) string {
	var text strings.Builder
	for series, rates := range t {
		fmt.Fprintf(&text, "timeline %s %-14s", stepName, seriesNames[series])
		for _, rate := range rates {
			fmt.Fprintf(&text, " %3.1f", rate)
		}
		text.WriteByte('\n')
	}
	return text.String()
}

// readCPUSeconds returns 0 for a process that has exited. /proc would count in ticks of 10 ms.
func readCPUSeconds(processID int) float64 {
	// This is the clock of clock_getcpuclockid(3).
	const schedulerClock = 2
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &cpuTime)
	return time.Duration(cpuTime.Nano()).Seconds()
}

// readCounters returns the sums of which a timeline has the rates. A file system without a device writes nothing.
func (c *cluster) readCounters(disks blockdevice.FS, device uint64) (counters [seriesCount]float64) {
	if c.latestClientID.Load() != 0 {
		counters[clientSeries] = readCPUSeconds(int(c.latestClientID.Load()))
	}
	for _, node := range c.Nodes {
		series := metadataSeries
		if node.Role == config.RoleStorage {
			series = storageSeries
		}
		counters[series] += readCPUSeconds(node.PID)
	}
	statistics, _ := disks.ProcDiskstats()
	for _, disk := range statistics {
		if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == device {
			counters[diskSeries] = float64(disk.WriteSectors) * sectorBytes / 1e9
		}
	}
	return counters
}

// startTimeline samples the next client command, the servers and their disk in each options.timelineInterval.
func (c *cluster) startTimeline() (stop func() timeline) {
	disks, err := blockdevice.NewDefaultFS()
	require.NoError(c.t, err)
	var status unix.Stat_t
	require.NoError(c.t, unix.Stat(c.Directory, &status))
	c.latestClientID.Store(0)
	previous, previousTime := c.readCounters(disks, status.Dev), time.Now()
	ticker := time.NewTicker(c.timelineInterval)
	stopped := make(chan struct{})
	var result timeline
	var sampler sync.WaitGroup
	sampler.Go(func() {
		defer ticker.Stop()
		for {
			select {
			case <-stopped:
				return
			case <-ticker.C:
			}
			current, now := c.readCounters(disks, status.Dev), time.Now()
			for series := range result {
				rate := max(current[series]-previous[series], 0) / now.Sub(previousTime).Seconds()
				result[series] = append(result[series], rate)
			}
			previous, previousTime = current, now
		}
	})
	return func() timeline {
		close(stopped)
		sampler.Wait()
		return result
	}
}
