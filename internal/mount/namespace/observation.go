package namespace

import (
	"sync"
	"time"
)

// observationCache shares the recent results of requests. It has at most one request in flight for each key,
// so its results follow the order of the states that they describe.
type observationCache[Value any] struct {
	mutex        sync.Mutex
	observations map[string]*observation[Value]
}

type observation[Value any] struct {
	startedAt time.Time
	// done is closed once value and err are set.
	done  chan struct{}
	value Value
	err   error
}

// observe returns the result of a call of load that started after minTime, or the error of one that it has awaited.
func (c *observationCache[Value]) observe(key string, minTime time.Time, load func() (Value, error)) (Value, error) {
	for {
		c.mutex.Lock()
		latest := c.observations[key]
		isRecent := (latest != nil) && latest.startedAt.After(minTime)
		if (latest == nil) || (!isRecent && isClosed(latest.done)) {
			break
		}
		c.mutex.Unlock()
		<-latest.done
		if isRecent || (latest.err != nil) {
			return latest.value, latest.err
		}
	}
	started := &observation[Value]{startedAt: time.Now(), done: make(chan struct{})}
	if c.observations == nil {
		c.observations = map[string]*observation[Value]{}
	}
	c.observations[key] = started
	c.mutex.Unlock()

	started.value, started.err = load()
	close(started.done)
	time.AfterFunc(max(MaxObservationAge, maxSegmentAge), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.observations[key] == started {
			delete(c.observations, key)
		}
	})
	return started.value, started.err
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
