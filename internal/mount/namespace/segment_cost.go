package namespace

import (
	"sync"
	"time"
)

const (
	// A slow segment suspends the others for segmentRetryFactor times its duration, and at least minSegmentRetryDelay.
	segmentRetryFactor   = 20
	minSegmentRetryDelay = 10 * time.Second
	// A listing of at most maxSmallListingKeyCount keys measures the latency, whatever the bandwidth.
	maxSmallListingKeyCount = segmentFileCount / 8
)

// segmentCost decides between segments and the listings of single directories. Both give the same entries.
// A segment that takes over maxSegmentAge serves one directory, so it is wasted if its size has caused that duration.
type segmentCost struct {
	mutex sync.Mutex
	// slowDuration is that of the latest segment that has exceeded maxSegmentAge, at slowAt.
	slowDuration time.Duration
	slowAt       time.Time
	// smallDuration is that of the latest small listing of a directory, at smallAt.
	smallDuration time.Duration
	smallAt       time.Time
}

func (c *segmentCost) recordSegment(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if duration >= maxSegmentAge {
		c.slowDuration, c.slowAt = duration, time.Now()
	}
}

func (c *segmentCost) recordListing(keyCount int, duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if keyCount <= maxSmallListingKeyCount {
		c.smallDuration, c.smallAt = duration, time.Now()
	}
}

func (c *segmentCost) allowsSegments() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	retryDelay := max(segmentRetryFactor*c.slowDuration, minSegmentRetryDelay)
	isBoundByLatency := (time.Since(c.smallAt) < retryDelay) && (c.smallDuration >= c.slowDuration*3/4)
	return isBoundByLatency || (time.Since(c.slowAt) >= retryDelay)
}
