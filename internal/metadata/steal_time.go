package metadata

import (
	"cmp"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// The steal time is averaged over stealSampleCount intervals of stealSampleInterval.
const (
	stealSampleInterval = 500 * time.Millisecond
	stealSampleCount    = 4
)

// ProcessorTimes are the sums over a machine's processors since its start.
type ProcessorTimes struct {
	// StealSeconds is the part of TotalSeconds in which a virtual processor waited for its host.
	StealSeconds, TotalSeconds float64
}

// ReadProcessorTimes returns the zero value if the operating system does not report them.
func ReadProcessorTimes() ProcessorTimes {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return ProcessorTimes{}
	}
	statistics, err := fileSystem.Stat()
	if err != nil {
		return ProcessorTimes{}
	}
	times := statistics.CPUTotal
	busySeconds := times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ
	totalSeconds := busySeconds + times.Idle + times.Iowait + times.Steal
	return ProcessorTimes{StealSeconds: times.Steal, TotalSeconds: totalSeconds}
}

// stealMeter measures the recent steal time of this machine.
type stealMeter struct {
	// readTimes may be nil.
	readTimes func() ProcessorTimes
	// sampleCount, unless 0, is less than stealSampleCount and replaces it.
	sampleCount int
	// samples is a ring buffer, in which nextIndex is the oldest. A sample that is missing has the zero value.
	samples    [stealSampleCount]ProcessorTimes
	nextIndex  int
	sampleTime time.Time
	percent    uint32
}

// measureStealPercent returns the share of the processor time that the host has withheld, or 0 if that is unknown.
func (m *stealMeter) measureStealPercent(now time.Time) uint32 {
	if (m.readTimes == nil) || (now.Sub(m.sampleTime) < stealSampleInterval) {
		return m.percent
	}
	oldest, latest := m.samples[m.nextIndex], m.readTimes()
	m.samples[m.nextIndex] = latest
	m.nextIndex = (m.nextIndex + 1) % cmp.Or(m.sampleCount, stealSampleCount)
	m.sampleTime = now
	m.percent = 0
	if (oldest.TotalSeconds > 0) && (latest.TotalSeconds > oldest.TotalSeconds) {
		share := (latest.StealSeconds - oldest.StealSeconds) / (latest.TotalSeconds - oldest.TotalSeconds)
		m.percent = uint32(100 * min(max(share, 0), 1))
	}
	return m.percent
}

// NewHeartbeatStealMeter returns a function that measures the steal percentage over its last two calls, which are one
// heartbeat apart. It is safe for concurrent use. readTimes may be nil.
func NewHeartbeatStealMeter(readTimes func() ProcessorTimes) func() uint32 {
	var mutex sync.Mutex
	meter := &stealMeter{readTimes: readTimes, sampleCount: 2}
	return func() uint32 {
		mutex.Lock()
		defer mutex.Unlock()
		return meter.measureStealPercent(time.Now())
	}
}
