package filesystem

import "sync/atomic"

// Monitor finds the file system calls that do not return. A call costs it a few atomic operations and no clock reading.
// The zero Monitor is ready for use.
type Monitor struct {
	reads, writes callTracker
	// dataReadCount and syncCount count the returned calls that normally need the device.
	dataReadCount, syncCount atomic.Uint64

	// Only PollStalls uses these.
	polledCompletionCount uint64
	idlePollCount         int
}

// Stalls holds durations as numbers of polls, so that a pause of the whole process does not count.
type Stalls struct {
	// ReadPollCount and WritePollCount are lower bounds on the age of the oldest pending call of each kind.
	ReadPollCount, WritePollCount int
	// IdlePollCount is the time since a sync or a read of a data file last returned.
	IdlePollCount int
}

// PollStalls must be called at regular intervals, from one goroutine.
func (m *Monitor) PollStalls() Stalls {
	completionCount := m.dataReadCount.Load() + m.syncCount.Load()
	m.idlePollCount++
	if completionCount != m.polledCompletionCount {
		m.polledCompletionCount = completionCount
		m.idlePollCount = 0
	}
	return Stalls{ReadPollCount: m.reads.pollAge(), WritePollCount: m.writes.pollAge(), IdlePollCount: m.idlePollCount}
}

// BeginRead tracks a read that does not pass through Wrap. The caller decrements the counter when it has returned.
func (m *Monitor) BeginRead() *atomic.Int64 { return m.reads.beginCall() }

// BeginWrite is BeginRead for a write.
func (m *Monitor) BeginWrite() *atomic.Int64 { return m.writes.beginCall() }

// GetSyncCount returns the number of syncs that have returned.
func (m *Monitor) GetSyncCount() uint64 { return m.syncCount.Load() }

// HasPendingWrite reports whether a call that changes the file system is in progress.
func (m *Monitor) HasPendingWrite() bool {
	return (m.writes.pendingCounts[0].Load() + m.writes.pendingCounts[1].Load()) > 0
}

// callTracker counts pending calls in two generations. New calls join the current one, and the generations swap
// only once the other is empty. So a call that is pending in the other generation began before the last swap.
type callTracker struct {
	pendingCounts [2]atomic.Int64
	generation    atomic.Uint32
	// agePollCount counts the polls since the last swap.
	agePollCount int
}

// beginCall returns the counter that the caller decrements when the call has returned.
func (t *callTracker) beginCall() *atomic.Int64 {
	counter := &t.pendingCounts[t.generation.Load()]
	counter.Add(1)
	return counter
}

func (t *callTracker) pollAge() int {
	other := t.generation.Load() ^ 1
	t.agePollCount++
	if t.pendingCounts[other].Load() == 0 {
		t.generation.Store(other)
		t.agePollCount = 0
	}
	return t.agePollCount
}
