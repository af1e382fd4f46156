package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// promptAuditFragmentsPerSecond applies to a whole metadata server.
	promptAuditFragmentsPerSecond = 50_000
	// maxDirectRepairs is the most damaged stripes in a batch that do not justify a round.
	maxDirectRepairs = 8
)

// reopening is a disk that has been opened again, and so may have been rolled back. Its recent fragments are audited
// at once, and again when the stripes that were staged on it before are committed or aborted.
// Its digests cover the rest.
type reopening struct {
	openCount uint64
	// firstUnixMs is the issue time from which the audits check the disk's fragments.
	firstUnixMs int64
	// dueAt is the time of the next audit, and finalAt that of the last.
	dueAt, finalAt time.Time
	// isAudited means that the last audit has ended. It stays set until the log has recorded that.
	isAudited bool
}

// runPromptAudits audits the disks that have been reopened since the shard last recorded their audit.
func (l *leader) runPromptAudits() {
	reopenings := map[protocol.DiskID]*reopening{}
	// The delay keeps an audit away from the backlog after an election, and merges disks that open together.
	for async.Sleep(l.ctx, l.topology.Load().getRetryInterval()) == nil {
		reopenings = l.findReopenings(reopenings)
		err := l.auditReopenings(reopenings)
		if err != nil {
			l.logFailure(l.ctx, "audit", err)
		}
		if len(reopenings) == 0 {
			_ = async.WaitForSignal(l.ctx, l.auditSignal, l.topology.Load().view.Settings().RepairDelay())
		}
	}
}

// needsAudit reports whether disk has been reopened since the shard recorded its audit.
func (t *topology) needsAudit(disk *protocol.Disk, recorded shard.DiskAudit) bool {
	// No stripe predates the first opening. A recovery of the map can lower the count.
	return !t.health[disk.Id].isRemoved() && (disk.OpenCount > 1) && (disk.OpenCount != recorded.OpenCount)
}

// findReopenings returns the unrecorded reopenings by disk ID, with the progress of those in previous.
func (l *leader) findReopenings(previous map[protocol.DiskID]*reopening) map[protocol.DiskID]*reopening {
	topology := l.topology.Load()
	settings := topology.view.Settings()
	audits := l.machine.GetStats().DiskAudits
	reopenings := map[protocol.DiskID]*reopening{}
	for _, disk := range topology.listReopenedDisks() {
		if !topology.needsAudit(disk, audits[disk.Id]) {
			continue
		}
		found := previous[disk.Id]
		if found == nil {
			found = &reopening{firstUnixMs: l.computeIssueTime(settings.ComputeRecentAge())}
		}
		if found.openCount != disk.OpenCount {
			// The disk's digests end at the digest age before its registration, or later, however late this audit is.
			if disk.OpenedUnixMs != 0 {
				found.firstUnixMs = min(found.firstUnixMs, disk.OpenedUnixMs-settings.ComputeRecentAge().Milliseconds())
				found.firstUnixMs = max(found.firstUnixMs, 0)
			}
			found.openCount = disk.OpenCount
			found.isAudited = false
			found.dueAt = time.Now()
			found.finalAt = time.Now().Add(settings.StageTimeout() * 3 / 2)
		}
		reopenings[disk.Id] = found
	}
	return reopenings
}

// auditReopenings audits the reachable disks that are due, and records those that need no further audit.
func (l *leader) auditReopenings(reopenings map[protocol.DiskID]*reopening) error {
	startTime := time.Now()
	disks := diskSet{}
	firstUnixMs := int64(protocol.MaxIssueUnixMs)
	topology := l.topology.Load()
	for diskID, reopened := range reopenings {
		if reopened.isAudited || startTime.Before(reopened.dueAt) || topology.health[diskID].isUnreachable {
			continue
		}
		disks[diskID] = true
		firstUnixMs = min(firstUnixMs, reopened.firstUnixMs)
	}
	err := l.auditDisks(disks, firstUnixMs, l.promptAuditLimiter)
	if err != nil {
		return err
	}
	record := &protocol.RecordAudits{}
	for diskID, reopened := range reopenings {
		if disks[diskID] {
			l.mutex.Lock()
			l.auditedOpenCounts[diskID] = reopened.openCount
			l.mutex.Unlock()
			reopened.dueAt = reopened.finalAt
			reopened.isAudited = !startTime.Before(reopened.finalAt)
		}
		if reopened.isAudited {
			audited := &protocol.AuditedDisk{DiskId: diskID, OpenCount: reopened.openCount}
			record.AuditedDisks = append(record.AuditedDisks, audited)
		}
	}
	if len(record.AuditedDisks) == 0 {
		return nil
	}
	return l.recordAudits(l.ctx, record)
}

// auditDisks checks that disks have the shard's fragments that were issued from firstUnixMs on.
// It removes the disks that do not answer from disks.
func (l *leader) auditDisks(disks diskSet, firstUnixMs int64, limiter *rate.Limiter) error {
	diskIDs := slices.Collect(maps.Keys(disks))
	readPage := func(db *pebble.DB, cursor []byte, limit int) ([]shard.StripeRecord, []byte, error) {
		return l.machine.ScanStagedStripes(db, diskIDs, cursor, limit)
	}
	firstID := protocol.ComputeFirstFragmentID(firstUnixMs).AttemptID()
	_, err := l.scanPages(l.ctx, firstID[:], readPage, func(records []shard.StripeRecord) error {
		tokenCount := 0
		for _, record := range records {
			for _, diskID := range record.Stripe.DiskIds {
				if disks[diskID] {
					tokenCount++
				}
			}
		}
		err := limiter.WaitN(l.ctx, tokenCount)
		if err != nil {
			return err
		}
		inspections, err := l.inspectStripes(l.ctx, listStripes(records), checkScope{disks: disks})
		if err != nil {
			return err
		}
		unansweredDisks := diskSet{}
		for _, inspected := range inspections {
			inspected.addDisksTo(unansweredDisks, inspected.unanswered)
		}
		for diskID := range unansweredDisks {
			delete(disks, diskID)
		}
		l.handleDamage(l.ctx, inspections)
		return nil
	})
	return err
}

// handleDamage repairs a few damaged stripes at once. If there are many, or one
// stays damaged, it leaves their disks to a round, which orders and retries the repairs.
func (l *leader) handleDamage(ctx context.Context, inspections []inspection) (hasRemainingDamage bool) {
	inspections = slices.DeleteFunc(inspections, inspection.isUndamaged)
	if len(inspections) <= maxDirectRepairs {
		inspections = l.repairDirectly(ctx, inspections)
	}
	if len(inspections) > 0 {
		l.recordDamage(inspections)
	}
	return len(inspections) > 0
}

// repairDirectly returns the inspections of the stripes that it could not repair.
func (l *leader) repairDirectly(ctx context.Context, inspections []inspection) []inspection {
	group := &rebuildGroup{leader: l, purpose: purposeRepair}
	for index, inspected := range inspections {
		l.logger.Warn("found a stripe with missing or corrupt fragments",
			"attempt", protocol.AttemptID(inspected.stripe.AttemptId), "count", inspected.damaged.CountFragments())
		health := l.topology.Load().evaluateStripe(inspected)
		plan := l.planRepair(health)
		if len(plan.GetDiskIds()) < health.misplaced.CountFragments() {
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
