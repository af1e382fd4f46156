package segment

import "time"

// WriteObserver receives the latencies of Store.Write. Its methods are called concurrently and must not block.
type WriteObserver interface {
	// ObserveQueueTime is called for each fragment when its commit starts.
	ObserveQueueTime(duration time.Duration)
	// ObserveCommit is called for each commit that made data durable.
	ObserveCommit(writeDuration, syncDuration time.Duration)
}

// commitTiming describes a commit. It is zero if the commit wrote nothing.
type commitTiming struct {
	writtenBytes                int64
	writeDuration, syncDuration time.Duration
}

// commitAndObserve commits c.requests and reports their latencies.
func (c *committer) commitAndObserve() {
	observer := c.store.options.Observer
	startTime := time.Now()
	for index := range c.requests {
		request := &c.requests[index]
		if request.OnDequeue != nil {
			request.OnDequeue()
		}
		if observer != nil {
			observer.ObserveQueueTime(startTime.Sub(request.enqueueTime))
		}
	}
	c.timing = commitTiming{}
	c.commit(c.requests)
	if (observer != nil) && (c.timing.writtenBytes > 0) {
		observer.ObserveCommit(c.timing.writeDuration, c.timing.syncDuration)
	}
}
