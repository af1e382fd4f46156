package metadata

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// maxConcurrentDeletes bounds the disks that have a batch in memory.
	maxConcurrentDeletes = 256
	deleteTimeout        = 30 * time.Second
	deleteRetryInterval  = 3 * time.Second
	// deleteBatchFragments leaves room for a queue row, which ReadDeleteQueue never splits.
	deleteBatchFragments = protocol.MaxBatchFragments / 2
	// Each request costs its disk an fsync, so deletes are collected for a period: 20 s at the default timers.
	deletePeriodsPerTimer = 15
	maxDeletePeriod       = 20 * time.Second
	deleteOffsetCount     = 31
)

// fragmentDeleter sends the delete queues of the shards that the server leads to the storage servers.
type fragmentDeleter struct {
	// ctx ends when the server stops, which then waits for workers.
	ctx            context.Context
	workers        *async.Gate
	host           *multiraft.Host
	router         *routing.Router
	shards         shardList
	guard          *deletionGuard
	termStarts     *termStartSaver
	proposeCommand proposeFunction
	metrics        *metrics
	logger         *slog.Logger

	schedule *deleteSchedule
	// slots has maxConcurrentDeletes units.
	slots *semaphore.Weighted
	// deletingDiskIDs holds the disks that a worker is draining.
	deletingDiskIDs sync.Map
}

// deleteProgress holds, for one shard, what the disks have deleted and the log does not yet record.
// Losing it only repeats deletes.
type deleteProgress struct {
	mutex sync.Mutex
	// sequences maps a disk ID to the last queue sequence that the disk has deleted.
	sequences map[protocol.DiskID]uint64
}

func (p *deleteProgress) getSequence(diskID protocol.DiskID) uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.sequences[diskID]
}

func (p *deleteProgress) setSequence(diskID protocol.DiskID, sequence uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sequences[diskID] = sequence
}

// acknowledgeDeletes proposes one entry for all of a shard's disks. If it is lost, the next call repeats it.
func (d *fragmentDeleter) acknowledgeDeletes(state *shardState) {
	queues := state.machine.Load().GetStats().DeleteQueues
	acknowledgement := &protocol.AcknowledgeDeletes{}
	state.deletes.mutex.Lock()
	for diskID, sequence := range state.deletes.sequences {
		queue, exists := queues[diskID]
		if exists && queue.FirstSequence <= sequence {
			acknowledgement.DiskIds = append(acknowledgement.DiskIds, diskID)
			acknowledgement.Sequences = append(acknowledgement.Sequences, sequence)
		} else {
			delete(state.deletes.sequences, diskID)
		}
	}
	state.deletes.mutex.Unlock()
	if len(acknowledgement.DiskIds) > 0 {
		command := &protocol.Command{
			Operation: &protocol.Command_AcknowledgeDeletes{AcknowledgeDeletes: acknowledgement},
		}
		d.proposeCommand(state.id, command, func(*protocol.CommandResult, error) {})
	}
}

// deleteSchedule limits the delete requests to one per disk and period. It belongs to startDeletes.
type deleteSchedule struct {
	startTime time.Time
	// dueTimes maps a disk ID to the start of the period after its last request.
	dueTimes map[protocol.DiskID]time.Time
}

func newDeleteSchedule() *deleteSchedule {
	return &deleteSchedule{startTime: time.Now(), dueTimes: map[protocol.DiskID]time.Time{}}
}

// admitRequest reports whether a disk with fragmentCount queued deletes gets them now. A full batch does not wait,
// nor does a disk that is being drained or is short of space.
func (s *deleteSchedule) admitRequest(settings *protocol.Settings, disk *protocol.Disk, fragmentCount uint64) bool {
	isUrgent := disk.State != protocol.State_STATE_ACTIVE || disk.FreeBytes < disk.CapacityBytes/10
	now := time.Now()
	if now.Before(s.dueTimes[disk.Id]) && fragmentCount < deleteBatchFragments && !isUrgent {
		return false
	}
	period := min(getShortestTimer(settings)/deletePeriodsPerTimer, maxDeletePeriod)
	// The disks' periods start at different times, so that neither requests nor acknowledgements come in bursts.
	offset := period * time.Duration(disk.Id%deleteOffsetCount) / deleteOffsetCount
	s.dueTimes[disk.Id] = now.Add(period - (now.Sub(s.startTime)+offset)%period)
	return true
}

// isReclamationHeld reports whether the local replica of a shard may wrongly take a fragment for dead. A recovered one
// may lack the entry that committed the fragment, and one that a recovery has replaced lacks all later entries.
func isReclamationHeld(host *multiraft.Host, view *clustermap.View, shardID protocol.ShardID) bool {
	status, _ := host.GetStatus(shardID)
	isReplaced := status.AppliedIndex < view.Group(shardID).GetRecovery().GetFirstIndex()
	return isReplaced || view.IsSuspended(clustermap.ActivityReclamation, shardID)
}

// startDeletes starts to drain the queues of the phase's disks that are due, each disk on its own goroutine.
// A queued fragment is dead for good, so no confirmation of leadership is needed.
func (d *fragmentDeleter) startDeletes(view *clustermap.View, phase, phaseCount int) {
	var candidates []*shardState
	for _, state := range d.shards {
		// Each phase visits every shard, so the cheap conditions come first.
		hasDeletes := state.isLeader() && (len(state.machine.Load().GetStats().DeleteQueues) > 0)
		if hasDeletes && !isReclamationHeld(d.host, view, state.id) {
			candidates = append(candidates, state)
		}
	}
	for index := phase; index < len(view.Disks()) && len(candidates) > 0; index += phaseCount {
		disk := view.Disks()[index]
		if disk.IsReclamationHeld() {
			continue
		}
		var states []*shardState
		var fragmentCount uint64
		for _, state := range candidates {
			queue, exists := state.machine.Load().GetStats().DeleteQueues[disk.Id]
			if exists {
				states = append(states, state)
				fragmentCount += queue.FragmentCount
			}
		}
		if len(states) == 0 || disk.State == protocol.State_STATE_REMOVED {
			continue
		}
		address := d.router.SelectStorageAddress(view.Node(disk.NodeId))
		if !d.router.Pool().IsResponsive(address) {
			continue
		}
		isAdmitted := d.schedule.admitRequest(view.Settings(), disk, fragmentCount)
		if !isAdmitted {
			continue
		}
		_, isBusy := d.deletingDiskIDs.LoadOrStore(disk.Id, nil)
		if !isBusy {
			d.workers.Go(func() {
				defer d.deletingDiskIDs.Delete(disk.Id)
				err := d.drainDeleteQueues(address, disk.Id, states, view.Epoch())
				if err != nil {
					d.metrics.deleteFailures.Inc()
					d.logger.Debug("cannot delete fragments", "disk_id", disk.Id, "error", err)
					_ = async.Sleep(d.ctx, deleteRetryInterval)
				}
			})
		}
	}
}

// drainDeleteQueues sends a disk the queues of several shards, in as few requests as possible.
func (d *fragmentDeleter) drainDeleteQueues(
	address string, diskID protocol.DiskID, states []*shardState, mapEpoch uint64,
) error {
	err := d.slots.Acquire(d.ctx, 1)
	if err != nil {
		return err
	}
	defer d.slots.Release(1)
	for len(states) > 0 {
		request := &protocol.DeleteFragmentsRequest{DiskId: diskID, MapEpoch: mapEpoch}
		sequences := map[*shardState]uint64{}
		for len(states) > 0 && len(request.FragmentIds) < deleteBatchFragments*protocol.FragmentIDSize {
			state := states[0]
			machine := state.machine.Load()
			afterSequence := max(sequences[state], state.deletes.getSequence(diskID))
			fragmentIDs, sequence, err := machine.ReadDeleteQueue(
				d.host.DB(), diskID, afterSequence, deleteBatchFragments,
			)
			if (err == nil) && (len(fragmentIDs) > 0) && d.termStarts.hasUnsavedTermStarts(state.id) {
				err = d.termStarts.saveTermStarts(state.id)
			}
			if err != nil {
				return err
			}
			request.FragmentIds = append(request.FragmentIds, fragmentIDs...)
			sequences[state] = sequence
			count := uint64(len(fragmentIDs) / protocol.FragmentIDSize)
			if count == 0 || count >= machine.GetStats().DeleteQueues[diskID].FragmentCount {
				states = states[1:]
			}
		}
		err := d.sendDeletes(address, request)
		if err != nil {
			return err
		}
		for state, sequence := range sequences {
			state.deletes.setSequence(diskID, sequence)
		}
	}
	return nil
}

func (d *fragmentDeleter) sendDeletes(address string, request *protocol.DeleteFragmentsRequest) error {
	if len(request.FragmentIds) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(d.ctx, deleteTimeout)
	defer cancel()
	err := d.guard.checkGeneration(ctx, request.MapEpoch)
	if err != nil {
		return err
	}
	payload, err := d.router.Pool().Call(ctx, address, rpc.Request{
		Method: protocol.Method_DELETE_FRAGMENTS, Message: request,
	})
	payload.Release()
	if err == nil {
		d.metrics.deletedFragments.Add(float64(len(request.FragmentIds) / protocol.FragmentIDSize))
	}
	return err
}
