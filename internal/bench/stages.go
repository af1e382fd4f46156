package bench

import (
	"context"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/client"
)

const (
	// sampledFraction keeps the cost of tracing small operations small; see journal/tracing.md.
	sampledFraction = 0.2
	// Operations are grouped by the stageBucketBits most significant bits of their latency.
	stageBucketBits = 4
	// stageShardCount keeps workers from contending for one mutex.
	stageShardCount      = 16
	maxListedServerCount = 3
	// generatorStage is the latency outside the client: an open loop's send delay, and the checks of the content.
	generatorStage = "generator"
)

// stageSum adds up one stage of many operations. The fields of the sums are exported for encoding/gob.
type stageSum struct {
	Name                                    string
	Total, Connect, Queue, Service, Transit time.Duration
}

// stageBucket adds up operations of one kind and a similar latency.
type stageBucket struct {
	// OperationCount is fractional if only a part of another bucket was added.
	OperationCount float64
	Stages         []stageSum
	// TimeByServer holds only the longest stage of each operation.
	TimeByServer map[string]time.Duration
}

func newStageBucket() *stageBucket { return &stageBucket{TimeByServer: map[string]time.Duration{}} }

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func (b *stageBucket) addStage(added stageSum, weight float64) {
	index := slices.IndexFunc(b.Stages, func(sum stageSum) bool { return sum.Name == added.Name })
	if index < 0 {
		index = len(b.Stages)
		b.Stages = append(b.Stages, stageSum{Name: added.Name})
	}
	sum := &b.Stages[index]
	sum.Total += scaleDuration(added.Total, weight)
	sum.Connect += scaleDuration(added.Connect, weight)
	sum.Queue += scaleDuration(added.Queue, weight)
	sum.Service += scaleDuration(added.Service, weight)
	sum.Transit += scaleDuration(added.Transit, weight)
}

func (b *stageBucket) addBucket(added *stageBucket, weight float64) {
	b.OperationCount += added.OperationCount * weight
	for _, stage := range added.Stages {
		b.addStage(stage, weight)
	}
	for server, duration := range added.TimeByServer {
		b.TimeByServer[server] += scaleDuration(duration, weight)
	}
}

func (b *stageBucket) addTrace(latency time.Duration, trace *client.Trace) {
	b.OperationCount++
	b.addStage(stageSum{Name: generatorStage, Total: latency - trace.Duration}, 1)
	var longest client.TraceStage
	for _, stage := range trace.Stages {
		request := stage.SlowestRequest
		b.addStage(stageSum{
			Name: stage.Name, Total: stage.Duration, Connect: request.ConnectTime,
			Queue: request.QueueTime, Service: request.ServiceTime, Transit: request.GetTransitTime(),
		}, 1)
		if stage.Duration > longest.Duration {
			longest = stage
		}
	}
	if longest.Server != "" {
		b.TimeByServer[longest.Server] += longest.Duration
	}
}

// stageHistogram holds the buckets of each kind of operation by their lowest latency.
type stageHistogram [kindCount]map[time.Duration]*stageBucket

func (h *stageHistogram) getBucket(kind operationKind, latency time.Duration) *stageBucket {
	shift := max(bits.Len64(uint64(latency))-stageBucketBits, 0)
	lowerBound := (latency >> shift) << shift
	if h[kind] == nil {
		h[kind] = map[time.Duration]*stageBucket{}
	}
	bucket := h[kind][lowerBound]
	if bucket == nil {
		bucket = newStageBucket()
		h[kind][lowerBound] = bucket
	}
	return bucket
}

func (h *stageHistogram) merge(other *stageHistogram) {
	for kind := range kindCount {
		for latency, bucket := range other[kind] {
			h.getBucket(kind, latency).addBucket(bucket, 1)
		}
	}
}

// sumQuantiles adds up the operations whose latencies lie between two quantiles.
func (h *stageHistogram) sumQuantiles(kind operationKind, lowQuantile, highQuantile float64) *stageBucket {
	var totalCount, rank float64
	for _, bucket := range h[kind] {
		totalCount += bucket.OperationCount
	}
	sum := newStageBucket()
	for _, latency := range slices.Sorted(maps.Keys(h[kind])) {
		bucket := h[kind][latency]
		overlap := min(rank+bucket.OperationCount, highQuantile*totalCount) - max(rank, lowQuantile*totalCount)
		if overlap > 0 {
			sum.addBucket(bucket, overlap/bucket.OperationCount)
		}
		rank += bucket.OperationCount
	}
	return sum
}

// stageCollector receives the traces of a generator's measured operations.
type stageCollector struct {
	// windowStart is the end of the current phase's warmup, in Unix nanoseconds.
	windowStart atomic.Int64
	shards      [stageShardCount]struct {
		mutex     sync.Mutex
		histogram stageHistogram
	}
}

// addSample consumes trace, which is empty unless the operation was sampled.
func (c *stageCollector) addSample(ended sample, trace *client.Trace) {
	if (len(trace.Stages) > 0) && ended.kind.isCounted() && (ended.end >= c.windowStart.Load()) {
		latency := time.Duration(ended.end - ended.start)
		shard := &c.shards[rand.N(stageShardCount)]
		shard.mutex.Lock()
		shard.histogram.getBucket(ended.kind, latency).addTrace(latency, trace)
		shard.mutex.Unlock()
	}
	*trace = client.Trace{}
}

// mergeShards requires that the workers have ended.
func (c *stageCollector) mergeShards() (merged stageHistogram) {
	for index := range c.shards {
		merged.merge(&c.shards[index].histogram)
	}
	return merged
}

// latestTraceKey is the context key of the *client.Trace that storeLatestTrace overwrites.
type latestTraceKey struct{}

func (o *Options) getTraceOptions() []client.Option {
	fraction := sampledFraction
	if o.Workload == "large" {
		fraction = 1
	}
	return []client.Option{client.WithTraceHook(storeLatestTrace), client.WithTraceSampling(fraction)}
}

func storeLatestTrace(ctx context.Context, trace client.Trace) {
	latest, isPresent := ctx.Value(latestTraceKey{}).(*client.Trace)
	if isPresent {
		*latest = trace
	}
}
