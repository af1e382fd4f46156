package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

// unbounded is the end time of a write whose outcome is unknown.
const unbounded = math.MaxInt64

// zone summarizes every operation on one written value. Each value is written
// once, so the zones of a key decide whether its history is linearizable (Gibbons
// and Korach, 1997), and the zones of several generators merge without loss.
// Times are Unix nanoseconds, widened by the clock uncertainty.
type zone struct {
	KeyHash, Seed uint64
	// EarliestEnd and LatestStart span the write and the reads of the value.
	EarliestEnd, LatestStart int64
	// WriteStart is 0 if no write that may have committed stored the value.
	WriteStart int64
	// SwapCount counts the conditional writes that succeeded against the value.
	SwapCount int32
}

func newReadZone(content payload.Value, start, end int64) zone {
	return zone{KeyHash: content.KeyHash, Seed: content.Seed, EarliestEnd: end, LatestStart: start}
}

func newWriteZone(content payload.Value, start, end int64) zone {
	return zone{KeyHash: content.KeyHash, Seed: content.Seed, EarliestEnd: end, LatestStart: start, WriteStart: start}
}

func newSwapZone(replaced payload.Value) zone {
	return zone{KeyHash: replaced.KeyHash, Seed: replaced.Seed, EarliestEnd: unbounded, SwapCount: 1}
}

// mergeZones sorts zones in place and combines those of one value.
func mergeZones(zones []zone) []zone {
	slices.SortFunc(zones, func(a, b zone) int {
		if a.KeyHash != b.KeyHash {
			return cmp.Compare(a.KeyHash, b.KeyHash)
		}
		return cmp.Compare(a.Seed, b.Seed)
	})
	merged := zones[:0]
	for _, next := range zones {
		count := len(merged)
		if count == 0 || merged[count-1].KeyHash != next.KeyHash || merged[count-1].Seed != next.Seed {
			merged = append(merged, next)
			continue
		}
		last := &merged[len(merged)-1]
		last.EarliestEnd = min(last.EarliestEnd, next.EarliestEnd)
		last.LatestStart = max(last.LatestStart, next.LatestStart)
		last.WriteStart = max(last.WriteStart, next.WriteStart)
		last.SwapCount += next.SwapCount
	}
	return merged
}

// checkHistory calls report for each violation. zones must hold every operation on its keys.
func checkHistory(zones []zone, report func(error)) {
	zones = mergeZones(zones)
	for len(zones) > 0 {
		count := 1
		for count < len(zones) && zones[count].KeyHash == zones[0].KeyHash {
			count++
		}
		checkKey(zones[:count], report)
		zones = zones[count:]
	}
}

func checkKey(zones []zone, report func(error)) {
	// A forward zone is an interval throughout which its value must have been current.
	var forward, backward []zone
	for _, current := range zones {
		switch {
		case current.WriteStart == 0 || current.EarliestEnd < current.WriteStart:
			report(fmt.Errorf("a read returned a value that had not been committed: %+v", current))
		case current.SwapCount > 1:
			report(fmt.Errorf("several conditional writes replaced one version: %+v", current))
		case current.EarliestEnd < current.LatestStart:
			forward = append(forward, current)
		default:
			backward = append(backward, current)
		}
	}
	slices.SortFunc(forward, func(a, b zone) int { return cmp.Compare(a.EarliestEnd, b.EarliestEnd) })
	reportStaleRead := func(stale, newer zone) {
		report(fmt.Errorf("a read returned the value %+v after it was replaced by %+v", stale, newer))
	}
	for index := 1; index < len(forward); index++ {
		if forward[index].EarliestEnd < forward[index-1].LatestStart {
			reportStaleRead(forward[index-1], forward[index])
		}
	}
	for _, current := range backward {
		index := sort.Search(len(forward), func(index int) bool {
			return forward[index].EarliestEnd >= current.LatestStart
		}) - 1
		if index >= 0 && current.EarliestEnd < forward[index].LatestStart {
			reportStaleRead(forward[index], current)
		}
	}
}
