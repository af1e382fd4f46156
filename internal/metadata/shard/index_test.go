package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var testDiskIDs = []protocol.DiskID{1, 2, 3, 4, 5}

// indexAttempts indexes the attempts that were issued before endUnixMs, and returns the number of entries applied.
func (r *replica) indexAttempts(endUnixMs int64) (entryCount int) {
	for ; ; entryCount++ {
		isNeeded, err := r.shard.NeedsIndexing(r.db, endUnixMs)
		require.NoError(r.t, err)
		if !isNeeded {
			return entryCount
		}
		r.requireSuccess(newCommand("", &protocol.IndexAttempts{EndUnixMs: endUnixMs}))
	}
}

// compactIndex applies each compaction that is due, and returns their number.
func (r *replica) compactIndex() (entryCount int) {
	for compact := (&protocol.CompactIndex{}); compact != nil; {
		isDue, next, err := r.shard.PlanCompaction(r.db, compact)
		require.NoError(r.t, err)
		if isDue {
			r.requireSuccess(newCommand("", compact))
			entryCount++
		}
		compact = next
	}
	return entryCount
}

// scanDisks returns the attempt IDs of a complete ScanFilteredStripes, and its number of pages.
func (r *replica) scanDisks(
	diskIDs []protocol.DiskID, filter StripeFilter, limit int,
) (attemptIDs [][]byte, pageCount int) {
	for cursor := []byte(nil); (pageCount == 0) || (cursor != nil); pageCount++ {
		records, nextCursor, err := r.shard.ScanFilteredStripes(r.db, diskIDs, filter, cursor, limit)
		require.NoError(r.t, err)
		for _, record := range records {
			attemptIDs = append(attemptIDs, record.Stripe.AttemptId)
		}
		cursor = nextCursor
	}
	return attemptIDs, pageCount
}

func (r *replica) computeDigest(
	diskID protocol.DiskID, firstUnixMs, endUnixMs int64,
) (digest protocol.Digest, isComplete bool) {
	isComplete, err := r.shard.VisitFingerprints(r.db, diskID, firstUnixMs, endUnixMs, digest.AddFingerprint)
	require.NoError(r.t, err)
	return digest, isComplete
}

func (r *replica) countIndexMismatches() uint64 {
	mismatchCount, err := r.shard.CountIndexMismatches(r.db, nil, nil)
	require.NoError(r.t, err)
	return mismatchCount
}

// requireConsistentIndex compares each query of the index with a scan of all stripes.
func (r *replica) requireConsistentIndex() {
	r.t.Helper()
	require.Zero(r.t, r.countIndexMismatches())
	records, _, err := r.shard.ScanStripes(r.db, nil, 1<<20)
	require.NoError(r.t, err)
	for _, diskID := range testDiskIDs {
		var expectedIDs [][]byte
		var expectedDigest protocol.Digest
		for _, record := range records {
			stripe := record.Stripe
			index := slices.Index(stripe.DiskIds, diskID)
			if index >= 0 {
				fingerprint := protocol.ComputeFingerprint(stripe.FragmentID(index), stripe.Checksums[index])
				expectedDigest.AddFingerprint(fingerprint)
			}
			if (index >= 0) || slices.Contains(record.RetiredDiskIDs, diskID) {
				expectedIDs = append(expectedIDs, stripe.AttemptId)
			}
		}
		attemptIDs, _ := r.scanDisks([]protocol.DiskID{diskID}, nil, 2+len(records)/16)
		require.Equal(r.t, expectedIDs, attemptIDs, "disk %d", diskID)
		digest, isComplete := r.computeDigest(diskID, 0, protocol.MaxIssueUnixMs)
		if isComplete {
			require.Equal(r.t, expectedDigest, digest, "disk %d", diskID)
		}
	}
}

// putOnDisks commits a stripe on three disks.
func (r *replica) putOnDisks(key string, diskIDs ...protocol.DiskID) {
	put := r.newPut(key)
	put.GetCommit().Stripe.DiskIds = diskIDs
	r.requireOutcome(kindCommitted, put)
}

// The model test has few stripes. This one fills runs, batches and compactions, and splits milliseconds among them.
func TestIndexFollowsChangesOfManyStripes(t *testing.T) {
	const keyCount = maxIndexBatchRows + 500
	r := newReplicaAtRevision(t, protocol.Revision0)
	random := rand.New(rand.NewPCG(1, 2))
	changeKey := func(key string) {
		r.nowUnixMs += random.Int64N(4) / 3
		diskIDs := slices.Clone(testDiskIDs)
		random.Shuffle(len(diskIDs), func(i, j int) { diskIDs[i], diskIDs[j] = diskIDs[j], diskIDs[i] })
		stripes := r.lookUpRange(key, 0, 1).GetStripes()
		if (len(stripes) == 0) || slices.Contains(stripes[0].DiskIds[1:], diskIDs[0]) {
			r.putOnDisks(key, diskIDs[:3]...)
		} else {
			replace := r.newReplace(stripes[0], diskIDs[0])
			replace.GetReplaceFragments().AttemptId = r.newAttemptID(key)
			r.requireSuccess(replace)
		}
	}
	for index := range keyCount + 500 {
		changeKey(fmt.Sprint(index % keyCount))
	}
	_, isComplete := r.computeDigest(1, 0, r.nowUnixMs)
	require.False(t, isComplete, "a digest must not scan the attempts of Revision0")
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, newCommand("", &protocol.IndexAttempts{EndUnixMs: r.nowUnixMs}))

	r.revision = protocol.Revision1
	r.requireSuccess(newCommand("", &protocol.IndexAttempts{EndUnixMs: r.nowUnixMs}))
	r.reload()
	r.requireConsistentIndex()
	for range 2 {
		for range 2000 {
			changeKey(fmt.Sprint(random.IntN(keyCount)))
		}
		require.NotZero(t, r.indexAttempts(r.nowUnixMs))
		r.requireConsistentIndex()
		r.advanceTime(pastLeaseMs)
		require.NotZero(t, r.compactIndex())
		r.requireConsistentIndex()
	}
	for index := range keyCount {
		r.requireOutcome(kindCommitted, r.newDelete(fmt.Sprint(index)))
	}
	r.requireNoLeak()
}

func TestDiskScanSkipsOtherDisks(t *testing.T) {
	const stripeCount, pageSize = 2000, 16
	r := newReplica(t)
	for index := range stripeCount {
		r.nowUnixMs++
		if index%200 == 0 {
			r.putOnDisks(fmt.Sprint(index), 1, 4, 5)
		} else {
			r.putOnDisks(fmt.Sprint(index), 1, 2, 3)
		}
	}
	r.indexAttempts(r.nowUnixMs + 1)
	attemptIDs, pageCount := r.scanDisks([]protocol.DiskID{4, 5}, nil, pageSize)
	require.Len(t, attemptIDs, stripeCount/200)
	require.LessOrEqual(t, pageCount, 3)

	referenceCounts := map[int]int{}
	attemptIDs, _ = r.scanDisks([]protocol.DiskID{1, 4}, func(references []DiskReference) bool {
		referenceCounts[len(references)]++
		return len(references) > 1
	}, pageSize)
	require.Len(t, attemptIDs, stripeCount/200)
	require.Equal(t, map[int]int{1: stripeCount - len(attemptIDs), 2: len(attemptIDs)}, referenceCounts)
}

func TestYoungVersionsWriteNoIndexRow(t *testing.T) {
	r := newReplica(t)
	r.putObject("old")
	// A leader whose clock is a year ahead must not move the watermark past later commits.
	r.indexAttempts(r.nowUnixMs + testYearMs)
	listIndexRows := func() []string {
		return slices.DeleteFunc(r.dumpRows(), func(dumped string) bool {
			return !slices.Contains(indexTables[:], table(dumped[0]))
		})
	}
	expectedRows := listIndexRows()
	require.Len(t, expectedRows, 3)
	r.applyTick(1)
	r.putObject("key")
	r.putObject("key")
	r.advanceTime(pastLeaseMs)
	require.Len(t, r.drainDeletes(), 3)
	require.Equal(t, expectedRows, listIndexRows())
}

func TestIndexMismatchesAreCounted(t *testing.T) {
	for _, deletedTable := range []table{tableIndexRuns, tableAttempts} {
		r := newReplica(t)
		r.putObject("key")
		r.indexAttempts(r.nowUnixMs + 1)
		start := keyspace(testPrefix).makeKey(deletedTable)
		require.NoError(t, r.db.DeleteRange(start, start.computeEnd(), pebble.NoSync))
		require.EqualValues(t, 3, r.countIndexMismatches())
	}
}

func TestTickBudgetCountsIndexRows(t *testing.T) {
	r := newReplica(t)
	for range maxRowsPerQueue + 1 {
		r.putObject("key")
	}
	r.indexAttempts(r.nowUnixMs + 1)
	for len(r.shard.GetStats().DeleteQueues) == 0 {
		r.applyTick(MaxTickElapsedMs)
	}
	require.EqualValues(t, maxRowsPerQueue/2, r.shard.GetStats().DeleteQueues[1].FragmentCount)
	require.True(t, r.shard.GetStats().HasMoreWork)
}

func TestIndexIsExactAfterEachEntryOfBatch(t *testing.T) {
	r := newReplica(t)
	r.putOnDisks("indexed", 1, 2, 3)
	r.nowUnixMs++
	r.indexAttempts(r.nowUnixMs)
	// These attempts have the issue time of the watermark, and are committed while their batch is unfinished.
	var puts []*protocol.Command
	for range indexPartitionCount {
		puts = append(puts, r.newPut("key"))
	}
	endUnixMs := r.nowUnixMs + 1
	for index, put := range puts {
		r.requireOutcome(kindCommitted, put)
		r.requireSuccess(newCommand("", &protocol.IndexAttempts{EndUnixMs: endUnixMs}))
		r.reload()
		if index == 2 {
			r.advanceTime(pastLeaseMs)
		}
		r.requireConsistentIndex()
		rejectedCount := 0
		attemptIDs, _ := r.scanDisks([]protocol.DiskID{1}, func(references []DiskReference) bool {
			rejectedCount += len(references)
			return false
		}, 16)
		expectedIDs, _ := r.scanDisks([]protocol.DiskID{1}, nil, 16)
		require.Len(t, expectedIDs, rejectedCount+len(attemptIDs))
	}
	require.Zero(t, r.indexAttempts(endUnixMs))
}

func TestIndexEntryWritesFewRowsInLargeCluster(t *testing.T) {
	r := newReplica(t)
	r.commitRandomStripes(maxIndexBatchRows, 8)
	previousRowCount := len(r.dumpRows())
	r.requireSuccess(newCommand("", &protocol.IndexAttempts{EndUnixMs: r.nowUnixMs + 1}))
	require.LessOrEqual(t, len(r.dumpRows())-previousRowCount, fleetDiskCount/8)
	r.indexAttempts(r.nowUnixMs + 1)
	require.LessOrEqual(t, len(r.dumpRows())-previousRowCount, fleetDiskCount)
}

// A page that merged the indexes would decode hundreds of entries for each disk.
func TestAuditOfAllDisksReadsNoIndexRow(t *testing.T) {
	r := newReplica(t)
	r.commitRandomStripes(100, 8)
	r.indexAttempts(r.nowUnixMs + 1)
	var diskIDs []protocol.DiskID
	for diskID := range protocol.DiskID(fleetDiskCount) {
		diskIDs = append(diskIDs, diskID+1)
	}
	start := keyspace(testPrefix).makeKey(tableIndexRuns)
	require.NoError(t, r.db.DeleteRange(start, start.computeEnd(), pebble.NoSync))
	records, _, err := r.shard.ScanStagedStripes(r.db, diskIDs, nil, 1024)
	require.NoError(t, err)
	require.Len(t, records, 100)
}
