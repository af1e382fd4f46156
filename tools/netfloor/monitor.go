package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/prometheus/procfs"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/tools/internal/group"
)

const (
	timerInterval = 2 * time.Millisecond
	// A timer that fires more than minStall late counts as a stall of its machine.
	minStall = 5 * time.Millisecond
)

// machineUsage describes one machine during a measurement. The slices have one element per second.
type machineUsage struct {
	Host         string    `json:"host"`
	Role         string    `json:"role"`
	BusyPercent  []float64 `json:"busy_percent"`
	StealPercent []float64 `json:"steal_percent"`
	// StallMs is the sum of the stalls, and MaxStallMs the longest.
	StallMs    []int64 `json:"stall_ms"`
	MaxStallMs []int64 `json:"max_stall_ms"`
}

// monitor is one machine's part of the monitor command.
type monitor struct {
	machines         group.Group[*machineUsage]
	host, role       string
	warmup, duration time.Duration
}

// recordUsage measures this machine. The first machine prints one JSON line for each machine to output.
func (m *monitor) recordUsage(ctx context.Context, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, err := m.machines.NegotiateStartTime(ctx, nil)
	if err != nil {
		return err
	}
	// The load began when the last machine joined, which is group.StartDelay before startTime.
	err = async.Sleep(ctx, time.Until(startTime.Add(m.warmup-group.StartDelay)))
	usage := &machineUsage{Host: m.host, Role: m.role}
	for second := 0; (err == nil) && (second < int(m.duration/time.Second)); second++ {
		err = usage.measureSecond(ctx)
	}
	if err != nil {
		return err
	}
	results, err := m.machines.CollectResults(usage)
	encoder := json.NewEncoder(output)
	for index := 0; (err == nil) && (index < len(results)); index++ {
		err = encoder.Encode(results[index])
	}
	return err
}

func (u *machineUsage) measureSecond(ctx context.Context) error {
	before, err := readCPUTimes()
	if err != nil {
		return err
	}
	var totalStall, maxStall time.Duration
	previousTime := time.Now()
	for endTime := previousTime.Add(time.Second); previousTime.Before(endTime); {
		time.Sleep(timerInterval)
		now := time.Now()
		delay := now.Sub(previousTime) - timerInterval
		if delay > minStall {
			totalStall += delay
			maxStall = max(maxStall, delay)
		}
		previousTime = now
	}
	after, err := readCPUTimes()
	if err != nil {
		return err
	}
	u.addSecond(before, after, totalStall, maxStall)
	return context.Cause(ctx)
}

func (u *machineUsage) addSecond(before, after procfs.CPUStat, totalStall, maxStall time.Duration) {
	busySeconds := sumBusySeconds(after) - sumBusySeconds(before)
	stealSeconds := after.Steal - before.Steal
	idleSeconds := (after.Idle + after.Iowait) - (before.Idle + before.Iowait)
	// The kernel counts in ticks of 10 ms.
	totalSeconds := max(busySeconds+stealSeconds+idleSeconds, 0.01)
	u.BusyPercent = append(u.BusyPercent, math.Round(100*busySeconds/totalSeconds))
	u.StealPercent = append(u.StealPercent, math.Round(100*stealSeconds/totalSeconds))
	u.StallMs = append(u.StallMs, totalStall.Milliseconds())
	u.MaxStallMs = append(u.MaxStallMs, maxStall.Milliseconds())
}

func sumBusySeconds(times procfs.CPUStat) float64 {
	return times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
}

func readCPUTimes() (procfs.CPUStat, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.CPUStat{}, err
	}
	statistics, err := filesystem.Stat()
	if err != nil {
		return procfs.CPUStat{}, fmt.Errorf("read the CPU times: %w", err)
	}
	return statistics.CPUTotal, nil
}
