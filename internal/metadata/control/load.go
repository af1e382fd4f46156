package control

import (
	"math"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	loadWindow = 5 * time.Second
	// Leaders follow a load that lasted steadyWindowCount windows.
	steadyWindowCount = 2
	// minBalancedRate is the requests per second of the busiest leader below which a window counts as idle.
	minBalancedRate = 1000
	// idleTimeout of idle windows returns the leaders to equal counts.
	idleTimeout = 10 * time.Minute
)

// shardRates holds requests per second by shard ID.
type shardRates []uint32

// getRate returns 0 for the control group, and if r is empty.
func (r shardRates) getRate(groupID protocol.ShardID) int64 {
	if uint64(groupID) >= uint64(len(r)) {
		return 0
	}
	return int64(r[groupID])
}

func (r shardRates) sumRates() (sum int64) {
	for _, rate := range r {
		sum += int64(rate)
	}
	return sum
}

// loadObservation is immutable.
type loadObservation struct {
	// rates is nil unless the load is steady. A shard's rate is its minimum over the windows, which ignores bursts.
	rates shardRates
	// isIdle means that every window of the last idleTimeout was idle.
	isIdle bool
}

// loadTracker turns the request counts of heartbeats into rates.
type loadTracker struct {
	windowStart time.Time
	// samples holds the present window, by shard ID.
	samples map[protocol.GroupID]loadSample
	// windows holds the last consecutive windows that were not idle, oldest first.
	windows     []shardRates
	idleStart   time.Time
	observation loadObservation
}

type loadSample struct {
	requestCount uint64
	duration     time.Duration
	leaderNodeID protocol.NodeID
}

func newLoadTracker(now time.Time) loadTracker {
	return loadTracker{windowStart: now, idleStart: now, samples: map[protocol.GroupID]loadSample{}}
}

// addProgress takes two consecutive heartbeats of one node, which arrived interval apart.
func (t *loadTracker) addProgress(previous, current *protocol.HeartbeatRequest, interval time.Duration) {
	previousReports := map[protocol.GroupID]*protocol.GroupReport{}
	for _, report := range previous.Groups {
		previousReports[report.GroupId] = report
	}
	for _, report := range current.Groups {
		earlier := previousReports[report.GroupId]
		if earlier == nil || earlier.Term != report.Term || earlier.RequestCount > report.RequestCount {
			continue
		}
		sample := t.samples[report.GroupId]
		sample.requestCount += report.RequestCount - earlier.RequestCount
		sample.duration += interval
		sample.leaderNodeID = current.NodeId
		t.samples[report.GroupId] = sample
	}
}

// observeLoad closes the present window if it has ended.
func (t *loadTracker) observeLoad(shardCount uint32, now time.Time) loadObservation {
	if now.Sub(t.windowStart) < loadWindow-planInterval/2 {
		return t.observation
	}
	rates, isBusy := t.computeRates(shardCount)
	clear(t.samples)
	t.windowStart = now
	if !isBusy {
		t.windows = nil
		t.observation = loadObservation{isIdle: now.Sub(t.idleStart) >= idleTimeout}
		return t.observation
	}
	t.idleStart = now
	t.windows = append(t.windows, rates)
	t.windows = t.windows[max(len(t.windows)-steadyWindowCount, 0):]
	t.observation = summarizeWindows(t.windows)
	return t.observation
}

// computeRates repeats the previous rate of a shard that had no leader in the present window.
func (t *loadTracker) computeRates(shardCount uint32) (rates shardRates, isBusy bool) {
	rates = make(shardRates, shardCount)
	if len(t.windows) > 0 {
		copy(rates, t.windows[len(t.windows)-1])
	}
	nodeRates := map[protocol.NodeID]float64{}
	for shardID, sample := range t.samples {
		if (uint32(shardID) >= shardCount) || (sample.duration < planInterval) {
			continue
		}
		rate := float64(sample.requestCount) / sample.duration.Seconds()
		rates[shardID] = uint32(min(rate, math.MaxUint32))
		nodeRates[sample.leaderNodeID] += rate
		isBusy = isBusy || nodeRates[sample.leaderNodeID] >= minBalancedRate
	}
	return rates, isBusy
}

func summarizeWindows(windows []shardRates) loadObservation {
	if len(windows) < steadyWindowCount {
		return loadObservation{}
	}
	rates := computeMinRates(windows)
	for _, window := range windows {
		// The nodes' heartbeats cover different parts of a window in which the load starts or ends.
		if 4*rates.sumRates() < 3*window.sumRates() {
			return loadObservation{}
		}
	}
	return loadObservation{rates: rates}
}

func computeMinRates(windows []shardRates) shardRates {
	rates := slices.Clone(windows[0])
	for _, window := range windows[1:] {
		for shardID, rate := range window {
			rates[shardID] = min(rates[shardID], rate)
		}
	}
	return rates
}
