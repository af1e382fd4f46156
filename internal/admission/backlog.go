package admission

import "time"

const (
	// Demand has grown if it is growthPercent of its previous level, at least growthInterval later.
	growthPercent  = 105
	growthInterval = 250 * time.Millisecond
	// A caller counts as an open loop once its demand is openLoopGrowthPercent of that at the start of a backlog, plus
	// openLoopMargin, and until its demand has been constant for closedLoopDelay.
	openLoopGrowthPercent = 125
	openLoopMargin        = 8
	closedLoopDelay       = 2 * time.Second
	// A Throttle may have caused the backlog of a new open loop, so that has openLoopSettlingDelay to drain it.
	openLoopSettlingDelay = 1250 * time.Millisecond
	// Shedding starts once demand has grown sheddingGrowthCount times, exceeds minSheddingDemand,
	// and an operation has waited for sheddingStartDelay.
	minSheddingDemand   = 16
	sheddingGrowthCount = 6
	sheddingStartDelay  = 500 * time.Millisecond
	// While shedding, an operation is refused after it has waited for maxSheddingWait.
	maxSheddingWait = 50 * time.Millisecond
	// Shedding ends after sheddingRetention without a refusal.
	sheddingRetention = time.Second
	// For the first probeDuration of each probeInterval of shedding, a caller measures the unthrottled capacity.
	probeDuration = 2 * rateTimeConstant
	probeInterval = 10 * time.Minute
)

// backlog tells an open-loop caller, whose queue grows without bound, from a closed loop or a burst,
// whose demand is constant or falls. Demand is the number of waiting operations plus that of running steps.
type backlog struct {
	growthCount int
	// startDemand is that of the first growth. demand and growthTime are those of the latest.
	startDemand, demand int
	growthTime          time.Time
	// isOpenLoop outlasts the backlog, because it describes the program.
	isOpenLoop   bool
	openLoopTime time.Time

	episode                            episode
	sheddingStartTime, sheddingEndTime time.Time
}

// recordState takes the state of the queues, and reports whether to refuse the operations above maxSheddingWait.
func (b *backlog) recordState(now time.Time, demand int, maxWait time.Duration, r *rates) (mustShed bool) {
	if maxWait < maxSheddingWait {
		b.growthCount = 0
		b.demand = 0
		return false
	}
	b.episode.recordBacklog(now, demand, r.provenRate)
	b.recordDemand(now, demand)
	isUnbounded := (b.growthCount >= sheddingGrowthCount) && (maxWait >= sheddingStartDelay) &&
		(demand > minSheddingDemand) && (now.Sub(b.openLoopTime) >= openLoopSettlingDelay)
	if now.After(b.sheddingEndTime) {
		if !isUnbounded || (b.episode.isStall(r) && !b.hasShedRecently(now)) {
			return false
		}
	}
	if !b.hasShedRecently(now) {
		b.sheddingStartTime = now
	}
	b.sheddingEndTime = now.Add(sheddingRetention)
	return true
}

func (b *backlog) recordDemand(now time.Time, demand int) {
	if b.growthCount == 0 {
		b.startDemand = demand
	}
	if (100*demand >= growthPercent*b.demand) && (now.Sub(b.growthTime) >= growthInterval) {
		b.growthCount++
		b.demand = demand
		b.growthTime = now
	}
	hasGrown := (b.demand >= b.startDemand*openLoopGrowthPercent/100+openLoopMargin) ||
		(b.growthCount >= sheddingGrowthCount)
	if hasGrown && !b.isOpenLoop && b.growthTime.Equal(now) {
		b.isOpenLoop = true
		b.openLoopTime = now
	}
	isConstant := (demand >= b.demand) && (now.Sub(b.growthTime) >= closedLoopDelay)
	if isConstant && now.After(b.sheddingEndTime) {
		b.isOpenLoop = false
	}
}

// hasMeasuredCapacity reports whether the caller has been shedding for longer than its probe.
func (b *backlog) hasMeasuredCapacity(now time.Time) bool {
	return b.hasShedRecently(now) && (now.Sub(b.sheddingStartTime)%probeInterval >= probeDuration)
}

func (b *backlog) hasShedRecently(now time.Time) bool {
	return now.Sub(b.sheddingEndTime) < maxStallDuration
}

func (b *backlog) getLoadClass() LoadClass {
	if b.isOpenLoop {
		return OpenLoop
	}
	return ClosedLoop
}
