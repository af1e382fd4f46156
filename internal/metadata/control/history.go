package control

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/histogram"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	sampleInterval = 5 * time.Second
	maxSampleCount = 180
)

// history turns the counters in successive heartbeats into rates and latency percentiles.
type history struct {
	// samples is replaced, never modified, so readers may retain it.
	samples []*protocol.ActivitySample
	// sampledAt is the monotonic time of the last of samples.
	sampledAt     time.Time
	intervalStart time.Time
	totals        intervalTotals
}

type intervalTotals struct {
	commitCount, lookupCount, repairedBytes, reclaimedBytes uint64
	commitLatencies, lookupLatencies                        histogram.Histogram
	// clients is nil until a client reports.
	clients *clientTotals
}

// computeIncrease returns how far a counter advanced. A counter that decreased was reset to 0.
func computeIncrease(previous, current uint64) uint64 {
	if current < previous {
		return current
	}
	return current - previous
}

// addIncrease returns total, which may be nil, plus the increase of Activity's latency counts.
func addIncrease(total histogram.Histogram, previous, current []uint64) histogram.Histogram {
	const maxBucketCount = 40
	if total == nil {
		total = histogram.Histogram{}
	}
	for index, count := range current[:min(len(current), maxBucketCount)] {
		if index < len(previous) {
			count = computeIncrease(previous[index], count)
		}
		total[1<<index] += int64(count)
	}
	return total
}

// addProgress adds the work that a node did between two heartbeats to the present interval.
func (h *history) addProgress(previous, current *protocol.HeartbeatRequest) {
	before := previous.Activity
	after := current.Activity
	h.totals.commitCount += computeIncrease(before.GetCommitCount(), after.GetCommitCount())
	h.totals.lookupCount += computeIncrease(before.GetLookupCount(), after.GetLookupCount())
	h.totals.commitLatencies = addIncrease(h.totals.commitLatencies,
		before.GetCommitLatencyCounts(), after.GetCommitLatencyCounts())
	h.totals.lookupLatencies = addIncrease(h.totals.lookupLatencies,
		before.GetLookupLatencyCounts(), after.GetLookupLatencyCounts())
	for _, disk := range current.Disks {
		old := findRecord(previous.Disks, func(old *protocol.DiskReport) bool { return old.DiskId == disk.DiskId })
		if old != nil {
			h.totals.reclaimedBytes += computeIncrease(old.ReclaimedBytes, disk.ReclaimedBytes)
		}
	}
	for _, group := range current.Groups {
		if group.Repair.GetRepairedBytes() > 0 {
			old := findRecord(previous.Groups, func(old *protocol.GroupReport) bool {
				return old.GroupId == group.GroupId
			})
			h.totals.repairedBytes += computeIncrease(old.GetRepair().GetRepairedBytes(), group.Repair.RepairedBytes)
		}
	}
}

// sample appends a sample if sampleInterval has passed. It discards an interval that spans a pause or a loss of
// leadership.
func (h *history) sample(observed *observation, wallTime time.Time) {
	elapsed := time.Since(h.intervalStart)
	if elapsed < sampleInterval-planInterval/2 {
		return
	}
	totals := h.totals
	seconds := elapsed.Seconds()
	h.intervalStart = time.Now()
	h.totals = intervalTotals{}
	if elapsed > 2*sampleInterval {
		return
	}
	sample := &protocol.ActivitySample{
		UnixMs:                  wallTime.UnixMilli(),
		CommitsPerSecond:        float64(totals.commitCount) / seconds,
		LookupsPerSecond:        float64(totals.lookupCount) / seconds,
		CommitP50Us:             uint64(totals.commitLatencies.GetQuantileUs(0.5)),
		CommitP99Us:             uint64(totals.commitLatencies.GetQuantileUs(0.99)),
		LookupP50Us:             uint64(totals.lookupLatencies.GetQuantileUs(0.5)),
		LookupP99Us:             uint64(totals.lookupLatencies.GetQuantileUs(0.99)),
		RepairedBytesPerSecond:  float64(totals.repairedBytes) / seconds,
		ReclaimedBytesPerSecond: float64(totals.reclaimedBytes) / seconds,
		Clients:                 totals.clients.buildSample(seconds),
		IsCountIncomplete:       len(observed.groupReports) < observed.groupCount,
	}
	for _, report := range observed.groupReports {
		sample.DegradedStripeCount += report.Repair.GetDegradedStripeCount()
		sample.IsCountIncomplete = sample.IsCountIncomplete || report.Repair.GetIsCountIncomplete()
	}
	h.sampledAt = time.Now()
	oldestUnixMs := wallTime.Add(-maxSampleCount * sampleInterval).UnixMilli()
	kept := slices.Clone(h.samples[max(0, len(h.samples)-maxSampleCount+1):])
	kept = slices.DeleteFunc(kept, func(old *protocol.ActivitySample) bool {
		return old.UnixMs < oldestUnixMs || old.UnixMs >= sample.UnixMs
	})
	h.samples = append(kept, sample) //nolint:gocritic // kept is a private copy of h.samples.
}
