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
	// recent is in order of time, and covers the latest targetDuration.
	recent      []delivery
	totalWeight int64
}

type delivery struct {
	endTime time.Time
	// earlierWeight is that of all deliveries before this one.
	earlierWeight int64
}

// RecordDelivery follows a transfer of weight that took duration. It returns the growth that lets a window of limit
// hold the deliveries of targetDuration, but at least weight, and at most maxGrowthFactor times that.
func (m *DeliveryMeter) RecordDelivery(weight, limit int64, duration, targetDuration time.Duration) (growth int64) {
	now := time.Now()
	m.recent = append(m.selectDeliveriesAfter(now.Add(-targetDuration)), delivery{now, m.totalWeight})
	m.totalWeight += weight
	duration = max(duration, time.Microsecond)
	deliveredWeight := m.totalWeight - m.selectDeliveriesAfter(now.Add(-duration))[0].earlierWeight
	targetLimit := float64(deliveredWeight) * float64(targetDuration) / float64(duration)
	return min(max(int64(targetLimit)-limit, weight), maxGrowthFactor*weight)
}

func (m *DeliveryMeter) selectDeliveriesAfter(startTime time.Time) []delivery {
	compareEndTime := func(d delivery, target time.Time) int { return d.endTime.Compare(target) }
	index, _ := slices.BinarySearchFunc(m.recent, startTime.Add(time.Nanosecond), compareEndTime)
	return m.recent[index:]
}
