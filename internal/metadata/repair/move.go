package repair

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A metadata server does not know the rebuilds of the others, so a target that it finds idle may have a queue.
// Such a target declines a repair, which then tries another. So no repair waits while a valid target is idle.
const (
	// The first immediateTryCount targets are tried without a pause. Each later one adds declineBackoff.
	immediateTryCount = 4
	declineBackoff    = 10 * time.Millisecond
	maxDeclineBackoff = 250 * time.Millisecond
	// After maxDeclinedTime a repair is queued at its target, so that smaller fragments cannot starve it.
	maxDeclinedTime = time.Minute
	// A repair that maxRefusalCount targets have refused is left to the next round.
	maxRefusalCount = 8
)

// move executes one plan.
type move struct {
	*leader
	plan *protocol.ReplaceFragments
	// source is the descriptor through which the fragments are read.
	source  *protocol.Stripe
	purpose string
	// address is that of the first target's server, from acquireTarget to releaseTarget.
	address string
}

func (m *move) acquireTarget() {
	m.address = m.selectAddress(m.plan.DiskIds[0])
	m.rebuildLoad.addCount(m.address, 1)
}

func (m *move) releaseTarget() { m.rebuildLoad.addCount(m.address, -1) }

// moveFragments has the first target's server stage new copies of the fragments, and commits them.
// It does nothing if the stripe has changed. Copies that are not committed are collected like any others.
func (m *move) moveFragments() error {
	stripe := m.plan.Expected
	present, err := m.findStripe(stripe)
	if (present == nil) || !shard.HasSameLocations(present, stripe) {
		return err
	}
	err = m.stageFragments()
	if err == nil {
		err = m.commitPlan(m.plan)
	}
	if err != nil {
		return err
	}
	m.countMove(m.plan, m.purpose)
	if m.purpose == purposeRepair {
		m.updateReport(func(report *protocol.RepairReport) {
			report.RepairedFragmentCount += uint64(len(m.plan.DiskIds))
			report.RepairedBytes += uint64(len(m.plan.DiskIds) * stripe.FragmentSize())
		})
	}
	return nil
}

// stageFragments replaces the targets of a repair that refuse. The next plans of any purpose avoid them.
func (m *move) stageFragments() error {
	for refusalCount := 1; ; refusalCount++ {
		err := m.stageOnIdleServer()
		targetIndex := slices.Index(m.plan.DiskIds, m.refusals.recordError(err))
		if (targetIndex < 0) || (m.purpose != purposeRepair) || (refusalCount == maxRefusalCount) {
			return err
		}
		m.changeTarget(targetIndex)
		if m.refusals.hasRefused(m.plan.DiskIds[targetIndex]) {
			return err
		}
	}
}

// stageOnIdleServer may change the first target of a repair.
func (m *move) stageOnIdleServer() error {
	startTime := time.Now()
	for tryCount := 1; ; tryCount++ {
		mayDecline := (m.purpose == purposeRepair) && (time.Since(startTime) < maxDeclinedTime)
		isDeclined, err := m.requestRebuild(mayDecline)
		if !isDeclined || (err != nil) {
			return err
		}
		backoff := min(time.Duration(tryCount+1-immediateTryCount)*declineBackoff, maxDeclineBackoff)
		if backoff > 0 {
			_ = async.Sleep(m.ctx, async.AddJitter(backoff, 50, 150)) // The next request fails once m.ctx has ended.
		}
		m.changeTarget(0)
	}
}

func (m *move) requestRebuild(mayDecline bool) (isDeclined bool, _ error) {
	plan := m.plan
	plan.AttemptId = m.newReplacementAttemptID(plan.Expected)
	ctx, cancel := context.WithTimeout(m.ctx, rebuildTimeout)
	defer cancel()
	request := &protocol.RebuildFragmentsRequest{
		Stripe: m.source, AttemptId: plan.AttemptId, FragmentIndexes: plan.FragmentIndexes, DiskIds: plan.DiskIds,
		MayDecline: mayDecline,
	}
	if m.purpose == purposeRepair {
		request.ReservedRatio = m.computeRebuildReserve(plan.Expected)
	}
	response := &protocol.RebuildFragmentsResponse{}
	_, err := m.options.Router.Pool().Call(ctx, m.selectAddress(plan.DiskIds[0]), rpc.Request{
		Method: protocol.Method_REBUILD_FRAGMENTS, Message: request, Response: response,
	})
	return response.IsDeclined, err
}

// changeTarget picks plan.DiskIds[targetIndex] again. It keeps the present one if none is valid.
func (m *move) changeTarget(targetIndex int) {
	fragmentIndex := int(m.plan.FragmentIndexes[targetIndex])
	diskIDs := shard.RelocateFragments(m.plan.Expected, m.plan).DiskIds
	diskIDs[fragmentIndex] = m.plan.Expected.DiskIds[fragmentIndex]
	diskID, isFound := m.pickRepairTarget(diskIDs, fragmentIndex, m.computeRebuildReserve(m.plan.Expected))
	if isFound {
		m.releaseTarget()
		m.plan.DiskIds[targetIndex] = diskID
		m.acquireTarget()
	}
}
