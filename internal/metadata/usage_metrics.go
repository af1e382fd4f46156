package metadata

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// usageGauge is one counter of protocol.BucketUsage as a metric.
type usageGauge struct {
	description *prometheus.Desc
	getValue    func(*protocol.BucketUsage) uint64
}

// usageCollector reports each bucket's usage in the shards that the server leads.
type usageCollector struct {
	usage *usageReader
	// runQuery calls its argument while the database stays open, unless the server is stopping.
	runQuery func(func())
	gauges   []usageGauge
}

func newUsageCollector(usage *usageReader, runQuery func(func())) *usageCollector {
	c := &usageCollector{usage: usage, runQuery: runQuery}
	addGauge := func(name, help string, getValue func(*protocol.BucketUsage) uint64) {
		description := prometheus.NewDesc("cpstore_metadata_bucket_"+name, help, []string{"bucket"}, nil)
		c.gauges = append(c.gauges, usageGauge{description: description, getValue: getValue})
	}
	addGauge("objects", "A bucket's current versions in the led shards.", (*protocol.BucketUsage).GetObjectCount)
	addGauge("object_bytes", "Size of a bucket's current versions in the led shards.",
		(*protocol.BucketUsage).GetObjectBytes)
	addGauge("retained_objects", "A bucket's retained versions in the led shards.",
		(*protocol.BucketUsage).GetRetainedCount)
	addGauge("retained_bytes", "Size of a bucket's retained versions in the led shards.",
		(*protocol.BucketUsage).GetRetainedBytes)
	return c
}

// Describe implements prometheus.Collector.
func (c *usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, gauge := range c.gauges {
		descriptions <- gauge.description
	}
}

// Collect implements prometheus.Collector.
func (c *usageCollector) Collect(metrics chan<- prometheus.Metric) {
	var usages map[string]*protocol.BucketUsage
	c.runQuery(func() { usages = c.usage.sumLedUsage() })
	for name, usage := range usages {
		for _, gauge := range c.gauges {
			value := float64(gauge.getValue(usage))
			metrics <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, value, name)
		}
	}
}
