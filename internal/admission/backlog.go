package admission

import "time"

const (
	// Demand has grown if it is growthPercent of its previous level, at least growthInterval later.
	growthPercent  = 105
	growthInterval = 250 * time.Millisecond
	// Shedding starts once demand has grown sheddingGrowthCount times, exceeds minSheddingDemand,
	// and an operation has waited for sheddingStartDelay.
	minSheddingDemand   = 16
	sheddingGrowthCount = 6
	sheddingStartDelay  = 500 * time.Millisecond
	// While shedding, an operation is refused after it has waited for maxSheddingWait.
	maxSheddingWait = 50 * time.Millisecond
	// Shedding ends after sheddingRetention without a refusal.
	sheddingRetention = time.Second
)

// backlog tells an open-loop caller, whose queue grows without bound, from a closed loop or a burst,
// whose demand is constant or falls. Demand is the number of waiting operations plus that of running steps.
type backlog struct {
	growthCount int
	// demand and growthTime are those of the latest growth.
	demand          int
	growthTime      time.Time
	sheddingEndTime time.Time
}

// recordState takes the state of the queues, and reports whether to refuse the operations above maxSheddingWait.
func (b *backlog) recordState(now time.Time, demand int, maxWait time.Duration) (mustShed bool) {
	if maxWait < maxSheddingWait {
		b.growthCount = 0
		b.demand = 0
		return false
	}
	if (100*demand >= growthPercent*b.demand) && (now.Sub(b.growthTime) >= growthInterval) {
		b.growthCount++
		b.demand = demand
		b.growthTime = now
	}
	isUnbounded := (b.growthCount >= sheddingGrowthCount) && (maxWait >= sheddingStartDelay) &&
		(demand > minSheddingDemand)
	if !isUnbounded && now.After(b.sheddingEndTime) {
		return false
	}
	b.sheddingEndTime = now.Add(sheddingRetention)
	return true
}
