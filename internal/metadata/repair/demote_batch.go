package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// A batch is sent at either limit. They bound its memory, and the requests that wait at one storage server.
	maxBatchStripes      = 16 << 10
	maxRequestsPerSource = 8
	// maxConcurrentDemotions bounds the log entries that foreground writes can find ahead of them.
	maxConcurrentDemotions = 128
	copyTimeout            = 15 * time.Second
)

// demotionBatch collects the moves of all shards that a server leads. A stripe's fragments move together, with one
// log entry, and the fragments of one flash disk move with few requests.
type demotionBatch struct {
	service   *Service
	demotions []*demotion
	// requests is indexed by the ID of the source disk.
	requests map[protocol.DiskID][]*copyRequest
}

// demotion is the move of one stripe. Its plan lists the fragments that have been staged.
type demotion struct {
	leader *leader
	plan   *protocol.ReplaceFragments
}

type copyRequest struct {
	message    protocol.CopyFragmentsRequest
	response   protocol.CopyFragmentsResponse
	totalBytes int
	// demotions[i] is the owner of message.Copies[i].
	demotions []*demotion
}

// addStripe plans the move of the stripe's reachable fragments on flash, and returns those that have a target.
func (b *demotionBatch) addStripe(l *leader, stripe *protocol.Stripe) (planned protocol.FragmentSet) {
	topology := l.topology.Load()
	health := topology.evaluateStripe(inspection{stripe: stripe})
	// A move would make the concurrent repair of the stripe fail.
	if health.misplaced != 0 {
		return 0
	}
	added := &demotion{leader: l, plan: &protocol.ReplaceFragments{Expected: stripe}}
	diskIDs := slices.Clone(stripe.DiskIds)
	isFull := false
	for fragmentIndex, sourceID := range stripe.DiskIds {
		if topology.view.Disk(sourceID).GetClass() != placement.Flash || health.unavailable.HasIndex(fragmentIndex) {
			continue
		}
		copied := &protocol.FragmentCopy{Stripe: stripe, FragmentIndex: uint32(fragmentIndex)}
		request := b.findRequest(l, diskIDs, copied)
		if request == nil {
			continue
		}
		if planned == 0 {
			added.plan.AttemptId = l.newReplacementAttemptID(stripe)
			b.demotions = append(b.demotions, added)
		}
		planned |= 1 << fragmentIndex
		diskIDs[fragmentIndex] = request.message.DiskId
		copied.AttemptId = added.plan.AttemptId
		request.message.Copies = append(request.message.Copies, copied)
		request.demotions = append(request.demotions, added)
		request.totalBytes += copied.ComputeCostBytes()
		isFull = isFull || len(b.requests[sourceID]) > maxRequestsPerSource
	}
	if isFull || len(b.demotions) >= maxBatchStripes {
		b.flush()
	}
	return planned
}

// findRequest returns a request with room for a fragment of the stripe on diskIDs, or nil if it has no valid target.
// It prefers the source's own server, which needs no network and leaves the failure domains as they are.
func (b *demotionBatch) findRequest(l *leader, diskIDs []protocol.DiskID, copied *protocol.FragmentCopy) *copyRequest {
	topology := l.topology.Load()
	fragmentIndex := int(copied.FragmentIndex)
	source := topology.view.Disk(diskIDs[fragmentIndex])
	isExcluded := func(targetID protocol.DiskID) bool {
		return !topology.isDemotionTarget(diskIDs, fragmentIndex, targetID) || l.refusals.hasRefused(targetID)
	}
	for _, request := range b.requests[source.Id] {
		hasRoom := request.totalBytes+copied.ComputeCostBytes() <= protocol.MaxCopyBytes
		if hasRoom && !isExcluded(request.message.DiskId) {
			return request
		}
	}
	targetID := topology.picker.PickOnNode(source.NodeId, placement.HardDisk)
	if isExcluded(targetID) {
		targetID, _ = l.pickTargetInClass(placement.HardDisk, diskIDs, fragmentIndex, isExcluded)
	}
	if targetID == 0 {
		return nil
	}
	request := &copyRequest{message: protocol.CopyFragmentsRequest{DiskId: targetID}}
	if b.requests == nil {
		b.requests = map[protocol.DiskID][]*copyRequest{}
	}
	b.requests[source.Id] = append(b.requests[source.Id], request)
	return request
}

func (t *topology) isDemotionTarget(diskIDs []protocol.DiskID, fragmentIndex int, targetID protocol.DiskID) bool {
	return placement.HasRoomInClass(t.view.Disk(targetID), placement.HardDisk) &&
		!t.exceedsProvisionalLimit(diskIDs, fragmentIndex, targetID) &&
		t.picker.KeepsSpread(diskIDs, fragmentIndex, targetID)
}

// flush stages the copies, commits those that succeeded, and empties the batch. The others stay on flash.
func (b *demotionBatch) flush() {
	var requests []*copyRequest
	for _, sourceRequests := range b.requests {
		requests = append(requests, sourceRequests...)
	}
	var sending sync.WaitGroup
	for _, request := range requests {
		sending.Go(func() { b.sendRequest(request) })
	}
	sending.Wait()
	for _, request := range requests {
		request.addStagedFragments()
	}
	var commits errgroup.Group
	commits.SetLimit(maxConcurrentDemotions)
	for _, staged := range b.demotions {
		commits.Go(staged.commit)
	}
	b.logFailure(commits.Wait())
	b.demotions = nil
	b.requests = nil
}

func (b *demotionBatch) sendRequest(request *copyRequest) {
	s := b.service
	ctx, cancel := context.WithTimeout(s.ctx, copyTimeout)
	defer cancel()
	_, err := s.options.Router.Pool().Call(ctx, s.selectAddress(request.message.DiskId), rpc.Request{
		Method: protocol.Method_COPY_FRAGMENTS, Message: &request.message, Response: &request.response,
	})
	if err != nil {
		request.response.IsStaged = nil
		s.refusals.recordError(err)
	}
	b.logFailure(err)
}

func (b *demotionBatch) logFailure(err error) {
	if err != nil && b.service.ctx.Err() == nil {
		b.service.options.Logger.Warn("moves to hard disks failed and will be retried", "error", err)
	}
}

func (r *copyRequest) addStagedFragments() {
	for index, owner := range r.demotions {
		if index < len(r.response.IsStaged) && r.response.IsStaged[index] {
			owner.plan.FragmentIndexes = append(owner.plan.FragmentIndexes, r.message.Copies[index].FragmentIndex)
			owner.plan.DiskIds = append(owner.plan.DiskIds, r.message.DiskId)
		}
	}
}

// commit succeeds also if the stripe has been deleted or moved meanwhile. The copies are then collected.
func (d *demotion) commit() error {
	if len(d.plan.DiskIds) == 0 {
		return nil
	}
	err := d.leader.commitPlan(d.plan)
	if err == nil {
		d.leader.countMove(d.plan, purposeDemotion)
	}
	code := protocol.GetCode(err)
	if code == protocol.Code_NOT_FOUND || code == protocol.Code_PRECONDITION_FAILED {
		return nil
	}
	return err
}
