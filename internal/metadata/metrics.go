package metadata

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
)

// newLatencyHistogram returns a histogram with the buckets of protocol.Activity, from 1 µs to 33 s.
func newLatencyHistogram(factory promauto.Factory, name, help string) prometheus.Histogram {
	buckets := prometheus.ExponentialBuckets(time.Microsecond.Seconds(), 2, 26)
	return factory.NewHistogram(prometheus.HistogramOpts{Name: name, Help: help, Buckets: buckets})
}

// listLatencyCounts returns the count of each bucket, of which the last is unbounded, and their sum.
func listLatencyCounts(histogram prometheus.Histogram) (counts []uint64, total uint64) {
	var metric dto.Metric
	_ = histogram.Write(&metric) // A histogram returns no error.
	var cumulativeCount uint64
	for _, bucket := range metric.GetHistogram().GetBucket() {
		counts = append(counts, bucket.GetCumulativeCount()-cumulativeCount)
		cumulativeCount = bucket.GetCumulativeCount()
	}
	total = metric.GetHistogram().GetSampleCount()
	return append(counts, total-cumulativeCount), total
}

type metrics struct {
	watchScannedRows prometheus.Counter
	commitLatency    prometheus.Histogram
	lookupLatency    prometheus.Histogram
	deletedFragments prometheus.Counter
	deleteFailures   prometheus.Counter
}

// registerMetrics requires s.shards.
func (s *Server) registerMetrics() {
	const prefix = "cpstore_metadata_"
	registerer := s.options.Registerer
	factory := promauto.With(registerer)
	s.metrics = metrics{
		commitLatency: newLatencyHistogram(factory, prefix+"commit_seconds",
			"Service time of puts and deletes that reached an outcome."),
		lookupLatency: newLatencyHistogram(factory, prefix+"lookup_seconds",
			"Service time of lookups, waits excluded."),
		deletedFragments: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "deleted_fragments_total", Help: "Fragment deletes that disks acknowledged.",
		}),
		deleteFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: prefix + "delete_failures_total", Help: "Batches of fragment deletes that failed.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "degraded", Help: "1 while this server avoids leading, as for delayed links or steal time.",
	}, func() float64 {
		if s.links.isSelfDegraded.Load() {
			return 1
		}
		return 0
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "waiters", Help: "Lookups that wait for a key."},
		func() float64 { return float64(s.shardStates.waiterCount.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "watchers", Help: "Open requests of watchers."},
		func() float64 { return float64(s.changeLogs.countSubscriptions()) })
	s.metrics.watchScannedRows = factory.NewCounter(prometheus.CounterOpts{
		Name: prefix + "watch_scanned_rows_total", Help: "Rows read for watchers that the change log did not cover.",
	})
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: prefix + "listing_skipped_rows_total", Help: "Deleted rows that listings stepped over, in long runs.",
	}, func() float64 { return float64(s.tombstones.GetSkippedRowCount()) })
	s.scans.registerMetrics(factory, prefix)
	if registerer != nil {
		registerer.MustRegister(newUsageCollector(s.usage, s.runQuery))
	}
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
	addShardGauge("object_bytes", "Size of the objects in the led shards.", func(stats *shard.Stats) uint64 {
		return stats.ObjectBytes
	})
	addShardGauge(
		"queued_deletes", "Dead fragments in the led shards whose deletion is not acknowledged.", countQueuedDeletes,
	)
}

func (q scanQueues) registerMetrics(factory promauto.Factory, prefix string) {
	for name, class := range map[string]*admission.JobClass{
		"batch": q.batches, "listing": q.listings, "verdict": q.verdicts, "watch": q.watchScans,
	} {
		labels := prometheus.Labels{"class": name}
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: prefix + "scan_requests_total", Help: "Requests that reached the scan queues.", ConstLabels: labels,
		}, func() float64 { return float64(class.GetStats().JobCount) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: prefix + "queued_scan_requests", Help: "Requests that wait for their start.", ConstLabels: labels,
		}, func() float64 { return float64(class.GetStats().QueuedCount) })
	}
}

func countQueuedDeletes(stats *shard.Stats) (count uint64) {
	for _, queue := range stats.DeleteQueues {
		count += queue.FragmentCount
	}
	return count
}
