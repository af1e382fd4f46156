package main

import (
	"sync"
	"time"
)

const (
	seekTime       = time.Second / 120
	bytesPerSecond = 150 << 20
	// A request that arrives within dispatchTime of the previous completion is taken to have been queued. That keeps
	// the overhead of the loop driver and of FUSE from lowering the rates.
	dispatchTime = time.Millisecond
)

// diskModel is the timing of a hard disk with one actuator, no cache and no reordering. A request costs its
// transfer time, plus seekTime unless it starts where the previous one ended.
type diskModel struct {
	mutex sync.Mutex
	// headOffset is -1 after a flush, which misses a revolution.
	headOffset int64
	idleAt     time.Time
	busyTime   time.Duration
}

// scheduleRequest returns when a request that arrives now completes.
func (m *diskModel) scheduleRequest(now time.Time, offset int64, size int) time.Time {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	serviceTime := time.Duration(size) * time.Second / bytesPerSecond
	if offset != m.headOffset {
		serviceTime += seekTime
	}
	m.headOffset = offset + int64(size)
	if now.Sub(m.idleAt) > dispatchTime {
		m.idleAt = now
	}
	m.idleAt = m.idleAt.Add(serviceTime)
	m.busyTime += serviceTime
	return m.idleAt
}

func (m *diskModel) recordFlush() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.headOffset = -1
}

func (m *diskModel) getBusyTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.busyTime
}
