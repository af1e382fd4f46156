package modeldisk

import (
	"sync"
	"time"
)

const (
	// A request that arrives within dispatchTime of the previous completion is taken to have been queued. That keeps
	// the overhead of the loop driver and of FUSE from lowering the rates.
	dispatchTime = time.Millisecond
)

// Model is the timing of a disk with one actuator, no cache and no reordering. A request costs its
// transfer time, plus seekTime unless it starts where the previous one ended. The zero value adds no delay.
type Model struct {
	seekTime time.Duration

	mutex          sync.Mutex
	bytesPerSecond float64
	// headOffset is -1 after a flush, which misses a revolution.
	headOffset int64
	idleAt     time.Time
	busyTime   time.Duration
}

// NewHardDisk returns the model of a disk with 120 seeks and 150 MiB a second.
func NewHardDisk() *Model { return &Model{seekTime: time.Second / 120, bytesPerSecond: 150 << 20} }

// SetBandwidth applies to later requests. 0 removes the limit.
func (m *Model) SetBandwidth(bytesPerSecond float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.bytesPerSecond = bytesPerSecond
}

// scheduleRequest returns when a request that arrives now completes.
func (m *Model) scheduleRequest(now time.Time, offset int64, size int) time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var serviceTime time.Duration
	if m.bytesPerSecond > 0 {
		serviceTime = time.Duration(float64(size) / m.bytesPerSecond * float64(time.Second))
	}
	if offset != m.headOffset {
		serviceTime += m.seekTime
	}
	m.headOffset = offset + int64(size)
	if now.Sub(m.idleAt) > dispatchTime {
		m.idleAt = now
	}
	m.idleAt = m.idleAt.Add(serviceTime)
	m.busyTime += serviceTime
	return m.idleAt
}

func (m *Model) recordFlush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.headOffset = -1
}

// GetBusyTime returns the total service time of all requests.
func (m *Model) GetBusyTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.busyTime
}
