package mirror

import (
	"sync"
	"time"
)

// minConnectionBytesPerSecond is the rate below which a connection counts as congested. Distance and packet loss can
// limit each connection of an idle link to little more.
const minConnectionBytesPerSecond = 100 << 10

type delayMeterKey struct{}

// delayMeter measures the congestion that one operation of s3Target.requestWindow meets. Its duration does not show
// that, since it can consist of several round trips, and of a large body. Each HTTP request starts a step.
type delayMeter struct {
	mutex sync.Mutex
	// dueTime is the start of the current step, plus the duration of its body at minConnectionBytesPerSecond.
	dueTime  time.Time
	maxDelay time.Duration
}

// endStep starts a step that sends nextBodyBytes, and returns the highest delay of the earlier ones.
func (m *delayMeter) endStep(nextBodyBytes int64) (maxDelay time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.maxDelay = max(m.maxDelay, now.Sub(m.dueTime))
	m.dueTime = now.Add(time.Duration(nextBodyBytes) * time.Second / minConnectionBytesPerSecond)
	return m.maxDelay
}
