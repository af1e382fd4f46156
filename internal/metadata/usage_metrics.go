package metadata

import (
	"math"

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
	server *Server
	gauges []usageGauge
}

func newUsageCollector(server *Server) *usageCollector {
	c := &usageCollector{server: server}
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
	isAdmitted := c.server.beginQuery()
	if !isAdmitted {
		return
	}
	defer c.server.workers.Done()
	for name, usage := range c.server.sumLedUsage() {
		for _, gauge := range c.gauges {
			value := float64(gauge.getValue(usage))
			metrics <- prometheus.MustNewConstMetric(gauge.description, prometheus.GaugeValue, value, name)
		}
	}
}

// sumLedUsage returns the usage by bucket name. It omits a shard that cannot be read.
func (s *Server) sumLedUsage() map[string]*protocol.BucketUsage {
	view := s.options.Router.View()
	sums := map[string]*protocol.BucketUsage{}
	for _, state := range s.shards {
		if !state.isLeader() {
			continue
		}
		read := state.beginRead()
		usages, err := read.machine.ReadUsage(s.host.DB(), 0, math.MaxUint32)
		if read.checkResult(err) != nil {
			continue
		}
		for bucketID, usage := range usages {
			bucket := view.Bucket(bucketID)
			if (bucket == nil) || bucket.IsDeleted {
				continue
			}
			usage.AddUsage(sums[bucket.Name])
			sums[bucket.Name] = usage
		}
	}
	return sums
}
