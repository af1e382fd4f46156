package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// maxProcessIDShare of the machine's process IDs ends the run, before other programs fail to start.
const maxProcessIDShare = 0.85

// usage is the sum over some processes.
type usage struct {
	processCount, threadCount, descriptorCount int
	// memoryBytes is the anonymous resident memory.
	memoryBytes uint64
	cpuSeconds  float64
}

// measureProcess returns zeros for a process that has exited.
func measureProcess(pid int, countsDescriptors bool) usage {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage{}
	}
	statistics, _ := process.Stat()
	status, _ := process.NewStatus()
	measured := usage{threadCount: statistics.NumThreads, memoryBytes: status.RssAnon, cpuSeconds: statistics.CPUTime()}
	if countsDescriptors {
		measured.descriptorCount, _ = process.FileDescriptorsLen()
	}
	return measured
}

// measureUsage returns the usage by role. It fails if a server has exited by itself.
func (c *cluster) measureUsage(countsDescriptors bool) (map[string]usage, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	totals := map[string]usage{}
	for role, seconds := range c.endedCPUSeconds {
		totals[role] = usage{cpuSeconds: seconds}
	}
	for _, server := range c.inventory.Servers {
		process := c.processes[server.Name]
		if process == nil {
			continue
		}
		if process.HasExited() {
			return totals, fmt.Errorf("%s", process.DescribeExit())
		}
		measured, total := measureProcess(process.PID(), countsDescriptors), totals[server.Role]
		total.processCount++
		total.threadCount += measured.threadCount
		total.descriptorCount += measured.descriptorCount
		total.memoryBytes += measured.memoryBytes
		total.cpuSeconds += measured.cpuSeconds
		totals[server.Role] = total
	}
	return totals, nil
}

func (c *cluster) measureFileBytes() uint64 {
	var statistics unix.Statfs_t
	_ = unix.Statfs(c.directory, &statistics) // The tmpfs is mounted until close.
	return (statistics.Blocks - statistics.Bfree) * uint64(statistics.Bsize)
}

// enforceLimits returns once the cluster endangers the machine, a server has exited, or ctx has ended.
func (c *cluster) enforceLimits(ctx context.Context) error {
	text, err := os.ReadFile("/proc/sys/kernel/pid_max")
	if err != nil {
		return err
	}
	maxProcessID, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return err
	}
	for async.Sleep(ctx, time.Second) == nil {
		totals, err := c.measureUsage(false)
		if err != nil {
			return err
		}
		memoryBytes, threadCount := c.measureFileBytes(), 0
		for _, total := range totals {
			memoryBytes += total.memoryBytes
			threadCount += total.threadCount
		}
		if float64(memoryBytes) > c.memoryLimitGiB*(1<<30) {
			return fmt.Errorf("the cluster uses %d MiB, above --memory-limit: %+v", memoryBytes>>20, totals)
		}
		if float64(threadCount) > maxProcessIDShare*float64(maxProcessID) {
			return fmt.Errorf("the cluster has %d threads, and kernel.pid_max is %d", threadCount, maxProcessID)
		}
	}
	return nil
}

// readCommandBytes returns the bytes that all commands have received, headers included.
func (c *cluster) readCommandBytes() (uint64, error) {
	process, err := procfs.NewProc(c.commandNetwork.Process.Pid)
	if err != nil {
		return 0, err
	}
	interfaces, err := process.NetDev()
	return interfaces[commandInterface].RxBytes, err
}
