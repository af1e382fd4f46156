package storage

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// latencyMetrics holds the histograms of one disk. It implements segment.WriteObserver.
type latencyMetrics struct {
	writeQueueSeconds, writeSeconds, syncSeconds prometheus.Histogram
	readQueueSeconds, readSeconds                prometheus.Histogram
}

func newLatencyMetrics(newHistogram func(name, help string) prometheus.Histogram) *latencyMetrics {
	return &latencyMetrics{
		writeQueueSeconds: newHistogram("write_queue_seconds", "Wait of a fragment for its group commit to start."),
		writeSeconds:      newHistogram("write_seconds", "Duration of a group commit's write, without its sync."),
		syncSeconds:       newHistogram("sync_seconds", "Duration of a group commit's sync."),
		readQueueSeconds:  newHistogram("read_queue_seconds", "Wait of a large or uncached read for the disk."),
		readSeconds:       newHistogram("read_seconds", "Duration of a large or uncached read."),
	}
}

func (m *latencyMetrics) ObserveQueueTime(duration time.Duration) {
	m.writeQueueSeconds.Observe(duration.Seconds())
}

func (m *latencyMetrics) ObserveCommit(writeDuration, syncDuration time.Duration) {
	m.writeSeconds.Observe(writeDuration.Seconds())
	m.syncSeconds.Observe(syncDuration.Seconds())
}

// observeRead records a read that ends now.
func (m *latencyMetrics) observeRead(enqueueTime, startTime time.Time) {
	m.readQueueSeconds.Observe(startTime.Sub(enqueueTime).Seconds())
	m.readSeconds.Observe(time.Since(startTime).Seconds())
}
