package routing

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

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

// recordClusterTime takes the reply to a request that was sent at sentAt or later. It must precede Install, which
// lets waiting calls issue IDs. It ignores a reply that a pause of this process has delayed.
// It keeps no sample for a correct clock, because the monotonic clock stops during a suspension.
func (r *Router) recordClusterTime(reply *protocol.ClusterMap, sentAt time.Time) {
	if (reply.ClusterUnixMs == 0) || (time.Since(sentAt) > watchTimeout) {
		return
	}
	clusterTime := time.UnixMilli(reply.ClusterUnixMs)
	var sample *clockSample
	if r.options.WallClock().Sub(clusterTime).Abs() > clockTolerance {
		sample = &clockSample{clusterTime: clusterTime, receivedAt: time.Now()}
	}
	r.clockSample.Store(sample)
}
