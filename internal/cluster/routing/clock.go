package routing

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// clockTolerance is the skew up to which a client uses its machine's clock. It exceeds watchTimeout.
	clockTolerance = 15 * time.Second
	// clockRefreshTimeout includes a reply to WATCH_MAP, which arrives even while the control group is down.
	clockRefreshTimeout = watchWait + time.Second
)

// clockSample is the cluster's time from the latest reply to GET_MAP or WATCH_MAP.
type clockSample struct {
	clusterTime time.Time
	// receivedAt is used for its monotonic reading only.
	receivedAt time.Time
	// skew is how far Options.WallClock was then ahead of clusterTime.
	skew time.Duration
	// refresh requests the next sample, on its first call.
	refresh func() (*clustermap.View, error)
}

func (s *clockSample) readTime() time.Time { return s.clusterTime.Add(time.Since(s.receivedAt)) }

// ReadTime returns Options.WallClock, or the cluster's time if the latest map reply showed that clock to be wrong.
//
// If the wall clock has jumped against the monotonic clock since that reply, either may be wrong: the monotonic clock
// stops during a suspension. ReadTime then waits for another reply, once and for clockRefreshTimeout at most.
func (r *Router) ReadTime() time.Time {
	now := r.options.WallClock()
	sample := r.clockSample.Load()
	if sample == nil {
		return now
	}
	jump := now.Sub(sample.readTime()) - sample.skew
	if jump.Abs() > clockTolerance {
		_, _ = sample.refresh() // Without a reply, the earlier sample stays.
		now = r.options.WallClock()
		sample = r.clockSample.Load()
	}
	if sample.skew.Abs() > clockTolerance {
		return sample.readTime()
	}
	return now
}

// StartStopwatch returns a function that gives the higher of the times that have since passed on the monotonic clock
// and on Options.WallClock. The former stops while the machine is suspended, and the latter can step back.
func (r *Router) StartStopwatch() (readElapsed func() time.Duration) {
	startTime := time.Now()
	wallStartTime := r.options.WallClock().Round(0)
	return func() time.Duration { return max(time.Since(startTime), r.options.WallClock().Sub(wallStartTime)) }
}

func (r *Router) refreshClockSample() (*clustermap.View, error) {
	ctx, cancel := context.WithTimeout(r.ctx, clockRefreshTimeout)
	defer cancel()
	return r.Refresh(ctx)
}

// recordClusterTime takes the reply to a request that was sent at sentAt or later. It must precede Install, which
// lets waiting calls issue IDs. It ignores a reply that a pause of this process has delayed.
func (r *Router) recordClusterTime(reply *protocol.ClusterMap, sentAt time.Time) {
	if (reply.ClusterUnixMs == 0) || (time.Since(sentAt) > watchTimeout) {
		return
	}
	clusterTime := time.UnixMilli(reply.ClusterUnixMs)
	skew := r.options.WallClock().Sub(clusterTime)
	r.clockSample.Store(&clockSample{
		clusterTime: clusterTime, receivedAt: time.Now(), skew: skew, refresh: async.OnceValues(r.refreshClockSample),
	})
}
