package routing

import "time"

// clockTolerance is the skew up to which a client uses its machine's clock. It exceeds watchTimeout.
const clockTolerance = 15 * time.Second

// clockSample is the cluster's time from the latest reply to GET_MAP or WATCH_MAP.
type clockSample struct {
	clusterTime time.Time
	// receivedAt is used for its monotonic reading only.
	receivedAt time.Time
}

// ReadTime returns Options.WallClock, or the cluster's time if the latest map reply showed that clock to be wrong.
func (r *Router) ReadTime() time.Time {
	sample := r.clockSample.Load()
	if sample == nil {
		return r.options.WallClock()
	}
	return sample.clusterTime.Add(time.Since(sample.receivedAt))
}

// recordClusterTime keeps no sample for a correct clock, because the monotonic clock stops during a suspension.
func (r *Router) recordClusterTime(clusterTime time.Time) {
	var sample *clockSample
	if r.options.WallClock().Sub(clusterTime).Abs() > clockTolerance {
		sample = &clockSample{clusterTime: clusterTime, receivedAt: time.Now()}
	}
	r.clockSample.Store(sample)
}
