package mirror

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
)

// RegisterMetrics exports the Status.
func (m *Mirror) RegisterMetrics(registry prometheus.Registerer) {
	describe := func(name, help string) prometheus.Opts {
		labels := prometheus.Labels{"bucket": m.options.Bucket, "prefix": m.options.Prefix}
		return prometheus.Opts{Name: name, Help: help, ConstLabels: labels}
	}
	addGauge := func(name, help string, getValue func(Status) float64) {
		options := prometheus.GaugeOpts(describe(name, help))
		registry.MustRegister(prometheus.NewGaugeFunc(options, func() float64 { return getValue(m.GetStatus()) }))
	}
	addCounter := func(name, help string, getValue func(Status) int64) {
		options := prometheus.CounterOpts(describe(name, help))
		readValue := func() float64 { return float64(getValue(m.GetStatus())) }
		registry.MustRegister(prometheus.NewCounterFunc(options, readValue))
	}
	addGauge("cpstore_mirror_lag_seconds", "Age of the oldest commit that the target may lack, except conflicts.",
		func(s Status) float64 {
			if s.Lag == UnknownLag {
				return math.Inf(1)
			}
			return s.Lag.Seconds()
		})
	addGauge("cpstore_mirror_conflicts", "Keys whose content at the target may not be replaced.",
		func(s Status) float64 { return float64(s.ConflictCount) })
	addGauge("cpstore_mirror_failures", "Other keys whose latest copy has failed.",
		func(s Status) float64 { return float64(s.FailureCount) })
	addGauge("cpstore_mirror_pending_deletes", "Obsolete copies whose delay has not passed.",
		func(s Status) float64 { return float64(s.PendingDeleteCount) })
	addCounter("cpstore_mirror_copied_objects_total", "Objects committed at the target.",
		func(s Status) int64 { return s.CopiedObjectCount })
	addCounter("cpstore_mirror_copied_bytes_total", "Size of the objects committed at the target.",
		func(s Status) int64 { return s.CopiedBytes })
	addCounter("cpstore_mirror_copied_runs_total", "Runs committed at the target.",
		func(s Status) int64 { return s.CopiedRunCount })
	addCounter("cpstore_mirror_later_at_target_total", "Comparisons that found a later version at the target.",
		func(s Status) int64 { return s.LaterAtTargetCount })
	addCounter("cpstore_mirror_deleted_objects_total", "Objects deleted at the target.",
		func(s Status) int64 { return s.DeletedObjectCount })
}
