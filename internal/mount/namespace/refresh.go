package namespace

import "time"

const (
	// Requests below minRefreshedDuration delay a reader too little to be sent ahead.
	minRefreshedDuration = 10 * time.Millisecond
	maxRefreshCount      = 32
	// maxConcurrentRequestCount ends the refreshes of a key whose requests take about a second or more.
	maxConcurrentRequestCount = 8
)

// refreshPlan describes the calls of observe that a reader is about to make.
type refreshPlan[Value any] struct {
	// maxAge and kernelTimeout are the arguments of allowAge.
	maxAge, kernelTimeout time.Duration
	// One use permits countPerUse refreshes. They accumulate for up to roundTripCount request durations,
	// so a reader that has ended causes little further load.
	countPerUse, roundTripCount int
	load                        func() (Value, error)
	isEqual                     func(a, b Value) bool
}

// computeInterval returns the time between the starts of requests that each arrive before their predecessor expires.
// Its minimum bounds the load.
func (p refreshPlan[Value]) computeInterval(requestDuration time.Duration) time.Duration {
	return max((p.maxAge-p.kernelTimeout-requestDuration)*3/4, MaxKernelTimeout-p.kernelTimeout)
}

// refreshAhead records one use of key. While requests are slow, it sends the next ones before they are needed.
func (c *observationCache[Value]) refreshAhead(key string, plan refreshPlan[Value]) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	duration := c.latestDuration
	if c.keys[key] != nil {
		duration = c.keys[key].latestDuration
	}
	if duration < minRefreshedDuration {
		return
	}
	k := c.findOrAdd(key)
	if (k.latest == nil) && (k.loading == nil) {
		c.startLoad(key, k, plan.load)
		return
	}
	isScheduled := k.refreshCount > 0
	usefulCount := int(time.Duration(plan.roundTripCount)*duration/plan.computeInterval(duration)) + 1
	k.refreshCount = min(k.refreshCount+plan.countPerUse, usefulCount, maxRefreshCount)
	k.isEqual = plan.isEqual
	if !isScheduled {
		c.continueRefreshes(key, k, plan)
	}
}

// continueRefreshes requires the mutex. It is scheduled again for as long as refreshCount is positive.
func (c *observationCache[Value]) continueRefreshes(key string, k *observedKey[Value], plan refreshPlan[Value]) {
	interval := plan.computeInterval(k.latestDuration)
	switch {
	case k.requestCount >= maxConcurrentRequestCount:
		k.refreshCount = 0
	case time.Since(k.lastStartTime) >= interval:
		k.refreshCount--
		c.startRequest(key, k, plan.load, k.confirmValue)
	}
	if k.refreshCount == 0 {
		return
	}
	time.AfterFunc(time.Until(k.lastStartTime.Add(interval)), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.continueRefreshes(key, k, plan)
	})
}

// confirmValue gives latest the start time of an ended request that has found the same value.
func (k *observedKey[Value]) confirmValue(ended *observation[Value]) {
	if (ended.err != nil) || (k.latest == nil) || (k.latest.err != nil) || !k.isEqual(k.latest.value, ended.value) {
		return
	}
	if ended.startTime.After(k.latest.startTime) {
		k.latest.startTime = ended.startTime
	}
	if k.loading != nil {
		k.loading.isOvertaken = true
	}
}
