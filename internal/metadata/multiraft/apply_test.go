package multiraft

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const slowApplyDuration = 150 * time.Millisecond

func (c *testCluster) setApplyDuration(nodeID protocol.NodeID, groupID protocol.GroupID, duration time.Duration) {
	machine := c.getHost(nodeID).getGroup(groupID).stateMachine.(*sequenceMachine)
	machine.applyNanoseconds.Store(int64(duration))
}

// measureDuringApply returns how long operation takes while node 1, the leader, applies a slow entry of the group.
func (c *testCluster) measureDuringApply(groupID protocol.GroupID, operation func() error) time.Duration {
	c.setApplyDuration(1, groupID, slowApplyDuration)
	go func() { assert.NoError(c.t, c.propose(c.getHost(1), groupID, 0)) }()
	time.Sleep(10 * networkDelay)
	startTime := time.Now()
	require.NoError(c.t, operation())
	duration := time.Since(startTime)
	time.Sleep(slowApplyDuration)
	return duration
}

func TestRowReadDoesNotWaitForTheApplier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const promptGroupID, laggingGroupID = 0, 1
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		leader := c.getHost(1)
		measureRead := func(confirm func(protocol.GroupID, func(error)), groupID protocol.GroupID) time.Duration {
			return c.measureDuringApply(groupID, func() error {
				// The first of these starts a round, so the next round holds reads of both kinds.
				leader.ConfirmRead(groupID, func(error) {})
				leader.ConfirmRead(groupID, func(error) {})
				leader.ConfirmRowRead(groupID, func(error) {})
				return c.readAfter(confirm, leader, groupID)
			})
		}
		require.LessOrEqual(t, measureRead(leader.ConfirmRowRead, laggingGroupID), 4*networkDelay)
		require.True(t, leader.AllowsProvisionalRead(laggingGroupID))
		require.Greater(t, measureRead(leader.ConfirmRead, laggingGroupID), slowApplyDuration/2)
		require.Greater(t, measureRead(leader.ConfirmRowRead, promptGroupID), slowApplyDuration/2)
		require.False(t, leader.AllowsProvisionalRead(promptGroupID))
	})
}

func TestRowReadWaitsForApplyBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 1
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		leader := c.getHost(1)
		c.setApplyDuration(1, groupID, 4*maxApplyDelay)
		var proposer sync.WaitGroup
		defer proposer.Wait()
		proposer.Go(func() { c.commitEntry(groupID, 0) })
		time.Sleep(2 * maxApplyDelay)
		startTime := time.Now()
		require.NoError(t, c.readAfter(leader.ConfirmRowRead, leader, groupID))
		require.Greater(t, time.Since(startTime), maxApplyDelay)
	})
}

func TestRowReadWaitsForEntriesOfEarlierTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupID = 1
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		c.setApplyDuration(2, groupID, slowApplyDuration)
		c.commitEntry(groupID, 0)
		successor := c.getHost(2)
		c.waitUntil("node 2 is elected", func() bool {
			c.getHost(1).TransferLeadership(groupID, 2)
			return successor.getElectedGroup(groupID) != nil
		})
		require.False(t, successor.AllowsProvisionalRead(groupID))
		require.NoError(t, c.readAfter(successor.ConfirmRowRead, successor, groupID))
	})
}

func TestSlowEntryDelaysNoOtherGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 2)
		c.moveLeaders(1)
		duration := c.measureDuringApply(0, func() error { return c.propose(c.getHost(1), 1, 0) })
		require.Less(t, duration, slowApplyDuration/10)
	})
}

// proposeToEachGroup proposes one entry to each group of node 1 at once, and returns the latencies in ascending order.
func (c *testCluster) proposeToEachGroup(groupCount, entryBytes int) []time.Duration {
	startTime := time.Now()
	results := make(chan time.Duration, groupCount)
	for groupID := range protocol.GroupID(groupCount) {
		c.getHost(1).Propose(groupID, make([]byte, entryBytes), func(any, error) { results <- time.Since(startTime) })
	}
	latencies := make([]time.Duration, groupCount)
	for index := range latencies {
		latencies[index] = <-results
	}
	return latencies
}

func TestBurstOfSlowEntriesUsesAllAppliers(t *testing.T) {
	for _, entryBytes := range []int{1, applierTargetCost * entryBytesPerCost} {
		synctest.Test(t, func(t *testing.T) {
			const groupCount = 16
			c := startCluster(t, 1, 1, groupCount)
			c.moveLeaders(1)
			for groupID := range protocol.GroupID(groupCount) {
				c.setApplyDuration(1, groupID, slowApplyDuration)
			}
			latencies := c.proposeToEachGroup(groupCount, entryBytes)
			roundCount := 1 + (groupCount-1)/len(c.getHost(1).loop.applyQueue.appliers)
			require.Less(t, latencies[0], 2*slowApplyDuration, "the first result waits for other groups")
			require.Less(t, latencies[groupCount-1], time.Duration(roundCount+3)*slowApplyDuration)
		})
	}
}

func TestGroupHasOneApplierAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue applyQueue
		first, second := &applyTask{group: &group{}}, &applyTask{}
		second.group = first.group
		submitAndTake := func(tasks ...*applyTask) []*applyTask {
			queue.unsubmitted = tasks
			queue.submitTasks(time.Now())
			return queue.takeTasks(nil, time.Now())
		}
		owned := submitAndTake(first)
		require.Len(t, owned, 1)
		require.Empty(t, submitAndTake(second))
		require.True(t, queue.finishBatch(&applier{}, owned))
		require.Same(t, second, submitAndTake()[0])
	})
}

// stoppingMachine stops its host during Apply, as the failure of another applier would.
type stoppingMachine struct {
	StateMachine
	host *Host
}

func (m stoppingMachine) Apply(*pebble.Batch, uint64, []byte) (any, error) {
	m.host.cancel()
	return struct{}{}, nil
}

func TestBatchTakesNoTaskAfterTheHostHasStopped(t *testing.T) {
	host := &Host{}
	host.ctx, host.cancel = context.WithCancel(t.Context())
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	later := &sequenceMachine{prefix: KeyPrefix(0)}
	var queue applyQueue
	for _, machine := range []StateMachine{stoppingMachine{host: host}, later} {
		queue.unsubmitted = append(queue.unsubmitted, &applyTask{
			group: &group{stateMachine: machine}, entries: []*raftpb.Entry{{Data: []byte{1}}},
			configuration: &configuration{},
		})
	}
	batch := db.NewIndexedBatch()
	defer func() { require.NoError(t, batch.Close()) }()
	synctest.Test(t, func(*testing.T) {
		queue.submitTasks(time.Now())
		err = (&applier{host: host}).fillBatch(&queue, batch)
	})
	require.ErrorIs(t, err, errStopped)
	require.Zero(t, later.count)
}

// failingMachine returns err from Apply.
type failingMachine struct {
	StateMachine
	err error
}

func (m failingMachine) Apply(*pebble.Batch, uint64, []byte) (any, error) { return nil, m.err }

// errors.Is compares only the codes of protocol errors, so this one matches errStopped.
func TestUnavailableErrorOfApplyFailsTheHost(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	defer func() { require.NoError(t, db.Close()) }()
	host := &Host{db: db, failed: make(chan struct{}), options: Options{Logger: slog.New(slog.DiscardHandler)}}
	host.ctx, host.cancel = context.WithCancel(t.Context())
	machine := failingMachine{err: protocol.Errorf(protocol.Code_UNAVAILABLE, "injected failure")}
	task := &applyTask{group: &group{stateMachine: machine}, entries: []*raftpb.Entry{{Data: []byte{1}}}}
	task.group.applying.Add(1)
	queue := applyQueue{unsubmitted: []*applyTask{task}}
	queue.submitTasks(time.Now())
	(&applier{host: host}).processBatch(&queue)
	require.ErrorContains(t, host.Err(), "injected failure")
}
