package control

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	maxConcurrentDeletions = 16
	// sealTimeout bounds one round over the shards, and so the time for which a failed deletion delays requests.
	sealTimeout       = 10 * time.Second
	sealRetryInterval = 200 * time.Millisecond
)

// roundResult is how a round of seals or unseals over all shards ended.
type roundResult int

const (
	roundSucceeded roundResult = iota
	// roundRefused means that a shard holds an object of the bucket.
	roundRefused
	// roundFailed means that a shard did not answer.
	roundFailed
)

func isDeletionInProgress(bucket *protocol.Bucket) bool {
	return bucket.IsSealing || bucket.IsUnsealing
}

// beginDeletion starts sealing a bucket, unless a deletion is in progress, or succeeded or was refused after
// knownEpoch. It returns the bucket's seal generation.
func (d *draft) beginDeletion(bucketID protocol.BucketID, knownEpoch uint64) (uint64, error) {
	bucket := findBucket(d.Buckets, bucketID)
	if bucket == nil {
		return 0, protocol.Errorf(protocol.Code_BUCKET_NOT_FOUND, "bucket ID %d does not exist", bucketID)
	}
	wasDeleted := bucket.IsDeleted || (bucket.DeletionEpoch > knownEpoch)
	if !wasDeleted && !isDeletionInProgress(bucket) && (bucket.RefusalEpoch <= knownEpoch) {
		bucket.IsSealing = true
		bucket.SealGeneration++
	}
	return bucket.SealGeneration, nil
}

// advanceDeletion records the result of a generation's round. It ignores that of an earlier generation.
func (d *draft) advanceDeletion(bucketID protocol.BucketID, generation uint64, result roundResult) {
	bucket := findBucket(d.Buckets, bucketID)
	switch {
	case (bucket == nil) || (bucket.SealGeneration != generation):
	case bucket.IsUnsealing:
		bucket.IsUnsealing = false
	case bucket.IsSealing && (result == roundSucceeded):
		bucket.IsSealing = false
		bucket.IsDeleted = true
		bucket.Cors = nil
		bucket.Lifecycle = nil
		bucket.DeletionEpoch = d.Epoch
		// The epoch is set at once, so that addBucket does not drop a tombstone of the same draft.
		bucket.Epoch = d.Epoch
	case bucket.IsSealing:
		bucket.IsSealing = false
		bucket.SealGeneration++
		if result == roundRefused {
			bucket.RefusalEpoch = d.Epoch
		}
	}
}

// deleteBucket starts a deletion and waits for its result, which any later leader can produce as well.
func (s *Service) deleteBucket(
	ctx context.Context, call *rpc.Call, request *protocol.DeleteBucketRequest,
) (_ rpc.Message, err error) {
	defer func() { s.reportRefusal(call, protocol.Method_DELETE_BUCKET, request, err) }()
	err = s.authorizeChange(call.KeyID())
	if err == nil {
		err = s.options.CheckGenerationLease()
	}
	if err != nil {
		return nil, err
	}
	var deletion requestedDeletion
	audited := s.newAuditedChange(call, protocol.Method_DELETE_BUCKET, request)
	apply := func(d *draft) (err error) {
		deletion, err = d.beginRequestedDeletion(request)
		return err
	}
	epoch, err := s.commit(ctx, &change{apply: apply, audited: audited, deadline: request.Deadline})
	if err != nil {
		return nil, err
	}
	for {
		view, err := s.options.Router.WaitForView(ctx, epoch)
		if err != nil {
			return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN,
				"the deletion of bucket %d has not ended: %v", deletion.bucketID, err)
		}
		bucket := view.Bucket(deletion.bucketID)
		switch {
		case view.IsBucketDeleted(deletion.bucketID) || (bucket.DeletionEpoch > deletion.knownEpoch):
			return &protocol.MapChange{Epoch: view.Epoch()}, nil
		case bucket.RefusalEpoch > deletion.knownEpoch:
			return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_EMPTY,
				"bucket %q has objects, retained versions or delete markers", bucket.Name)
		case !bucket.IsUnsealing && (!bucket.IsSealing || (bucket.SealGeneration > deletion.generation)):
			return nil, protocol.Errorf(protocol.Code_UNAVAILABLE,
				"bucket %q was not deleted, because not every shard confirmed that it is empty", bucket.Name)
		}
		epoch = view.Epoch() + 1
	}
}

// runDeletions carries out the deletions that the map shows in progress, whichever leader began them.
func (s *Service) runDeletions() {
	changed, unsubscribe := s.options.Router.Subscribe()
	defer unsubscribe()
	ticker := time.NewTicker(planInterval)
	defer ticker.Stop()
	isRunning := map[protocol.BucketID]bool{}
	finished := make(chan protocol.BucketID, maxConcurrentDeletions)
	for {
		select {
		case <-changed:
		case <-ticker.C:
		case bucketID := <-finished:
			delete(isRunning, bucketID)
		case <-s.ctx.Done():
			return
		}
		view, _, err := s.getLeaderView()
		if err != nil {
			continue
		}
		for _, bucket := range view.Buckets() {
			if !isDeletionInProgress(bucket) || isRunning[bucket.Id] || len(isRunning) == maxConcurrentDeletions {
				continue
			}
			isRunning[bucket.Id] = true
			s.workers.Go(func() {
				err := s.runDeletionStep(bucket, view.Settings())
				if (err != nil) && (s.ctx.Err() == nil) {
					s.options.Logger.Warn("bucket deletion will be retried", "bucket", bucket.Name, "error", err)
					_ = async.Sleep(s.ctx, sealRetryInterval)
				}
				finished <- bucket.Id
			})
		}
	}
}

// runDeletionStep seals or unseals a bucket on every shard, and records the result in the map.
func (s *Service) runDeletionStep(bucket *protocol.Bucket, settings *protocol.Settings) error {
	result := roundSucceeded
	err := s.runRound(bucket, settings)
	switch {
	case err == nil:
	case protocol.GetCode(err) == protocol.Code_BUCKET_NOT_EMPTY:
		result = roundRefused
	case s.ctx.Err() != nil:
		return err
	default:
		// Giving up voids the seals, so the shards that did answer do not wait for the others.
		s.options.Logger.Warn("bucket deletion failed", "bucket", bucket.Name, "error", err)
		result = roundFailed
	}
	_, err = s.commit(s.ctx, &change{apply: func(d *draft) error {
		d.advanceDeletion(bucket.Id, bucket.SealGeneration, result)
		return nil
	}})
	return err
}

func (s *Service) runRound(bucket *protocol.Bucket, settings *protocol.Settings) error {
	ctx, cancel := context.WithTimeout(s.ctx, sealTimeout)
	defer cancel()
	command := &protocol.Command{BucketId: bucket.Id}
	if bucket.IsUnsealing {
		unseal := &protocol.UnsealBucket{Generation: bucket.SealGeneration}
		command.Operation = &protocol.Command_UnsealBucket{UnsealBucket: unseal}
		return s.proposeToAllShards(ctx, settings.ShardCount, command)
	}
	seal := &protocol.SealBucket{Generation: bucket.SealGeneration}
	command.Operation = &protocol.Command_SealBucket{SealBucket: seal}
	// A seal delays requests, so none is sent unless every shard is reachable and holds no object.
	probe := command.CloneVT()
	probe.GetSealBucket().IsProbe = true
	err := s.proposeToAllShards(ctx, settings.ShardCount, probe)
	if err != nil {
		return err
	}
	return s.proposeToAllShards(ctx, settings.ShardCount, command)
}

// proposeToAllShards returns the first error, and then cancels the other proposals.
func (s *Service) proposeToAllShards(ctx context.Context, shardCount uint32, command *protocol.Command) error {
	calls, ctx := errgroup.WithContext(ctx)
	for shardID := range protocol.ShardID(shardCount) {
		message := &protocol.ProposeRequest{ShardId: shardID, Command: command}
		request := rpc.Request{Method: protocol.Method_PROPOSE, Message: message}
		calls.Go(func() error { return s.options.Router.CallGroup(ctx, shardID, request) })
	}
	return calls.Wait()
}
