package multiraft

// A snapshot's size is not known in advance, so its receiver checks the space at each chunk.
// See docs/internals/formats/raft.md#full-disks.

import (
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A refused snapshot is sent again after minRefusalDelay, plus its duration x refusalDelayFactor for each local group.
// So refused transfers take a bounded share of the time, however many groups have one.
const (
	minRefusalDelay    = 5 * time.Second
	maxRefusalDelay    = 10 * time.Minute
	refusalDelayFactor = 4
)

// snapshotBudget is the space that an incoming snapshot may use.
type snapshotBudget struct {
	// isOptional is set if the group can commit without the replica, which must then leave the reserve free.
	isOptional bool
	// replacedBytes is the size of the rows that the installation will delete.
	replacedBytes uint64
}

func (h *Host) computeSnapshotBudget(g *group) (snapshotBudget, error) {
	// This is no result variable, since the command may still run after runInLoop has failed.
	var budget snapshotBudget
	err := h.runInLoop(func() error {
		isNew := (g.damage == nil) && !g.configuration.isInitialized() && (g.GroupID != protocol.ControlGroupID)
		budget.isOptional = isNew || h.loop.hasQuorumBelow(g, spaceLevelFull)
		return nil
	})
	if err != nil {
		return snapshotBudget{}, err
	}
	span := getGroupSpan(g.GroupID)
	budget.replacedBytes, err = h.db.EstimateDiskUsage(span.Start, span.End)
	return budget, err
}

// checkSnapshotSpace returns DISK_FULL unless snapshot may store a chunk of chunkBytes.
// A snapshot that is no larger than the rows which it replaces may borrow the reserve, even if it is optional.
func (h *Host) checkSnapshotSpace(g *group, snapshot *incomingSnapshot, isImport bool, chunkBytes uint64) (err error) {
	if (snapshot.next.sequence == 0) && !isImport {
		snapshot.budget, err = h.computeSnapshotBudget(g)
		if err != nil {
			return err
		}
	}
	usage, err := h.measureUsage()
	if err != nil {
		return nil //nolint:nilerr // As in Space, a disk that cannot be measured does not count as full.
	}
	sizeBytes := snapshot.getWrittenBytes() + chunkBytes
	usage.freeBytes -= min(chunkBytes, usage.freeBytes)
	isAboveFloor := usage.freeBytes > usage.computeFloorBytes()+min(sizeBytes, usage.computeCompactionOutputBytes())
	growsStore := sizeBytes > snapshot.budget.replacedBytes
	if growsStore {
		usage.freeBytes += snapshot.budget.replacedBytes
		usage.storeBytes += sizeBytes - snapshot.budget.replacedBytes
	}
	takesReserve := growsStore && usage.computeSpace().IsFull()
	if isAboveFloor && (!snapshot.budget.isOptional || !takesReserve) {
		return nil
	}
	g.refusedIndex.Store(new(g.appliedIndex.Load()))
	return protocol.Errorf(protocol.Code_DISK_FULL,
		"the metadata disk has no space for a snapshot of group %d, which has over %d bytes", g.GroupID, sizeBytes)
}

// ListRefusedGroups returns, in order, the groups whose replica has refused a snapshot for lack of space, and has
// applied nothing since. It never blocks.
func (h *Host) ListRefusedGroups() (groupIDs []protocol.GroupID) {
	for groupID, g := range *h.groups.Load() {
		refusedIndex := g.refusedIndex.Load()
		if (refusedIndex != nil) && (*refusedIndex == g.appliedIndex.Load()) {
			groupIDs = append(groupIDs, groupID)
		}
	}
	slices.Sort(groupIDs)
	return groupIDs
}

// waitAfterRefusal delays the repetition of a snapshot that was refused after transferDuration.
func (h *Host) waitAfterRefusal(transferDuration time.Duration) {
	delay := minRefusalDelay + transferDuration*time.Duration(refusalDelayFactor*len(*h.groups.Load()))
	_ = async.Sleep(h.ctx, min(delay, maxRefusalDelay)) // It fails only if the host has stopped.
}
