package repair

import (
	"context"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A count checks every fragment of a suspect disk. It records the set of those disks in the shard's log before
// and after its scan, so the next leader continues their repair without an audit.

// maxReportedSuspects bounds a heartbeat. With more, as after the restart of a large cluster, a shard reports that it
// cannot name them yet.
const maxReportedSuspects = 1024

// loadSuspects waits until the entries of earlier terms are applied, and adopts the suspect disks that they recorded.
func (l *leader) loadSuspects() {
	for (l.confirmLeadership(l.ctx) != nil) && (l.ctx.Err() == nil) {
		_ = async.Sleep(l.ctx, leadershipPollInterval)
	}
	disks := diskSet{}
	maps.Copy(disks, l.machine.GetStats().SuspectDisks)
	// After the shard's recovery any fragment may have moved, so the first count checks them all. After any recovery,
	// even a confirmed one, stripes may reference removed disks.
	topology := l.topology.Load()
	isUnconfirmed := topology.view.Group(l.shardID).HasUnconfirmedRecovery()
	for _, disk := range topology.view.Disks() {
		if isUnconfirmed || (topology.health[disk.Id].isRemoved() && topology.view.HasRecoveryAfter(0)) {
			disks[disk.Id] = true
		}
	}
	l.addSuspects(disks)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasLoadedSuspects = true
}

// reportSuspectsLocked adds the disks that may lack fragments without the map saying so: the suspect ones, and the
// reopened ones without a first audit.
func (l *leader) reportSuspectsLocked(report *protocol.RepairReport) {
	if !l.hasLoadedSuspects {
		return
	}
	topology := l.topology.Load()
	stats := l.machine.GetStats()
	diskIDs := l.listUnauditedDisksLocked(topology, stats, maxReportedSuspects+1)
	if len(diskIDs) > 0 {
		report.IsCountIncomplete = true
	}
	for _, suspects := range []diskSet{l.suspectDisks, l.countedSuspects, stats.SuspectDisks} {
		for diskID := range suspects {
			if (topology.view.Disk(diskID) != nil) && !topology.isAbsent(diskID) {
				diskIDs = append(diskIDs, diskID)
			}
		}
	}
	slices.Sort(diskIDs)
	diskIDs = slices.Compact(diskIDs)
	if len(diskIDs) <= maxReportedSuspects {
		report.SuspectDiskIds = diskIDs
		report.OpenCountSum = topology.getOpenCountSum()
	}
}

// addSuspects has disks checked by the next count.
func (l *leader) addSuspects(disks diskSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.Copy(l.suspectDisks, disks)
}

// markSuspect is addSuspects that also starts a count.
func (l *leader) markSuspect(disks diskSet) {
	l.addSuspects(disks)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.invalidateCountLocked()
}

// takeReachableSuspects removes the reachable and the removed disks from suspectDisks and returns them.
// Only a count calls it.
func (l *leader) takeReachableSuspects() diskSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken := diskSet{}
	topology := l.topology.Load()
	for diskID := range l.suspectDisks {
		health := topology.health[diskID]
		if !health.isUnreachable || health.isRemoved() {
			taken[diskID] = true
			delete(l.suspectDisks, diskID)
		}
	}
	l.countedSuspects = maps.Clone(taken)
	return taken
}

// recountRenewedSuspectsLocked invalidates a count that found only countedDisks suspect, if an audit has meanwhile
// found damage on another reachable one. The count may already have passed that fragment.
func (l *leader) recountRenewedSuspectsLocked(countedDisks diskSet) {
	health := l.topology.Load().health
	for diskID := range l.suspectDisks {
		if !countedDisks[diskID] && !health[diskID].isUnreachable {
			l.invalidateCountLocked()
			return
		}
	}
}

// listClearedDisks returns the disks that are suspect only in the log. No count may be scanning.
func (l *leader) listClearedDisks() (diskIDs []protocol.DiskID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for diskID := range l.machine.GetStats().SuspectDisks {
		if !l.suspectDisks[diskID] {
			diskIDs = append(diskIDs, diskID)
		}
	}
	return diskIDs
}

// recordAudits adds the unrecorded suspect disks to record, and proposes it unless it is empty.
func (l *leader) recordAudits(ctx context.Context, record *protocol.RecordAudits) error {
	stats := l.machine.GetStats()
	l.mutex.Lock()
	for diskID := range l.suspectDisks {
		if !stats.DiskAudits[diskID].IsSuspect && (stats.FencedDisks[diskID] != protocol.State_STATE_REMOVED) {
			record.SuspectDiskIds = append(record.SuspectDiskIds, diskID)
		}
	}
	l.mutex.Unlock()
	if record.SizeVT() == 0 {
		return nil
	}
	// A record that is based on an earlier term could clear a disk that a later leader has found suspect.
	err := l.checkTerm()
	if err != nil {
		return err
	}
	return l.proposeCommand(ctx, &protocol.Command{Operation: &protocol.Command_RecordAudits{RecordAudits: record}})
}
