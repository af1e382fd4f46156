package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/tools/internal/modeldisk"
)

const (
	reportInterval = 10 * time.Second
	sectorsPerMiB  = 2048
)

// usage holds sums over volumes. The first four are the kernel's counters of their devices.
type usage struct {
	readCount, readSectors, writeCount, writtenSectors float64
	busyTime                                           time.Duration
	usedBlocks, totalBlocks                            float64
}

func measureUsage(volumes []*modeldisk.Volume) (total usage, _ error) {
	for _, v := range volumes {
		counters, err := os.ReadFile(v.GetSysfsPath("stat"))
		if err != nil {
			return total, err
		}
		var device usage
		var ignored float64
		_, err = fmt.Sscan(string(counters), &device.readCount, &ignored, &device.readSectors, &ignored,
			&device.writeCount, &ignored, &device.writtenSectors)
		if err != nil {
			return total, err
		}
		var space unix.Statfs_t
		err = unix.Statfs(v.GetMountPoint(), &space)
		if err != nil {
			return total, err
		}
		total.readCount += device.readCount
		total.readSectors += device.readSectors
		total.writeCount += device.writeCount
		total.writtenSectors += device.writtenSectors
		total.usedBlocks += float64(space.Blocks - space.Bavail)
		total.totalBlocks += float64(space.Blocks)
		if v.Model != nil {
			total.busyTime += v.Model.GetBusyTime()
		}
	}
	return total, nil
}

// reportUsage prints the rates of a class of volumes to standard error until ctx ends.
func reportUsage(ctx context.Context, className string, volumes []*modeldisk.Volume) error {
	startedAt := time.Now()
	previous, err := measureUsage(volumes)
	for err == nil && len(volumes) > 0 && async.Sleep(ctx, reportInterval) == nil {
		var current usage
		current, err = measureUsage(volumes)
		seconds := reportInterval.Seconds()
		line := fmt.Sprintf("%4.0f s %-5s %6.0f reads/s %6.1f MiB/s %6.0f writes/s %6.1f MiB/s %3.0f%% used",
			time.Since(startedAt).Seconds(), className,
			(current.readCount-previous.readCount)/seconds,
			(current.readSectors-previous.readSectors)/sectorsPerMiB/seconds,
			(current.writeCount-previous.writeCount)/seconds,
			(current.writtenSectors-previous.writtenSectors)/sectorsPerMiB/seconds,
			100*current.usedBlocks/current.totalBlocks)
		if volumes[0].Model != nil {
			busySeconds := (current.busyTime - previous.busyTime).Seconds()
			line += fmt.Sprintf(" %3.0f%% busy", 100*busySeconds/seconds/float64(len(volumes)))
		}
		fmt.Fprintln(os.Stderr, line)
		previous = current
	}
	return err
}
