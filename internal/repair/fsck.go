package repair

import (
	"cmp"
	"context"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// A page's size counts objects and stripes.
	checkPageSize         = 4096
	verifiedCheckPageSize = 512
	maxListedObjects      = 100
)

func (s *Service) handleCheckShard(ctx context.Context, _ *rpc.Call, request *protocol.CheckShardRequest) (rpc.Message, error) {
	if shardCount := s.topology.Load().view.Settings().ShardCount; request.ShardId >= shardCount {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "shard ID %d is not below shard_count %d", request.ShardId, shardCount)
	}
	stoppingError := protocol.Errorf(protocol.Code_UNAVAILABLE, "the repair service is stopping")
	s.mutex.Lock()
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		return nil, stoppingError
	}
	s.workers.Add(1)
	s.mutex.Unlock()
	defer s.workers.Done()

	r, err := s.findLedReplica(request.ShardId)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(s.ctx, cancel)()
	defer cancel()
	response, err := r.checkObjects(ctx, request)
	if s.ctx.Err() != nil {
		return nil, stoppingError
	}
	return response, err
}

// checkObjects checks one page of current versions. A fragment whose disk does not answer counts as missing.
func (r replica) checkObjects(ctx context.Context, request *protocol.CheckShardRequest) (*protocol.CheckShardResponse, error) {
	if err := r.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	pageSize := checkPageSize
	if request.VerifyData {
		pageSize = verifiedCheckPageSize
	}
	objects, cursor, err := r.machine.ScanObjects(r.options.Host.DB(), request.Cursor, pageSize)
	if err != nil {
		return nil, err
	}
	var stripes []*protocol.Stripe
	for _, object := range objects {
		stripes = append(stripes, object.Stripes...)
	}
	inspections, err := r.inspectStripes(ctx, stripes, checkScope{verifyData: request.VerifyData})
	if err := cmp.Or(err, r.confirmLeadership(ctx)); err != nil {
		return nil, err
	}
	response := &protocol.CheckShardResponse{ObjectCount: uint64(len(objects)), Cursor: cursor}
	for _, object := range objects {
		isUnreadable := false
		for _, inspected := range inspections[:len(object.Stripes)] {
			if missing := inspected.damaged | inspected.unanswered; missing != 0 {
				response.DegradedStripeCount++
				isUnreadable = isUnreadable || inspected.countSpareFragments(missing) < 0
			}
		}
		inspections = inspections[len(object.Stripes):]
		if !isUnreadable {
			continue
		}
		if response.UnreadableObjectCount++; len(response.UnreadableObjects) < maxListedObjects {
			bucketName := cmp.Or(r.options.Router.View().Bucket(object.BucketID).GetName(), fmt.Sprint("#", object.BucketID))
			response.UnreadableObjects = append(response.UnreadableObjects, bucketName+"/"+object.Key)
		}
	}
	return response, nil
}
