package admission

import (
	"slices"
	"time"
)

// maxGrowthFactor bounds the effect of a sample that overestimates the link, as the burst of a traffic shaper does.
const maxGrowthFactor = 8

// DeliveryMeter tells a window of transfers how far it may grow, from the rate at which they complete. The duration of
// one transfer does not show that rate: it includes the latency of the servers, which a larger window would hide.
// The zero value is ready for use. It is not safe for concurrent use.
type DeliveryMeter struct {
	// recent is in order of endTime, and covers the latest targetDuration.
	recent []delivery
}

type delivery struct {
	startTime, endTime time.Time
	weight             int64
}

// RecordDelivery follows a transfer of weight that took duration. It returns the growth that lets a window of limit
// hold the deliveries of targetDuration, but at least weight, and at most maxGrowthFactor times that.
func (m *DeliveryMeter) RecordDelivery(weight, limit int64, duration, targetDuration time.Duration) (growth int64) {
	now := time.Now()
	for (len(m.recent) > 0) && (now.Sub(m.recent[0].endTime) > targetDuration) {
		m.recent = m.recent[1:]
	}
	startTime := now.Add(-max(duration, time.Microsecond))
	m.recent = append(m.recent, delivery{startTime: startTime, endTime: now, weight: weight})
	// The transfers that have ended during this one may have used the link since their own start.
	var deliveredWeight int64
	var interval time.Duration
	for _, overlapping := range slices.Backward(m.recent) {
		if !overlapping.endTime.After(startTime) {
			break
		}
		deliveredWeight += overlapping.weight
		interval = max(interval, now.Sub(overlapping.startTime))
	}
	targetLimit := float64(deliveredWeight) * float64(targetDuration) / float64(interval)
	return min(max(int64(targetLimit)-limit, weight), maxGrowthFactor*weight)
}
