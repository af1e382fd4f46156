package control

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	maxConcurrentDeletions = 16
	// sealTimeout bounds one round over the shards. A failed round is repeated.
	sealTimeout       = 10 * time.Second
	sealRetryInterval = 200 * time.Millisecond
)

// deleteBucket starts a deletion and waits for its result, which any later leader can produce as well.
func (s *Service) deleteBucket(ctx context.Context, call *rpc.Call, request *protocol.DeleteBucketRequest) (rpc.Message, error) {
	if err := s.authorizeChange(call.KeyID()); err != nil {
		return nil, err
	}
	var generation uint64
	epoch, err := s.commit(ctx, &change{apply: func(d *draft) (err error) {
		generation, err = d.beginDeletion(request)
		return err
	}})
	if err != nil {
		return nil, err
	}
	for {
		view, err := s.options.Router.WaitForView(ctx, epoch)
		if err != nil {
			return nil, protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "the deletion of bucket %d has not ended: %v", request.BucketId, err)
		}
		switch bucket := view.Bucket(request.BucketId); {
		case view.IsBucketDeleted(request.BucketId):
			return &protocol.MapChange{Epoch: view.Epoch()}, nil
		case !isDeletionInProgress(bucket) || bucket.IsSealing && bucket.SealGeneration > generation:
			return nil, protocol.Errorf(protocol.Code_BUCKET_NOT_EMPTY, "bucket %q is not empty", bucket.Name)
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
	isRunning := map[uint32]bool{}
	finished := make(chan uint32, maxConcurrentDeletions)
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
				if err := s.runDeletionStep(bucket, view.Settings().ShardCount); err != nil && s.ctx.Err() == nil {
					s.options.Logger.Warn("bucket deletion will be retried", "bucket", bucket.Name, "error", err)
					_ = async.Sleep(s.ctx, sealRetryInterval)
				}
				finished <- bucket.Id
			})
		}
	}
}

// runDeletionStep seals or unseals a bucket on every shard, and records the result in the map.
func (s *Service) runDeletionStep(bucket *protocol.Bucket, shardCount uint32) error {
	command := &protocol.Command{BucketId: bucket.Id, Operation: &protocol.Command_SealBucket{SealBucket: &protocol.SealBucket{Generation: bucket.SealGeneration}}}
	if bucket.IsUnsealing {
		command.Operation = &protocol.Command_UnsealBucket{UnsealBucket: &protocol.UnsealBucket{Generation: bucket.SealGeneration}}
	}
	ctx, cancel := context.WithTimeout(s.ctx, sealTimeout)
	defer cancel()
	calls, ctx := errgroup.WithContext(ctx)
	for shardID := range shardCount {
		calls.Go(func() error {
			return s.options.Router.CallGroup(ctx, shardID, rpc.Request{Method: protocol.Method_PROPOSE, Message: &protocol.ProposeRequest{ShardId: shardID, Command: command}})
		})
	}
	err := calls.Wait()
	isRefused := bucket.IsSealing && protocol.GetCode(err) == protocol.Code_BUCKET_NOT_EMPTY
	if err != nil && !isRefused {
		return err
	}
	_, err = s.commit(s.ctx, &change{apply: func(d *draft) error {
		d.advanceDeletion(bucket.Id, bucket.SealGeneration, isRefused)
		return nil
	}})
	return err
}
