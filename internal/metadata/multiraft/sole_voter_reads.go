package multiraft

// A sole voter has no peer that would know of a later term. A copy of its store fences this start number on the
// witnesses before it commits, so they confirm its reads instead. See docs/internals/formats/raft.md#old-disks.

import (
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
)

// needsWitnesses reports whether the leader of batch is a quorum by itself.
func (h *Host) needsWitnesses(batch *readBatch) bool {
	isLeader := func(replicaID uint64) bool { return replicaID == batch.group.ReplicaID }
	return batch.view.configuration.hasQuorum(isLeader) && h.options.Witnesses.Exist()
}

// listUnwitnessedBatches returns the pending batches that need the witnesses.
func (r *readTracker) listUnwitnessedBatches() (batches []*readBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, round := range r.confirmation.rounds {
		for slot := range round.batches {
			batch := &round.batches[slot]
			if (batch.callbacks != nil) && !batch.isWitnessed && r.host.needsWitnesses(batch) {
				batches = append(batches, batch)
			}
		}
	}
	return batches
}

// runWitnessRounds is a goroutine that sends one request at a time, for all batches that precede it.
func (r *readTracker) runWitnessRounds() {
	h := r.host
	for failureCount := 0; h.ctx.Err() == nil; {
		batches := r.listUnwitnessedBatches()
		if len(batches) == 0 {
			select {
			case <-r.confirmation.witnessesNeeded:
			case <-h.ctx.Done():
			}
			continue
		}
		if !h.isStartNumberUnfenced(failureCount) {
			failureCount++
			_ = async.Sleep(h.ctx, tickInterval)
			continue
		}
		failureCount = 0
		r.mutex.Lock()
		for _, batch := range batches {
			batch.isWitnessed = true
		}
		r.mutex.Unlock()
		r.completeDecidedRounds()
	}
}

// isStartNumberUnfenced asks a quorum of the witnesses. It sends the start's lowest count, so they need no write.
func (h *Host) isStartNumberUnfenced(failureCount int) bool {
	syncCount := h.getAnnouncedCount()
	if syncCount == unverifiedCount {
		return false
	}
	counts := map[uint64]uint64{h.storeID: raftlog.GetFirstCount(syncCount)}
	refusedStoreIDs, err := h.recordCounts(counts, computeWitnessTimeout(failureCount))
	return (err == nil) && (len(refusedStoreIDs) == 0)
}
