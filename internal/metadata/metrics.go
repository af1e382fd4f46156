package metadata

import (
	"math/bits"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
)

// latencyBucketCount reaches 2^26 microseconds, about a minute.
const latencyBucketCount = 27

// latencyHistogram has the buckets of protocol.Activity, and serves both heartbeats and Prometheus.
type latencyHistogram struct {
	description    *prometheus.Desc
	counts         [latencyBucketCount]atomic.Uint64
	sumNanoseconds atomic.Int64
}

func newLatencyHistogram(registerer prometheus.Registerer, name, help string) *latencyHistogram {
	histogram := &latencyHistogram{description: prometheus.NewDesc(name, help, nil, nil)}
	if registerer != nil {
		registerer.MustRegister(histogram)
	}
	return histogram
}

func (h *latencyHistogram) observe(latency time.Duration) {
	h.counts[min(bits.Len64(uint64(latency.Microseconds())), latencyBucketCount-1)].Add(1)
	h.sumNanoseconds.Add(int64(latency))
}

func (h *latencyHistogram) listCounts() (counts []uint64, total uint64) {
	for index := range h.counts {
		counts = append(counts, h.counts[index].Load())
		total += counts[index]
	}
	return counts, total
}

// Describe implements prometheus.Collector.
func (h *latencyHistogram) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- h.description
}

// Collect implements prometheus.Collector.
func (h *latencyHistogram) Collect(metrics chan<- prometheus.Metric) {
	counts, total := h.listCounts()
	buckets, cumulativeCount := map[float64]uint64{}, uint64(0)
	for index, count := range counts[:len(counts)-1] {
		cumulativeCount += count
		buckets[(time.Microsecond << index).Seconds()] = cumulativeCount
	}
	metrics <- prometheus.MustNewConstHistogram(h.description, total, time.Duration(h.sumNanoseconds.Load()).Seconds(), buckets)
}

type metrics struct {
	watchScannedRows prometheus.Counter
	commitLatency    *latencyHistogram
	lookupLatency    *latencyHistogram
	deletedFragments prometheus.Counter
	deleteFailures   prometheus.Counter
}

// registerMetrics requires s.shards.
func (s *Server) registerMetrics() {
	const prefix = "cpstore_metadata_"
	registerer := s.options.Registerer
	factory := promauto.With(registerer)
	s.metrics = metrics{
		commitLatency:    newLatencyHistogram(registerer, prefix+"commit_seconds", "Service time of puts and deletes that reached an outcome."),
		lookupLatency:    newLatencyHistogram(registerer, prefix+"lookup_seconds", "Service time of lookups, waits excluded."),
		deletedFragments: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "deleted_fragments_total", Help: "Fragment deletes that disks acknowledged."}),
		deleteFailures:   factory.NewCounter(prometheus.CounterOpts{Name: prefix + "delete_failures_total", Help: "Batches of fragment deletes that failed."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "waiters", Help: "Lookups that wait for a key."},
		func() float64 { return float64(s.waiterCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "watchers", Help: "Open requests of watchers."},
		func() float64 { return float64(s.changeLog.CountSubscriptions()) })
	s.metrics.watchScannedRows = factory.NewCounter(prometheus.CounterOpts{
		Name: prefix + "watch_scanned_rows_total", Help: "Rows read for watchers that the change log did not cover.",
	})
	addShardGauge := func(name, help string, getValue func(*shard.Stats) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() (sum float64) {
			for _, state := range s.shards {
				if state.isLeader() {
					sum += float64(getValue(state.machine.Load().GetStats()))
				}
			}
			return sum
		})
	}
	addShardGauge("led_shards", "Shards that this server leads.", func(*shard.Stats) uint64 { return 1 })
	addShardGauge("objects", "Objects in the led shards.", func(stats *shard.Stats) uint64 { return stats.ObjectCount })
	addShardGauge("object_bytes", "Size of the objects in the led shards.", func(stats *shard.Stats) uint64 { return stats.ObjectBytes })
	addShardGauge("queued_deletes", "Dead fragments in the led shards whose deletion is not acknowledged.", countQueuedDeletes)
}

func countQueuedDeletes(stats *shard.Stats) (count uint64) {
	for _, queue := range stats.DeleteQueues {
		count += queue.FragmentCount
	}
	return count
}
