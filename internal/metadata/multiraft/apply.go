package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/invariants"
)

const (
	// applierTargetEntries is the backlog at which the next applier is woken.
	// Below it, one shared Pebble batch costs less than a second goroutine.
	applierTargetEntries = 64
	// applierTargetDelay does the same for a few expensive entries, such as the tick of a hot shard.
	applierTargetDelay = 2 * time.Millisecond
	maxBatchEntries    = 1024
)

// applyTask is a run of one group's committed entries. It is applied atomically.
type applyTask struct {
	group         *group
	node          *raft.RawNode
	entries       []*raftpb.Entry
	configuration *configuration // after the last entry
	response      *raftpb.Message
	dispatchTime  time.Time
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
	wake chan struct{}

	mutex     sync.Mutex
	queue     []*applyTask
	isStopped bool

	// Owned by the event loop.
	unsubmitted       []*applyTask
	pendingEntryCount int
	// progressTime is when the applier last finished a task, or received one while idle.
	progressTime time.Time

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

	if len(g.applyTasks) == 0 {
		g.applier = l.chooseApplier()
	}
	if g.applier.pendingEntryCount == 0 {
		g.applier.progressTime = l.wakeTime
	}
	g.applying.Add(1)
	g.applyTasks = append(g.applyTasks, task)
	g.applier.unsubmitted = append(g.applier.unsubmitted, task)
	g.applier.pendingEntryCount += len(entries)
}

func (l *eventLoop) chooseApplier() *applier {
	best := l.appliers[0]
	for _, worker := range l.appliers {
		if l.estimateBacklog(worker) < applierTargetEntries {
			return worker
		}
		if l.estimateBacklog(worker) < l.estimateBacklog(best) {
			best = worker
		}
	}
	return best
}

// estimateBacklog returns the applier's pending entries, plus applierTargetEntries if it is slow to finish them.
func (l *eventLoop) estimateBacklog(worker *applier) int {
	if (worker.pendingEntryCount > 0) && (l.wakeTime.Sub(worker.progressTime) > applierTargetDelay) {
		return worker.pendingEntryCount + applierTargetEntries
	}
	return worker.pendingEntryCount
}

func (l *eventLoop) finishApply(task *applyTask) {
	g := task.group
	g.applier.pendingEntryCount -= len(task.entries)
	g.applier.progressTime = l.wakeTime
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

func (a *applier) submitTasks() {
	if len(a.unsubmitted) == 0 {
		return
	}
	a.mutex.Lock()
	a.queue = append(a.queue, a.unsubmitted...)
	a.mutex.Unlock()
	a.unsubmitted = resetSlice(a.unsubmitted)
	async.Notify(a.wake)
}

func (a *applier) stop() {
	a.submitTasks()
	a.mutex.Lock()
	a.isStopped = true
	a.mutex.Unlock()
	async.Notify(a.wake)
}

func (a *applier) run() {
	var tasks []*applyTask
	for isStopped := false; !isStopped; {
		<-a.wake
		a.mutex.Lock()
		tasks, a.queue, isStopped = a.queue, resetSlice(tasks), a.isStopped
		a.mutex.Unlock()
		for remaining := tasks; len(remaining) > 0; {
			taskCount := 0
			for entryCount := 0; taskCount < len(remaining) && entryCount < maxBatchEntries; taskCount++ {
				entryCount += len(remaining[taskCount].entries)
			}
			a.processTasks(remaining[:taskCount])
			remaining = remaining[taskCount:]
		}
	}
}

func (a *applier) processTasks(tasks []*applyTask) {
	h := a.host
	if h.ctx.Err() == nil {
		err := a.commitTasks(tasks)
		if err != nil {
			h.fail(err)
		} else {
			a.deliverResults(tasks)
		}
	}
	for _, task := range tasks {
		h.abandonTask(task, "the Raft host stopped")
		task.group.applying.Done()
	}
}

func (a *applier) commitTasks(tasks []*applyTask) error {
	batch := a.host.db.NewIndexedBatch()
	defer batch.Close()
	for _, task := range tasks {
		err := a.applyEntries(batch, task)
		if err != nil {
			return err
		}
	}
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
