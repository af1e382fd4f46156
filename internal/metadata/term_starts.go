package metadata

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	minTermStartsRetryDelay = 50 * time.Millisecond
	maxTermStartsRetryDelay = 2 * time.Second
)

var errLeadershipChanged = errors.New("the leadership has changed")

// termStartSaver keeps a recovery from applying entries that a later leader has overwritten. They would contradict
// its outcomes, repeat its versions, or refer to fragments that it has reclaimed. They may be in the log of a replica
// that has missed that leader. So a leader saves the term starts of its log on the witnesses: before its first commit
// if a replica is behind then, and otherwise before an outcome, a DEAD verdict or a delete.
// See docs/internals/recovery.md.
type termStartSaver struct {
	// ctx ends when the server stops.
	ctx       context.Context
	host      *multiraft.Host
	router    *routing.Router
	witnesses *witness.Client
	shards    shardList
	// getAppliedEpoch returns the epoch of the latest map whose recoveries the local replicas reflect.
	getAppliedEpoch func() uint64

	// savedTerms maps a shard ID to the termStartsSave that this server has completed last.
	savedTerms sync.Map
	saves      *sharedRounds
	// failureCount counts the consecutive failed saves. It belongs to saveAllTermStarts.
	failureCount int
	hashedView   atomic.Pointer[hashedView]
}

// termStartsSave identifies a save. A term of 0 records only that serversHash has required none.
type termStartsSave struct {
	term        uint64
	serversHash uint64
}

// hasOnlyHealthyReplicas reports whether each replica has an entry of the leader's term, and so none that it lacks.
func hasOnlyHealthyReplicas(status multiraft.GroupStatus) bool {
	return status.IsLeader && (len(status.HealthyVoterIDs) == len(status.ReplicaIDs))
}

// hasUnsavedTermStarts reports whether a recovery could commit an entry that the shard's log has overwritten.
func (t *termStartSaver) hasUnsavedTermStarts(shardID protocol.ShardID) bool {
	status, _ := t.host.GetStatus(shardID)
	if hasOnlyHealthyReplicas(status) {
		return false
	}
	saved, _ := t.savedTerms.Load(shardID)
	serversHash := t.hashStorageServers(t.router.View())
	return saved != termStartsSave{term: status.Term, serversHash: serversHash}
}

// saveTermStartsOrHoldVerdicts saves the term starts of each shard with a DEAD verdict, or else replaces those by HELD.
func (t *termStartSaver) saveTermStartsOrHoldVerdicts(indexesByShard map[protocol.ShardID][]int, verdicts []byte) {
	isDead := func(index int) bool { return verdicts[index] == byte(protocol.Verdict_VERDICT_DEAD) }
	var saves sync.WaitGroup
	for shardID, indexes := range indexesByShard {
		if !slices.ContainsFunc(indexes, isDead) || !t.hasUnsavedTermStarts(shardID) {
			continue
		}
		saves.Go(func() {
			err := t.saveTermStarts(shardID)
			for _, index := range indexes {
				if (err != nil) && isDead(index) {
					verdicts[index] = byte(protocol.Verdict_VERDICT_HELD)
				}
			}
		})
	}
	saves.Wait()
}

// saveTermStarts returns once the witnesses have the term starts of a shard that the server leads.
func (t *termStartSaver) saveTermStarts(shardID protocol.ShardID) error {
	err := t.saves.waitForRound(t.ctx)
	if !t.hasUnsavedTermStarts(shardID) {
		return nil
	}
	return protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "a replica of shard %d is behind and the term starts are "+
		"not saved, so a recovery could still change the outcome: %v", shardID, cmp.Or(err, errLeadershipChanged))
}

// saveStartOfTerm returns once the witnesses have the term starts of a shard up to term.
func (t *termStartSaver) saveStartOfTerm(shardID protocol.ShardID, term uint64) error {
	err := t.saves.waitForRound(t.ctx)
	value, _ := t.savedTerms.Load(shardID)
	if saved, _ := value.(termStartsSave); saved.term == term {
		return nil
	}
	return cmp.Or(err, errLeadershipChanged)
}

// saveAllTermStarts is a round of saves. It sends one batch for all shards that need a save.
func (t *termStartSaver) saveAllTermStarts() (time.Duration, error) {
	serversHash := t.hashStorageServers(t.router.View())
	appliedEpoch := t.getAppliedEpoch()
	batch := witness.TermStartSet{}
	terms := map[protocol.ShardID]uint64{}
	for _, state := range t.shards {
		status, _ := t.host.GetStatus(state.id)
		if !status.IsElected || !t.hasUnsavedTermStarts(state.id) {
			continue
		}
		// After an error the shard stays unsaved, which its callers report.
		starts, err := t.host.ListTermStarts(state.id, status.Term)
		if err == nil {
			batch[state.id] = starts
			terms[state.id] = status.Term
		}
	}
	if len(batch) == 0 {
		return 0, nil
	}
	err := t.saveTermStartBatch(batch, appliedEpoch)
	if err != nil {
		delay := async.ComputeBackoff(t.failureCount, minTermStartsRetryDelay, maxTermStartsRetryDelay)
		t.failureCount++
		return delay, err
	}
	t.failureCount = 0
	for shardID, term := range terms {
		t.savedTerms.Store(shardID, termStartsSave{term: term, serversHash: serversHash})
	}
	return 0, nil
}

// saveTermStartBatch fails after a recovery that is later than appliedEpoch. A recovery reads the starts again after
// its ballot, so it finds this save, or the poll finds the recovery. The poll writes nothing, and is not paced like
// those of checkGeneration, because a new leader's first requests wait for it.
func (t *termStartSaver) saveTermStartBatch(batch witness.TermStartSet, appliedEpoch uint64) error {
	err := t.witnesses.SaveTermStarts(t.ctx, batch)
	if err != nil {
		return err
	}
	err = t.witnesses.FetchMapsForLeader(t.ctx)
	if err != nil {
		return err
	}
	return t.router.View().CheckDeletionEpoch(appliedEpoch)
}
