package storage

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newMetrics exports the slot's state. Gauges and counters are computed when they are scraped.
func (s *diskSlot) newMetrics() prometheus.Collector {
	registry := prometheus.NewRegistry()
	factory := promauto.With(registry)
	newOptions := func(name, help string) prometheus.Opts {
		labels := prometheus.Labels{"disk": s.config.Path}
		return prometheus.Opts{Name: "cpstore_storage_" + name, Help: help, ConstLabels: labels}
	}
	addGauge := func(name, help string, getValue func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts(newOptions(name, help)), getValue)
	}
	addCounter := func(name, help string, getValue func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts(newOptions(name, help)), func() float64 {
			return float64(getValue())
		})
	}
	s.latencies = newLatencyMetrics(func(name, help string) prometheus.Histogram {
		options := newOptions(name, help)
		return factory.NewHistogram(prometheus.HistogramOpts{
			Name: options.Name, Help: help, ConstLabels: options.ConstLabels,
			Buckets: prometheus.ExponentialBuckets(100e-6, 2, 16),
		})
	})
	addGauge("disk_offline", "1 if the disk is not open, or is hung.", func() float64 {
		_, err := s.getUsableDisk()
		if err == nil {
			return 0
		}
		return 1
	})
	for number := range protocol.DiskClass_name {
		class := protocol.DiskClass(number)
		options := newOptions("disk_class", "1 for the class of the disk, and 0 for the other classes.")
		options.ConstLabels["class"] = class.FormatName()
		factory.NewGaugeFunc(prometheus.GaugeOpts(options), func() float64 {
			if s.getClass() == class {
				return 1
			}
			return 0
		})
	}
	factory.NewCounterFunc(
		prometheus.CounterOpts(newOptions("background_seconds_total", "Time of a hard disk's background I/O.")),
		func() float64 { return s.hardDiskLimiter.GetChargedTime().Seconds() })
	addGauge("capacity_bytes", "Size of the disk's file system.",
		func() float64 { return float64(s.getStats().CapacityBytes) })
	addGauge("free_bytes", "Space that is left for fragments.",
		func() float64 { return float64(s.getStats().FreeBytes) })
	addGauge("stored_bytes", "Data of the stored fragments.",
		func() float64 { return float64(s.getStats().StoredBytes) })
	addGauge("fragments", "Stored fragments.", func() float64 { return float64(s.getStats().FragmentCount) })
	addGauge("unconfirmed_fragments", "Stored fragments that are not known to be committed.",
		func() float64 { return float64(s.backlog.Load().fragmentCount) })
	addGauge("oldest_unconfirmed_fragment_age_seconds",
		"Longest time, downtime excluded, for which a fragment has been unconfirmed or has awaited reclamation.",
		func() float64 { return s.backlog.Load().getOldestAge().Seconds() })
	addGauge("unreclaimed_bytes", "Data of deleted fragments whose space is still allocated.",
		func() float64 { return float64(s.getStats().UnreclaimedBytes) })
	addCounter("commits_total", "Group commits, each with one sync.", func() uint64 { return s.getStats().CommitCount })
	addCounter("written_bytes_total", "Bytes appended to segments, headers and padding included.",
		func() uint64 { return s.getStats().WrittenBytes })
	addCounter("reclaimed_bytes_total", "Data of deleted fragments that has been returned to the file system.",
		func() uint64 { return s.getStats().ReclaimedBytes })
	addCounter("scrubbed_bytes_total", "Data that the scrubber has read.", s.scrubbedBytes.Load)
	addCounter("corrupt_fragments_total", "Failed verifications by the scrubber.", s.corruptCount.Load)
	return registry
}
