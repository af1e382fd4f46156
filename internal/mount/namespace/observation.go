package namespace

import (
	"sync"
	"time"
)

// freshness selects the observations that a call may use.
type freshness struct {
	// An observation must have started after minStartTime. Its reply may describe the state of that moment.
	minStartTime time.Time
}

func requirePresentState() freshness { return freshness{minStartTime: time.Now()} }

// allowAge is for a result that the kernel caches until kernelTimeout after the start of the call. That is within
// maxAge of the start of each request.
func allowAge(maxAge, kernelTimeout time.Duration) freshness {
	return freshness{minStartTime: time.Now().Add(kernelTimeout - maxAge)}
}

// observationCache shares the recent results of requests. Only a load changes the value of a key, and it has at most
// one in flight, so the values follow the order of the states that they describe. Refreshes may overlap,
// but only confirm the value.
type observationCache[Value any] struct {
	mutex sync.Mutex
	keys  map[string]*observedKey[Value]
	// latestDuration is that of the latest successful request.
	latestDuration time.Duration
}

// observedKey is guarded by observationCache.mutex.
type observedKey[Value any] struct {
	// latest has ended, and loading has not. Either may be nil.
	latest, loading *observation[Value]
	// changed is closed and replaced at the end of each request.
	changed chan struct{}
	// lastStartTime is that of the latest load or refresh, and requestCount counts those in flight.
	lastStartTime time.Time
	requestCount  int
	// latestDuration is that of the cache until a request for this key has succeeded. One server may be slow.
	latestDuration time.Duration
	// refreshCount refreshes are due. isEqual is set before the first.
	refreshCount int
	isEqual      func(a, b Value) bool
	removalTimer *time.Timer
}

type observation[Value any] struct {
	startTime, endTime time.Time
	value              Value
	err                error
	// isOvertaken means that a refresh has confirmed the previous value during the load.
	isOvertaken bool
}

// satisfies accepts a nil observation.
func (o *observation[Value]) satisfies(required freshness) bool {
	return (o != nil) && o.startTime.After(required.minStartTime)
}

// observe returns the result of a call of load that satisfies required. After the failure of an older load, it waits
// for another one until it has waited as long as that took, so each call in an outage gets one whole timeout.
func (c *observationCache[Value]) observe(key string, required freshness, load func() (Value, error)) (Value, error) {
	startTime := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	k := c.findOrAdd(key)
	var own, failed *observation[Value]
	var timeout <-chan time.Time
	for !k.latest.satisfies(required) {
		if k.loading == nil {
			c.startLoad(key, k, load)
			own = k.loading
		}
		awaited, changed := k.loading, k.changed
		c.mutex.Unlock()
		select {
		case <-changed:
			c.mutex.Lock()
		case <-timeout:
			c.mutex.Lock()
			return failed.value, failed.err
		}
		// The clock need not have advanced before the start of the call's own load.
		if (awaited == own) && ((k.latest == own) || (own.err != nil)) {
			return own.value, own.err
		}
		if awaited.err != nil {
			failed = awaited
			timeout = time.After(time.Until(startTime.Add(failed.endTime.Sub(failed.startTime))))
		}
		if !k.latest.satisfies(required) {
			// The key may have been removed meanwhile.
			k = c.findOrAdd(key)
		}
	}
	return k.latest.value, k.latest.err
}

// findLatest returns the value that observe would return without waiting.
func (c *observationCache[Value]) findLatest(key string, required freshness) (_ Value, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	k := c.keys[key]
	if (k == nil) || !k.latest.satisfies(required) || (k.latest.err != nil) {
		return *new(Value), false
	}
	return k.latest.value, true
}

// prefetch starts the load that a following observe would start.
func (c *observationCache[Value]) prefetch(key string, required freshness, load func() (Value, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	k := c.findOrAdd(key)
	if (k.loading == nil) && !k.latest.satisfies(required) {
		c.startLoad(key, k, load)
	}
}

// findOrAdd requires the mutex. An added key needs a request, whose end schedules its removal.
func (c *observationCache[Value]) findOrAdd(key string) *observedKey[Value] {
	k := c.keys[key]
	if k == nil {
		if c.keys == nil {
			c.keys = map[string]*observedKey[Value]{}
		}
		k = &observedKey[Value]{changed: make(chan struct{}), latestDuration: c.latestDuration}
		c.keys[key] = k
	}
	return k
}

// startLoad requires the mutex.
func (c *observationCache[Value]) startLoad(key string, k *observedKey[Value], load func() (Value, error)) {
	k.loading = c.startRequest(key, k, load, func(loaded *observation[Value]) {
		k.loading = nil
		if loaded.isOvertaken {
			// Its state may precede the confirmed one.
			k.confirmValue(loaded)
		} else {
			k.latest = loaded
		}
	})
}

// startRequest requires the mutex, under which it later calls finish.
func (c *observationCache[Value]) startRequest(
	key string, k *observedKey[Value], load func() (Value, error), finish func(*observation[Value]),
) *observation[Value] {
	started := &observation[Value]{startTime: time.Now()}
	k.lastStartTime = started.startTime
	k.requestCount++
	go func() {
		value, err := load()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		started.value, started.err, started.endTime = value, err, time.Now()
		if err == nil {
			k.latestDuration = started.endTime.Sub(started.startTime)
			c.latestDuration = k.latestDuration
		}
		k.requestCount--
		finish(started)
		close(k.changed)
		k.changed = make(chan struct{})
		c.scheduleRemoval(key, k)
	}()
	return started
}

// scheduleRemoval requires the mutex. It replaces the previous schedule of the key.
func (c *observationCache[Value]) scheduleRemoval(key string, k *observedKey[Value]) {
	// The second try of a lookup uses what the first has observed, a few requests earlier.
	retention := maxSegmentAge + 4*max(k.latestDuration, c.latestDuration)
	if k.removalTimer != nil {
		k.removalTimer.Reset(retention)
		return
	}
	k.removalTimer = time.AfterFunc(retention, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if (c.keys[key] == k) && (k.requestCount == 0) && (k.refreshCount == 0) {
			delete(c.keys, key)
		}
	})
}

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
