package objectio

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/runfence"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// abandonedWritesTimeout is how long ResolveAbandonedWrites delays the end of an interrupted program.
	abandonedWritesTimeout = 2 * time.Second
	maxConcurrentResolves  = 512
)

// abandonedWrite is a write that has ended with ErrOutcomeUnknown.
type abandonedWrite struct {
	client *Client
	// target has the first of keys. Only a batch has several.
	target  Target
	keys    []string
	write   *protocol.Write
	failure *Error
	// addsVersions is unset for a delete.
	addsVersions bool
}

// addsManifest reports whether the write's commit of key completes a run.
func (w abandonedWrite) addsManifest(key string) bool {
	return w.addsVersions && runfence.IsManifestKey(key)
}

// resolveOutcome reports whether the write is still undecided, or has added a manifest.
func (w abandonedWrite) resolveOutcome(ctx context.Context) (mustReport bool) {
	for keys := w.keys; len(keys) > 0; {
		var budget batchBudget
		request := &protocol.ResolveBatch{Write: w.write}
		for (len(keys) > 0) && budget.tryAddMember(len(keys[0]), 1) {
			request.Keys = append(request.Keys, keys[0])
			keys = keys[1:]
		}
		w.target.Key = request.Keys[0]
		command := &protocol.Command{Operation: &protocol.Command_ResolveBatch{ResolveBatch: request}}
		results, err := w.client.sendBatch(ctx, w.target, command, ErrOutcomeUnknown)
		if err != nil {
			return true
		}
		for index, result := range results.GetMemberResults() {
			isCommitted := result.Outcome.GetKind() == protocol.OutcomeKind_OUTCOME_KIND_COMMITTED
			mustReport = mustReport || (result.Error != nil) || (isCommitted && w.addsManifest(request.Keys[index]))
		}
	}
	return mustReport
}

// abandonedWrites is the value that TrackAbandonedWrites adds to a context.
type abandonedWrites struct {
	mutex  sync.Mutex
	writes []abandonedWrite
	// unknownOutcome is the latest argument of RecordUnknownOutcome.
	unknownOutcome error
}

type abandonedWritesKey struct{}

// TrackAbandonedWrites returns a context that records the writes that end with ErrOutcomeUnknown.
// Publish, DeletePrefix and UndeletePrefix have many writes in flight, and return the error of only one.
func TrackAbandonedWrites(ctx context.Context) context.Context {
	return context.WithValue(ctx, abandonedWritesKey{}, &abandonedWrites{})
}

func (c *Client) recordAbandonedWrite(ctx context.Context, t Target, command *protocol.Command, failure *Error) {
	tracker, isTracked := ctx.Value(abandonedWritesKey{}).(*abandonedWrites)
	if !isTracked {
		return
	}
	keys := []string{t.Key}
	for index := 1; index < command.CountMembers(); index++ {
		keys = append(keys, command.GetMemberKey(index))
	}
	addsVersions := (command.GetCommit() != nil) || (command.GetPack() != nil) || (command.GetUndelete() != nil)
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	tracker.writes = append(tracker.writes, abandonedWrite{
		client: c, target: t, keys: keys, write: command.GetWrite(), failure: failure, addsVersions: addsVersions,
	})
}

// NewErrorAfterManifest returns the ErrOutcomeUnknown of a call that fails after the commit of manifest, and records it
// for ResolveAbandonedWrites. It does not wrap cause, whose sentinel may mean that the call has committed nothing.
func NewErrorAfterManifest(ctx context.Context, operation string, manifest ObjectInfo, cause error) error {
	failure := &Error{Operation: operation, Bucket: manifest.Bucket, Key: manifest.Key, WriteID: manifest.WriteID}
	failure.Err = errors.Join(fmt.Errorf("%w: %s", ErrOutcomeUnknown, cause.Error()), ctx.Err())
	RecordUnknownOutcome(ctx, failure)
	return failure
}

// RecordUnknownOutcome makes ResolveAbandonedWrites return failure, whatever the outcomes of the writes are.
func RecordUnknownOutcome(ctx context.Context, failure error) {
	tracker, isTracked := ctx.Value(abandonedWritesKey{}).(*abandonedWrites)
	if isTracked {
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		tracker.unknownOutcome = failure
	}
}

// ResolveAbandonedWrites resolves the writes that a context of TrackAbandonedWrites has recorded, even if ctx has
// ended. It returns nil if none of them can commit any more, and none has added a run's manifest. Otherwise it
// returns the ErrOutcomeUnknown of such a write.
func ResolveAbandonedWrites(ctx context.Context) error {
	tracker, isTracked := ctx.Value(abandonedWritesKey{}).(*abandonedWrites)
	if !isTracked {
		return nil
	}
	tracker.mutex.Lock()
	writes, reported := tracker.writes, tracker.unknownOutcome
	tracker.writes, tracker.unknownOutcome = nil, nil
	tracker.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abandonedWritesTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxConcurrentResolves)
	mustReport := make([]bool, len(writes))
	for index, abandoned := range writes {
		group.Go(func() error {
			mustReport[index] = abandoned.resolveOutcome(ctx)
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	if reported != nil {
		return reported
	}
	reportCount := 0
	for index, abandoned := range writes {
		if !mustReport[index] {
			continue
		}
		reportCount++
		if (reported == nil) || abandoned.addsManifest(abandoned.target.Key) {
			reported = abandoned.failure
		}
	}
	switch reportCount {
	case 0:
		return nil
	case 1:
		return reported
	}
	return fmt.Errorf("%d writes may have committed, or still may, such as: %w", reportCount, reported)
}
