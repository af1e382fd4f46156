package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
)

// applyTask is a run of one group's committed entries. It is applied atomically.
type applyTask struct {
	group         *group
	node          *raft.RawNode
	entries       []*raftpb.Entry
	configuration *configuration // after the last entry
	response      *raftpb.Message
	dispatchTime  time.Time
	cost          int
	// isUrgent: the event loop has work that waits for this task.
	isUrgent, hasConfigurationChange bool

	proposals []proposal
	results   []any
	// isCompleted is set by whoever completes proposals: the applier, or the loop on a timeout.
	isCompleted atomic.Bool
}

// applier is a goroutine that applies the tasks of any groups in shared batches.
type applier struct {
	host *Host
	// wake receives one value each time that isAwake is set.
	wake chan struct{}
	// isAwake and batchStartTime are guarded by applyQueue.mutex.
	isAwake        bool
	batchStartTime time.Time

	// tasks are those of the present batch.
	tasks        []*applyTask
	encodedState []byte
}

// dispatchEntries gives committed entries, which are in the local log, to an applier.
func (l *eventLoop) dispatchEntries(g *group, entries []*raftpb.Entry, response *raftpb.Message) {
	lastIndex := entries[len(entries)-1].GetIndex()
	if invariants.Enabled {
		g.assertDispatch(entries)
	}
	g.dispatchedIndex = lastIndex
	if g.leadership != nil {
		g.readIndex.Store(max(lastIndex, g.leadership.firstIndex))
	}
	task := &applyTask{
		group: g, node: g.node, entries: entries, response: response, isUrgent: lastIndex < g.log.HardState().Commit,
	}
	task.dispatchTime = l.wakeTime
	task.cost = task.estimateCost()
	for _, entry := range entries {
		if isConfigurationChange(entry) {
			l.applyConfigurationChange(g, entry)
			task.hasConfigurationChange = true
		}
		if task.hasConfigurationChange || len(entry.Data) == 0 {
			task.isUrgent = true
			g.lastControlEntryIndex = entry.GetIndex()
		}
	}
	count := 0
	for ; count < len(g.proposals) && g.proposals[count].index <= lastIndex; count++ {
		p := g.proposals[count]
		if entries[p.index-entries[0].GetIndex()].GetTerm() != p.term {
			break // A new leader replaced the entry; updateRole abandons the rest.
		}
	}
	task.configuration = g.configuration
	task.proposals = g.takeProposals(count)

	g.applying.Add(1)
	g.applyTasks = append(g.applyTasks, task)
	l.applyQueue.unsubmitted = append(l.applyQueue.unsubmitted, task)
}

func (l *eventLoop) finishApply(task *applyTask) {
	g := task.group
	g.applyTasks = slices.Delete(g.applyTasks, 0, 1)
	if g.node != task.node {
		return
	}
	l.step(g, task.response)
	leader := g.leadership
	if leader != nil && task.isUrgent {
		if task.hasConfigurationChange {
			leader.isChangingConfiguration = false
		}
		if !leader.isEstablished && task.entries[len(task.entries)-1].GetIndex() >= leader.firstIndex {
			leader.isEstablished = true
			l.updateHealth(g)
			l.publishView(g)
		}
		l.advanceMembership(g)
	}
}

func (h *Host) abandonTask(task *applyTask, reason string) {
	isFirstCompletion := task.isCompleted.CompareAndSwap(false, true)
	if isFirstCompletion {
		for _, p := range task.proposals {
			h.completeProposal(p, nil, newOutcomeUnknownError(task.group.GroupID, reason))
		}
	}
}

func (a *applier) run(queue *applyQueue) {
	for range a.wake {
		for hasReadyGroup := true; hasReadyGroup; {
			a.processBatch(queue)
			hasReadyGroup = queue.finishBatch(a, a.tasks)
			a.tasks = resetSlice(a.tasks)
		}
	}
}

// processBatch takes tasks from queue into a.tasks, and completes them.
func (a *applier) processBatch(queue *applyQueue) {
	h := a.host
	batch := h.db.NewIndexedBatch()
	defer batch.Close()
	err := a.fillBatch(queue, batch)
	if (err == nil) && (len(a.tasks) > 0) {
		err = a.commitBatch(batch)
		if err == nil {
			a.deliverResults(a.tasks)
		}
	}
	// The batch is discarded, so no later entry of its groups may be applied.
	if (err != nil) && (h.ctx.Err() == nil) {
		h.fail(err)
	}
	for _, task := range a.tasks {
		h.abandonTask(task, "the Raft host stopped")
		task.group.applyStartTick.Store(0)
		task.group.applying.Done()
	}
}

// fillBatch applies the tasks of ready groups until batch is full or old. Their results wait for its commit.
func (a *applier) fillBatch(queue *applyQueue, batch *pebble.Batch) error {
	startTime := time.Now()
	for cost := 0; cost < maxBatchCost; {
		appliedCount := len(a.tasks)
		a.tasks = queue.takeTasks(a.tasks, startTime)
		// Another applier may have failed in an earlier task of that group.
		if a.host.ctx.Err() != nil {
			return errStopped
		}
		for _, task := range a.tasks[appliedCount:] {
			task.group.applyStartTick.CompareAndSwap(0, max(a.host.tickCount.Load(), 1))
			err := a.applyEntries(batch, task)
			if err != nil {
				return err
			}
			cost += task.cost
		}
		if (len(a.tasks) == appliedCount) || (time.Since(startTime) > applierTargetDelay) {
			break
		}
	}
	return nil
}

func (a *applier) commitBatch(batch *pebble.Batch) error {
	defer a.host.databaseMonitor.BeginWrite().Add(-1) // Pebble blocks commits while its flushes hang.
	err := batch.Commit(pebble.NoSync)
	if err != nil {
		return fmt.Errorf("commit applied entries: %w", err)
	}
	return a.host.Err() // Pebble reports a failed commit through its logger.
}

func (a *applier) applyEntries(batch *pebble.Batch, task *applyTask) error {
	g := task.group
	task.results = make([]any, 0, len(task.proposals))
	for _, entry := range task.entries {
		result, err := a.applyEntry(batch, g, entry)
		if err != nil {
			return fmt.Errorf("apply entry %d of group %d: %w", entry.GetIndex(), g.GroupID, err)
		}
		count := len(task.results)
		if count < len(task.proposals) && task.proposals[count].index == entry.GetIndex() {
			task.results = append(task.results, result)
		}
	}
	last := task.entries[len(task.entries)-1]
	a.encodedState = appliedState{last.GetIndex(), last.GetTerm(), task.configuration}.appendTo(a.encodedState[:0])
	return batch.Set(g.appliedStateKey, a.encodedState, nil)
}

func (a *applier) applyEntry(batch *pebble.Batch, g *group, entry *raftpb.Entry) (result any, err error) {
	switch {
	case isHistoryEntry(entry):
		err = recordHistoryID(batch, g.GroupID, entry)
	case entry.GetType() == entryTypeComparison:
		err = a.host.applyComparison(batch, g, entry.GetIndex(), entry.Data)
	case entry.GetType() == raftpb.EntryNormal && len(entry.Data) == 0:
		err = errors.Join(a.host.recordTermStart(batch, g, entry), recordHistoryID(batch, g.GroupID, entry))
	case entry.GetType() == raftpb.EntryNormal:
		startOffset := batch.Len()
		result, err = g.stateMachine.Apply(batch, entry.GetIndex(), entry.Data)
		records := batch.Repr()[startOffset:]
		g.comparison.addWrites(records)
		if invariants.Enabled {
			g.assertWrites(records)
		}
	}
	return result, err
}

func (a *applier) deliverResults(tasks []*applyTask) {
	h := a.host
	isUrgent := false
	entryCount := 0
	for _, task := range tasks {
		task.group.stateMachine.Publish()
		task.group.appliedIndex.Store(task.entries[len(task.entries)-1].GetIndex())
		isUrgent = isUrgent || task.isUrgent
		entryCount += len(task.entries)
	}
	h.applyEndTick.Store(h.tickCount.Load())
	h.metrics.applySeconds.Observe(time.Since(tasks[0].dispatchTime).Seconds())
	h.metrics.appliedEntries.Add(float64(entryCount))
	// Unless something waits for them, the loop collects the tasks when it next wakes.
	h.inbox.add(isUrgent, func(e *events) { e.appliedTasks = append(e.appliedTasks, tasks...) })
	for _, task := range tasks {
		isFirstCompletion := task.isCompleted.CompareAndSwap(false, true)
		if isFirstCompletion {
			for i, p := range task.proposals {
				h.completeProposal(p, task.results[i], nil)
			}
		}
	}
	h.reads.releaseApplied(tasks)
}
