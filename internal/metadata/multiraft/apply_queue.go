package multiraft

import (
	"slices"
	"sync"
	"time"
)

// The cost of a task estimates its processor time, in small entries. See journal/batch-row-cost.md.
const (
	// entryBytesPerCost makes an entry with many rows cost more than one with few.
	entryBytesPerCost = 512
	// applierTargetCost is the backlog for each further applier that is woken.
	// Below it, one shared Pebble batch costs less than a second goroutine.
	applierTargetCost = 64
	// applierTargetDelay is the age from which a batch takes no further task, and another applier replaces its own.
	// It covers expensive entries of few bytes, such as the tick of a hot shard.
	applierTargetDelay = 2 * time.Millisecond
	maxBatchCost       = 1024
)

// queuedTasks is a group's part of the applyQueue, whose mutex guards it.
type queuedTasks struct {
	tasks []*applyTask
	// isOwned is set from the time an applier takes tasks of the group until it has delivered their results.
	isOwned bool
}

// applyQueue gives the groups with committed entries to the appliers, in the order of their arrival.
//
// Invariant: a group is in readyGroups, once, exactly while it has queued tasks and no owner. So its tasks are applied
// in order, and each of them only after the batches of the earlier ones have been committed or in the same batch.
type applyQueue struct {
	// unsubmitted is owned by the event loop.
	unsubmitted []*applyTask

	mutex       sync.Mutex
	appliers    []*applier
	readyGroups []*group
	// backlogCost covers the tasks from their submission until their results have been delivered.
	backlogCost int
	isStopped   bool
}

func (task *applyTask) estimateCost() (cost int) {
	for _, entry := range task.entries {
		cost += 1 + len(entry.Data)/entryBytesPerCost
	}
	return cost
}

// submitTasks is called by the event loop at the end of each iteration.
func (q *applyQueue) submitTasks(now time.Time) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, task := range q.unsubmitted {
		queued := &task.group.queued
		if (len(queued.tasks) == 0) && !queued.isOwned {
			q.readyGroups = append(q.readyGroups, task.group)
		}
		queued.tasks = append(queued.tasks, task)
		q.backlogCost += task.cost
	}
	q.unsubmitted = resetSlice(q.unsubmitted)
	q.wakeAppliersLocked(now)
}

// stop makes each applier end once no group is ready. It is called by the event loop.
func (q *applyQueue) stop() {
	q.submitTasks(time.Now())
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStopped = true
	for _, worker := range q.appliers {
		close(worker.wake)
	}
}

// wakeAppliersLocked leaves at least one applier awake if a group is ready.
func (q *applyQueue) wakeAppliersLocked(now time.Time) {
	if q.isStopped || (len(q.readyGroups) == 0) {
		return
	}
	missingCount := 1 + q.backlogCost/applierTargetCost
	for _, worker := range q.appliers {
		if worker.isAwake && (now.Sub(worker.batchStartTime) <= applierTargetDelay) {
			missingCount--
		}
	}
	missingCount = min(missingCount, len(q.readyGroups))
	for _, worker := range q.appliers {
		if (missingCount > 0) && !worker.isAwake {
			worker.isAwake = true
			worker.batchStartTime = now
			worker.wake <- struct{}{}
			missingCount--
		}
	}
}

// takeTasks makes the caller the owner of the oldest ready group, and appends its first tasks to tasks.
// A group that has arrived after batchStartTime stays queued, since it would delay the batch's earlier results.
func (q *applyQueue) takeTasks(tasks []*applyTask, batchStartTime time.Time) []*applyTask {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if (len(q.readyGroups) == 0) || q.readyGroups[0].queued.tasks[0].dispatchTime.After(batchStartTime) {
		return tasks
	}
	queued := &q.readyGroups[0].queued
	q.readyGroups[0] = nil
	q.readyGroups = q.readyGroups[1:]
	queued.isOwned = true
	taskCount := 0
	for cost := 0; (taskCount < len(queued.tasks)) && (cost < maxBatchCost); taskCount++ {
		cost += queued.tasks[taskCount].cost
	}
	tasks = append(tasks, queued.tasks[:taskCount]...)
	queued.tasks = slices.Delete(queued.tasks, 0, taskCount)
	return tasks
}

// finishBatch ends worker's ownership of the groups of tasks. It reports whether worker must start another batch,
// and otherwise worker must wait on its channel.
func (q *applyQueue) finishBatch(worker *applier, tasks []*applyTask) (hasReadyGroup bool) {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, task := range tasks {
		q.backlogCost -= task.cost
		queued := &task.group.queued
		if queued.isOwned && (len(queued.tasks) > 0) {
			q.readyGroups = append(q.readyGroups, task.group)
		}
		queued.isOwned = false
	}
	worker.isAwake = len(q.readyGroups) > 0
	// After a slow batch, another applier shares the remaining groups.
	q.wakeAppliersLocked(now)
	worker.batchStartTime = now
	return worker.isAwake
}
