package shard

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var indexedStripeCount = flag.Int("indexed-stripes", 300_000, "the number of stripes in BenchmarkIndex")

const (
	fleetDiskCount       = 2880
	reclaimedStripeCount = 30_000
)

// placeRandomly gives stripe random checksums and random disks of the fleet.
func placeRandomly(stripe *protocol.Stripe, dataCount, parityCount int) {
	stripe.DataFragmentCount = uint32(dataCount)
	stripe.DiskIds = nil
	stripe.Checksums = nil
	for len(stripe.DiskIds) < dataCount+parityCount {
		diskID := protocol.DiskID(1 + rand.Uint32N(fleetDiskCount))
		if !slices.Contains(stripe.DiskIds, diskID) {
			stripe.DiskIds = append(stripe.DiskIds, diskID)
			stripe.Checksums = append(stripe.Checksums, rand.Uint64())
		}
	}
}

// applyCommands applies count commands in batches, and returns the time without their encoding.
func (r *replica) applyCommands(count int, newCommand func(key string) *protocol.Command) (duration time.Duration) {
	var entries [][]byte
	for index := range count {
		entries = append(entries, r.encodeCommand(newCommand(fmt.Sprintf("runs/2027/sample-%08d.bai", index))))
		if (len(entries) == 32) || (index == count-1) {
			duration += measureDuration(func() { r.applyEntries(entries...) })
			entries = entries[:0]
		}
	}
	return duration
}

func measureDuration(action func()) time.Duration {
	start := time.Now()
	action()
	return time.Since(start)
}

// BenchmarkIndex measures one shard of the fleet, whose stripes were issued a second apart on average.
func BenchmarkIndex(b *testing.B) {
	for _, dataCount := range []int{2, 8} {
		b.Run(fmt.Sprintf("%d+3", dataCount), func(b *testing.B) {
			count := *indexedStripeCount
			young := newBenchmarkReplica(b)
			young.commitRandomStripes(reclaimedStripeCount, dataCount)
			b.ReportMetric(young.measureReclamation(), "reclaim-young-ns/stripe")

			r := newBenchmarkReplica(b)
			reportPerStripe := func(name string, duration time.Duration) {
				b.ReportMetric(float64(duration)/float64(count), name+"-ns/stripe")
			}
			reportPerStripe("commit", r.commitRandomStripes(count, dataCount))
			measureSteps := func(name string, applySteps func() int) {
				var stepCount int
				duration := measureDuration(func() { stepCount = applySteps() })
				reportPerStripe(name, duration)
				b.ReportMetric(duration.Seconds()*1000/float64(stepCount), name+"-ms/step")
			}
			measureSteps("index", func() int { return r.indexAttempts(r.nowUnixMs + 1) })
			b.ReportMetric(r.measureTables(b, indexTables[:]...)/float64(count), "uncompacted-B/stripe")
			measureSteps("compact", r.compactIndex)
			b.ReportMetric(r.measureTables(b, indexTables[:]...)/float64(count), "B/stripe")
			r.measureIndexQueries(b)
			b.ReportMetric(r.measureReclamation(), "reclaim-indexed-ns/stripe")
		})
	}
}

func (r *replica) commitRandomStripes(count, dataCount int) time.Duration {
	return r.applyCommands(count, func(key string) *protocol.Command {
		r.nowUnixMs += rand.Int64N(2000)
		put := r.newPut(key)
		placeRandomly(put.GetCommit().Stripe, dataCount, 3)
		return put
	})
}

// measureReclamation deletes the oldest keys, and returns the nanoseconds that ticks then spend on each.
func (r *replica) measureReclamation() float64 {
	r.applyCommands(reclaimedStripeCount, r.newDelete)
	return float64(measureDuration(func() { r.advanceTime(pastLeaseMs) })) / reclaimedStripeCount
}

func (r *replica) measureIndexQueries(b *testing.B) {
	serverDiskIDs := []protocol.DiskID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}
	rejectAll := func([]DiskReference) bool { return false }
	for name, query := range map[string]func(){
		"count-disk":   func() { r.scanDisks(serverDiskIDs[:1], rejectAll, 1024) },
		"count-server": func() { r.scanDisks(serverDiskIDs, rejectAll, 1024) },
		"read-disk":    func() { r.scanDisks(serverDiskIDs[:1], nil, 1024) },
		"digest-disk":  func() { r.computeDigest(1, 0, r.nowUnixMs) },
		"read-all": func() {
			for cursor := []byte{}; cursor != nil; {
				var err error
				_, cursor, err = r.shard.ScanStripes(r.db, cursor, 1024)
				require.NoError(b, err)
			}
		},
	} {
		b.ReportMetric(measureDuration(query).Seconds()*1000, name+"-ms")
	}
}
