package repair

import (
	"context"
	"slices"

	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/shard"
)

// Audit rates apply to a whole metadata server.
const (
	promptAuditFragmentsPerSecond     = 50_000
	continuousAuditFragmentsPerSecond = 5_000
	// maxDirectRepairs is the most damaged stripes in a batch that do not justify a round.
	maxDirectRepairs = 8
)

// runPromptAudits audits the disks that may have been rolled back, as soon as they are reachable.
func (l *leader) runPromptAudits() {
	// The delay keeps an audit away from the backlog after an election, and merges disks that open together.
	for async.Sleep(l.ctx, l.topology.Load().getRetryInterval()) == nil {
		disks := l.takeReachableDisks(l.unauditedDisks)
		if len(disks) == 0 {
			_ = async.WaitForSignal(l.ctx, l.auditSignal, l.topology.Load().view.Settings().RepairDelay())
			continue
		}
		unansweredDisks, err := l.auditDisks(disks, l.promptAuditLimiter)
		if err != nil {
			unansweredDisks = disks
		}
		l.addDisks(l.unauditedDisks, unansweredDisks)
	}
}

// repeatAudit audits reopened disks again, once the stripes that were staged on them before are committed or aborted.
func (l *leader) repeatAudit(diskIDs []uint32) {
	if async.Sleep(l.ctx, l.topology.Load().view.Settings().StageTimeout()*3/2) != nil {
		return
	}
	disks := diskSet{}
	for _, diskID := range diskIDs {
		disks[diskID] = true
	}
	l.addDisks(l.unauditedDisks, disks)
	async.Notify(l.auditSignal)
}

// runContinuousAudit audits one shard after another, pausing for repair_delay between cycles.
func (s *Service) runContinuousAudit() {
	limiter := rate.NewLimiter(continuousAuditFragmentsPerSecond, maxPageFragments)
	s.runCycles("audit", func(l *leader) error {
		disks := diskSet{}
		for diskID, health := range s.topology.Load().health {
			if !health.isUnreachable {
				disks[diskID] = true
			}
		}
		_, err := l.auditDisks(disks, limiter)
		return err
	})
}

// runCycles calls visit for each led shard in turn, and pauses for repair_delay before each cycle.
func (s *Service) runCycles(activity string, visit func(*leader) error) {
	for async.Sleep(s.ctx, s.topology.Load().view.Settings().RepairDelay()) == nil {
		for _, l := range s.listLeaders() {
			err := visit(l)
			if err != nil {
				l.logFailure(l.ctx, activity, err)
			}
		}
	}
}

// auditDisks checks that disks have the shard's fragments, and returns those that did not answer.
func (l *leader) auditDisks(disks diskSet, limiter *rate.Limiter) (diskSet, error) {
	unansweredDisks := diskSet{}
	_, err := l.scanStripes(l.ctx, func(records []shard.StripeRecord) error {
		// A stripe costs one token even if none of its fragments is checked.
		tokenCount := 0
		for _, record := range records {
			checkedCount := 0
			for _, diskID := range record.Stripe.DiskIds {
				if disks[diskID] {
					checkedCount++
				}
			}
			tokenCount += max(checkedCount, 1)
		}
		if err := limiter.WaitN(l.ctx, tokenCount); err != nil {
			return err
		}
		inspections, err := l.inspectStripes(l.ctx, listStripes(records), checkScope{disks: disks})
		if err != nil {
			return err
		}
		for _, inspected := range inspections {
			inspected.addDisksTo(unansweredDisks, inspected.unanswered)
		}
		for diskID := range unansweredDisks {
			delete(disks, diskID)
		}
		l.handleDamage(l.ctx, inspections)
		return nil
	})
	if err != nil {
		l.addDisks(disks, unansweredDisks)
	}
	return unansweredDisks, err
}

// handleDamage repairs a few damaged stripes at once. If there are many, or one
// stays damaged, it leaves their disks to a round, which orders and retries the repairs.
func (l *leader) handleDamage(ctx context.Context, inspections []inspection) {
	inspections = slices.DeleteFunc(inspections, inspection.isUndamaged)
	if len(inspections) <= maxDirectRepairs {
		inspections = l.repairDirectly(ctx, inspections)
	}
	if len(inspections) > 0 {
		l.recordDamage(inspections)
	}
}

// repairDirectly returns the inspections of the stripes that it could not repair.
func (l *leader) repairDirectly(ctx context.Context, inspections []inspection) []inspection {
	group := &rebuildGroup{leader: l, purpose: purposeRepair}
	for index, inspected := range inspections {
		l.logger.Warn("found a stripe with missing or corrupt fragments",
			"attempt", protocol.AttemptID(inspected.stripe.AttemptId), "count", inspected.damaged.countFragments())
		health := l.topology.Load().evaluateStripe(inspected)
		plan := l.planRepair(health)
		if len(plan.GetDiskIds()) < health.misplaced.countFragments() {
			continue
		}
		err := group.startRebuild(ctx, plan, health.computePriority(), func() { inspections[index].damaged = 0 })
		if err != nil {
			break
		}
	}
	group.waitForRebuilds()
	return slices.DeleteFunc(inspections, inspection.isUndamaged)
}
