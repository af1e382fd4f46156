package objectio

import (
	"context"
	"errors"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// MinProbedBytes is the size from which the lookup of probeCondition is cheap beside the staging
// that it may save. See journal/conditions-and-inlining.md.
const MinProbedBytes = 1 << 20

// maxSwapWaitCount bounds the stagings of other puts that one put waits for.
const maxSwapWaitCount = 3

// swapKey identifies puts of which at most one can commit.
type swapKey struct {
	bucket, key string
	condition   Condition
}

// stagingSwap is the put that stages its content for a swapKey. hasFailed is valid once done is closed.
type stagingSwap struct {
	done      chan struct{}
	hasFailed bool
}

// probeAndStage stages the only stripe, unless the condition has already failed.
//
// Puts with one swapKey stage one at a time, and probe after each wait. The content of the losers would otherwise
// delay that of the next winner, until it is stale too.
func (s *StagedObject) probeAndStage(ctx context.Context, data []byte, spanCount int) (err error) {
	s.client.router.PreconnectLeader(s.client.GetShardID(s.target))
	condition := s.options.Condition
	if s.mayProbe && !s.options.skipsProbe && (condition != Condition{}) && (s.size >= MinProbedBytes) {
		err = s.probeCondition(ctx)
	}
	isSwap := s.mayProbe && (condition.IfAbsent || (condition.IfVersion != 0) || (condition.IfETag != ""))
	key := swapKey{s.target.bucket, s.target.Key, condition}
	for waitCount := 0; isSwap && (err == nil) && (waitCount < maxSwapWaitCount); waitCount++ {
		value, isOccupied := s.client.stagingSwaps.LoadOrStore(key, &stagingSwap{done: make(chan struct{})})
		swap, _ := value.(*stagingSwap)
		if !isOccupied {
			s.stripe, err = s.client.StagePack(ctx, s.target, data, spanCount)
			swap.hasFailed = err != nil
			s.client.stagingSwaps.Delete(key)
			close(swap.done)
			return err
		}
		select {
		case <-ctx.Done():
			err = fmt.Errorf("wait for a put with the same condition: %w", ctx.Err())
			return ConvertError(ctx, err, ErrUnavailable)
		case <-swap.done:
		}
		if swap.hasFailed {
			break
		}
		err = s.probeCondition(ctx)
	}
	if err == nil {
		s.stripe, err = s.client.StagePack(ctx, s.target, data, spanCount)
	}
	return err
}

// probeCondition returns ErrPreconditionFailed if it has recorded that outcome for the write,
// ErrOutcomeUnknown if it may have, and otherwise nil.
//
// The lookup is only a hint. The rejection is a commit without content, so it is final, and a
// write ID that has already committed keeps its outcome. That commit needs the size and the checksum,
// so an object of several stripes cannot be probed.
func (s *StagedObject) probeCondition(ctx context.Context) error {
	condition := s.options.encode()
	response, err := s.client.LookUpKey(ctx, s.target, &protocol.LookupRequest{}, nil)
	if (err != nil && !errors.Is(err, ErrNotFound)) || condition.IsMet(response.Object) {
		return nil
	}
	object, err := s.buildObject(CommitOptions{})
	if err != nil {
		return err
	}
	s.write = s.client.newWrite(s.options.Identity)
	commit := &protocol.Commit{Write: s.write, Condition: condition, Object: object, Comparison: &protocol.Comparison{}}
	command := &protocol.Command{Operation: &protocol.Command_Commit{Commit: commit}}
	_, err = s.client.proposeWrite(ctx, "put", s.target, s.write, command)
	_, needsComparison := errors.AsType[comparisonError](err)
	if needsComparison || errors.Is(err, errOutcomeUnrecorded) {
		// The condition has become true, so only the commit with the content can decide the write.
		return nil
	}
	err = convertWriteError(err, writeState{})
	if errors.Is(err, ErrPreconditionFailed) || errors.Is(err, ErrOutcomeUnknown) {
		return err
	}
	return nil
}
