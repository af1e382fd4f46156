// Package expiry applies the buckets' lifecycle rules. It is a client that runs in every metadata server.
//
// It stores nothing: each pass lists the rules' prefixes, and deletes on the condition that the listed version
// is unchanged; see package runfence. A pass may therefore stop at any point, and several servers may run one at once.
package expiry

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	pollInterval    = 2 * time.Second
	maxPassInterval = time.Hour
	// maxRetryInterval follows a pass that has failed.
	maxRetryInterval = time.Minute
	passesPerAge     = 4
	// requestsPerSecond bounds one server's deletes and lookups. A page of a listing counts as pageRequestCount.
	requestsPerSecond = 5000
	pageRequestCount  = 500
)

// Options holds the dependencies of Run.
type Options struct {
	// Client has the node credential.
	Client *objectio.Client
	Router *routing.Router
	// IsShardLeader divides the buckets among the servers. A wrong result only repeats or delays a pass.
	IsShardLeader func(protocol.ShardID) bool
	// ReadConfirmedTime is that of agent.Clock.
	ReadConfirmedTime func() (now time.Time, isConfirmed bool)
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

type service struct {
	Options
	limiter        *rate.Limiter
	removalCounter prometheus.Counter
	failureCounter prometheus.Counter
}

// scheduledPass is the time of a bucket's next pass, unless the bucket changes after epoch.
type scheduledPass struct {
	epoch     uint64
	startTime time.Time
}

func newService(options Options) *service {
	metrics := promauto.With(options.Registerer)
	return &service{
		Options: options,
		limiter: rate.NewLimiter(requestsPerSecond, pageRequestCount),
		removalCounter: metrics.NewCounter(prometheus.CounterOpts{
			Name: "cpstore_expiry_removals_total",
			Help: "Objects, versions, delete markers and uploads that lifecycle rules have removed.",
		}),
		failureCounter: metrics.NewCounter(prometheus.CounterOpts{
			Name: "cpstore_expiry_failed_passes_total",
			Help: "Passes over a bucket's lifecycle rules that ended with an error.",
		}),
	}
}

// Run applies the rules, one bucket at a time, until ctx ends.
func Run(ctx context.Context, options Options) {
	s := newService(options)
	var schedule map[protocol.BucketID]scheduledPass
	for async.Sleep(ctx, pollInterval) == nil {
		view := s.Router.View()
		if view != nil {
			schedule = s.runDuePasses(ctx, view.Buckets(), schedule)
		}
	}
}

// runDuePasses returns the next schedule.
func (s *service) runDuePasses(
	ctx context.Context, buckets []*protocol.Bucket, previous map[protocol.BucketID]scheduledPass,
) map[protocol.BucketID]scheduledPass {
	schedule := map[protocol.BucketID]scheduledPass{}
	shardCount := s.Router.View().Settings().ShardCount
	for _, bucket := range buckets {
		if bucket.Lifecycle == nil {
			continue
		}
		next := previous[bucket.Id]
		isDue := (next.epoch != bucket.Epoch) || !time.Now().Before(next.startTime)
		if isDue && s.IsShardLeader(protocol.ComputeShardID(bucket.Id, "", shardCount)) {
			interval := s.runPass(ctx, bucket)
			next = scheduledPass{bucket.Epoch, time.Now().Add(interval)}
		}
		schedule[bucket.Id] = next
	}
	return schedule
}

// runPass returns the interval until the bucket's next pass. It continues after a loss of
// leadership, so that leader balancing cannot keep a long pass from reaching its last keys.
func (s *service) runPass(ctx context.Context, bucket *protocol.Bucket) time.Duration {
	p := &pass{service: s, bucket: bucket}
	startTime := time.Now()
	err := p.applyRules(ctx)
	logger := s.Logger.With("bucket", bucket.Name, "duration", time.Since(startTime),
		"removed_count", p.removalCount.Load(), "kept_for_manifest_count", p.keptCount.Load())
	key := p.keptManifestKey.Load()
	if key != nil {
		logger = logger.With("example_manifest", *key)
	}
	interval := computePassInterval(bucket.Lifecycle)
	switch {
	case (err != nil) && !errors.Is(err, errBucketChanged) && (ctx.Err() == nil):
		s.failureCounter.Inc()
		logger.Warn("a pass over lifecycle rules failed and will be repeated", "error", err)
		return min(interval, maxRetryInterval)
	case p.removalCount.Load()+p.keptCount.Load() > 0:
		logger.Info("applied lifecycle rules")
	}
	return interval
}

func computePassInterval(lifecycle *protocol.LifecycleConfiguration) time.Duration {
	interval := maxPassInterval
	for _, rule := range lifecycle.Rules {
		for _, ageMs := range []uint64{rule.ObjectAgeMs, rule.NoncurrentAgeMs, rule.UploadAgeMs} {
			if (ageMs > 0) && !rule.IsDisabled {
				interval = min(interval, time.Duration(ageMs)*time.Millisecond/passesPerAge)
			}
		}
	}
	return interval
}
