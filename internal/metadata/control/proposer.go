package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxQueuedChanges = 4096
	proposalTimeout  = 5 * time.Second
	// registrationInterval follows an epoch that registered a node, so that nodes which start together share epochs.
	registrationInterval = 200 * time.Millisecond
	// These keep most batches within one log entry, and all within proposalTimeout at the largest map.
	maxBatchLength = 128
	maxBatchBytes  = 1 << 20
)

var errEntryTooLarge = protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
	"the change of the cluster map exceeds a log entry of %d bytes", multiraft.MaxProposalBytes)

// change is one queued modification of the map.
type change struct {
	// apply runs on the proposer's goroutine. If it fails, it has left the draft unchanged.
	// It runs again on a new draft if its batch is halved.
	apply          func(*draft) error
	isRegistration bool
	// sizeBytes estimates the changed records, if they can be many.
	sizeBytes int
	// deadline, if set, is the request's proposal deadline.
	deadline *protocol.ClockReading
	// audited is nil for a change that the cluster makes by itself.
	audited *protocol.AuditedChange
	// epoch and err are set before done is closed.
	epoch uint64
	err   error
	done  chan struct{}
}

// enqueue returns OVERLOADED if the queue is full.
func (s *Service) enqueue(queued *change) error {
	queued.done = make(chan struct{})
	select {
	case s.changes <- queued:
		return nil
	default:
		return protocol.Errorf(protocol.Code_OVERLOADED, "the control leader has %d queued changes", maxQueuedChanges)
	}
}

// commit returns an epoch at which the change is in the map. Refusals are linearizable too.
func (s *Service) commit(ctx context.Context, queued *change) (uint64, error) {
	err := s.enqueue(queued)
	if err != nil {
		return 0, err
	}
	select {
	case <-queued.done:
		return queued.epoch, queued.err
	case <-ctx.Done():
	case <-s.ctx.Done():
	}
	return 0, protocol.Errorf(
		protocol.Code_OUTCOME_UNKNOWN, "the request ended before its change to the cluster map was committed",
	)
}

// runProposer commits the queued changes, as one epoch per batch and one batch at a time.
func (s *Service) runProposer() {
	for {
		var batch []*change
		select {
		case first := <-s.changes:
			batch = append(batch, first)
		case <-s.ctx.Done():
			return
		}
		for sizeBytes := batch[0].sizeBytes; (len(s.changes) > 0) && !isBatchFull(batch, sizeBytes); {
			batch = append(batch, <-s.changes)
			sizeBytes += batch[len(batch)-1].sizeBytes
		}
		isChanged := commitBatch(batch, s.proposeBatch)
		hasRegistration := slices.ContainsFunc(batch, func(queued *change) bool { return queued.isRegistration })
		if isChanged && hasRegistration && (len(s.changes) < maxBatchLength) {
			_ = async.Sleep(s.ctx, registrationInterval)
		}
	}
}

// commitBatch ends every change of batch. It halves a batch that does not fit in a log entry.
func commitBatch(batch []*change, propose func([]*change) (uint64, bool, error)) (isChanged bool) {
	epoch, isChanged, err := propose(batch)
	if errors.Is(err, errEntryTooLarge) && (len(batch) > 1) {
		isChanged = commitBatch(batch[:len(batch)/2], propose)
		return commitBatch(batch[len(batch)/2:], propose) || isChanged
	}
	for _, queued := range batch {
		queued.epoch = epoch
		if err != nil {
			// A refusal may depend on an earlier change of the batch, so it is withdrawn as well.
			queued.err = err
		}
		close(queued.done)
	}
	return isChanged
}

func isBatchFull(batch []*change, sizeBytes int) bool {
	return (len(batch) >= maxBatchLength) || (sizeBytes >= maxBatchBytes)
}

func (s *Service) proposeBatch(batch []*change) (epoch uint64, isChanged bool, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, proposalTimeout)
	defer cancel()
	view, err := s.readView(ctx)
	if err != nil {
		return 0, false, err
	}
	d := newDraft(view.Delta(0))
	d.rows = s.options.Host.DB()
	deadline := s.applyChanges(d, batch)
	delta := d.computeDelta()
	if delta == nil {
		return view.Epoch(), false, nil
	}
	delta.AuditedChanges = s.listAuditedChanges(batch, view, delta)
	if len(delta.BucketChanges) > 0 {
		retention := time.Duration(view.Settings().WriteIdRetentionMs) * time.Millisecond
		delta.ExpiredChangeEpoch = s.changeExpiry.updateExpiredEpoch(view.Epoch(), retention)
	}
	entry, err := encodeMap(delta)
	if err != nil {
		return 0, false, err
	}
	if len(entry) > multiraft.MaxProposalBytes {
		return 0, false, errEntryTooLarge
	}
	if len(delta.Buckets) > 0 {
		s.proposedBucketEpoch.Store(delta.Epoch)
	}
	result, err := s.options.Host.ProposeBeforeAndWait(ctx, protocol.ControlGroupID, entry, deadline)
	if err != nil {
		return 0, false, err
	}
	isApplied, _ := result.(bool)
	if !isApplied {
		return 0, false, protocol.Errorf(
			protocol.Code_UNAVAILABLE, "the cluster map changed after epoch %d while the request was evaluated",
			view.Epoch(),
		)
	}
	logDelta(s.options.Logger, view, delta)
	return delta.Epoch, true, nil
}

// applyChanges returns the earliest proposal deadline of the accepted changes, or the zero time.
func (s *Service) applyChanges(d *draft, batch []*change) (earliest time.Time) {
	for _, queued := range batch {
		deadline, err := s.options.Router.DecodeProposalDeadline(queued.deadline)
		if err == nil {
			err = queued.apply(d)
		}
		queued.err = err
		if (err == nil) && !deadline.IsZero() && (earliest.IsZero() || deadline.Before(earliest)) {
			earliest = deadline
		}
	}
	return earliest
}

// getProposalDeadline returns nil if request has none.
func getProposalDeadline(request any) *protocol.ClockReading {
	limited, hasField := request.(interface{ GetDeadline() *protocol.ClockReading })
	if !hasField {
		return nil
	}
	return limited.GetDeadline()
}

// readView returns the map after a linearizable read.
func (s *Service) readView(ctx context.Context) (*clustermap.View, error) {
	_, _, err := s.getLeaderView()
	if err != nil {
		return nil, err
	}
	err = s.options.Host.WaitForRead(ctx, protocol.ControlGroupID)
	if err != nil {
		return nil, err
	}
	view, _, err := s.getLeaderView()
	return view, err
}

// readViewAfterBucketChanges is readView, but also follows each change of a bucket that is already in the log.
func (s *Service) readViewAfterBucketChanges(ctx context.Context) (*clustermap.View, error) {
	view, err := s.readView(ctx)
	// The read has decided the entries of earlier leaders, and a delta applies only at its base epoch.
	if (err != nil) || (view.Epoch() >= s.proposedBucketEpoch.Load()) {
		return view, err
	}
	// Every replica ignores a delta without epochs.
	barrier, err := encodeMap(&protocol.ClusterMap{})
	if err != nil {
		return nil, err
	}
	_, err = s.options.Host.ProposeAndWait(ctx, protocol.ControlGroupID, barrier)
	if err != nil {
		return nil, err
	}
	return s.readView(ctx)
}
