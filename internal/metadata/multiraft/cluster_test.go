package multiraft

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

type testNode struct {
	lacksLease atomic.Bool
	id         protocol.NodeID
	memory     *vfs.MemFS
	host       atomic.Pointer[Host] // nil while the node is down
	// onOperation, if set, runs before each file operation and may fail it.
	onOperation atomic.Pointer[func(errorfs.Op) error]
}

type networkFaults struct {
	lossPercent, duplicatePercent int
	maxJitter, chunkDelay         time.Duration
	// refusesConnections makes a crashed node unreachable, not only silent.
	refusesConnections bool
	// extraDelays is added to the batches that each node sends.
	extraDelays map[protocol.NodeID]time.Duration
	// hungNodeID, unless 0, answers no snapshot chunk.
	hungNodeID protocol.NodeID
	// isBlocked drops the batches for which it returns true.
	isBlocked func(fromID, toID protocol.NodeID, batch []byte) bool
}

var networkSeed = flag.Uint64("network-seed", 0, "seed of the test network; 0 draws one, which each test logs")

// testCluster runs hosts on crashable memory file systems. It must be used inside synctest.
type testCluster struct {
	random     simnet.Random
	t          *testing.T
	nodes      []*testNode // node i+1
	groupCount uint32
	faults     atomic.Pointer[networkFaults]
	deliveries sync.WaitGroup
	sentBytes  atomic.Int64
	revision   atomic.Uint32
	witnesses  testWitnesses
	// logger, unless nil, is that of the hosts which are opened next.
	logger *slog.Logger

	mutex sync.Mutex
	// acknowledged maps each group's positions to the data that was acknowledged there.
	acknowledged map[protocol.GroupID]map[uint64]string
	lastPosition map[protocol.GroupID]uint64
}

const networkDelay = time.Millisecond

type testTransport struct {
	cluster *testCluster
	fromID  protocol.NodeID
}

func (t testTransport) isBlocked(toID protocol.NodeID, batch []byte) bool {
	faults := t.cluster.faults.Load()
	return t.cluster.getHost(t.fromID) == nil || (faults.isBlocked != nil && faults.isBlocked(t.fromID, toID, batch))
}

func (t testTransport) Send(nodeID protocol.NodeID, batch []byte) {
	c := t.cluster
	faults := t.cluster.faults.Load()
	c.sentBytes.Add(int64(len(batch)))
	if t.isBlocked(nodeID, batch) || t.cluster.random.IntN(100) < faults.lossPercent {
		return
	}
	batch = bytes.Clone(batch)
	for isDuplicated := true; isDuplicated; isDuplicated = t.cluster.random.IntN(100) < faults.duplicatePercent {
		c.deliveries.Go(func() {
			time.Sleep(networkDelay + faults.extraDelays[t.fromID] + t.cluster.random.DrawDuration(faults.maxJitter+1))
			if host := c.getHost(nodeID); host != nil {
				if err := host.Receive(batch); err != nil {
					c.t.Errorf("node %d refused a batch: %v", nodeID, err)
				}
			}
		})
	}
}

func (t testTransport) IsReachable(nodeID protocol.NodeID) bool {
	return !t.cluster.faults.Load().refusesConnections || t.cluster.getHost(nodeID) != nil
}

func (t testTransport) SendSnapshotChunk(ctx context.Context, nodeID protocol.NodeID, chunk []byte) error {
	if nodeID == t.cluster.faults.Load().hungNodeID {
		<-ctx.Done()
		return ctx.Err()
	}
	time.Sleep(networkDelay + t.cluster.faults.Load().chunkDelay)
	host := t.cluster.getHost(nodeID)
	if host == nil || t.isBlocked(nodeID, chunk) || t.cluster.random.IntN(100) < t.cluster.faults.Load().lossPercent {
		return errors.New("unreachable")
	}
	return host.ReceiveSnapshotChunk(chunk)
}

// makeReplicaIDs returns the first replica of each node.
func makeReplicaIDs(nodeIDs ...protocol.NodeID) (replicaIDs []uint64) {
	for _, nodeID := range nodeIDs {
		replicaIDs = append(replicaIDs, protocol.NewReplicaID(nodeID, 1))
	}
	return replicaIDs
}

// startCluster starts nodeCount nodes, of which the first voterCount host every group.
func startCluster(t *testing.T, nodeCount, voterCount int, groupCount uint32) *testCluster {
	c := &testCluster{
		t: t, groupCount: groupCount, acknowledged: map[protocol.GroupID]map[uint64]string{},
		lastPosition: map[protocol.GroupID]uint64{},
	}
	seed := cmp.Or(*networkSeed, rand.Uint64())
	t.Logf("-network-seed %d", seed)
	c.revision.Store(protocol.LatestRevision)
	c.random = simnet.NewRandom(seed)
	c.faults.Store(&networkFaults{})
	var nodeIDs []protocol.NodeID
	for i := range nodeCount {
		c.nodes = append(c.nodes, &testNode{id: protocol.NodeID(i + 1), memory: vfs.NewCrashableMem()})
		nodeIDs = append(nodeIDs, protocol.NodeID(i+1))
	}
	t.Cleanup(c.close)
	for _, nodeID := range nodeIDs {
		host, err := c.openHost(nodeID)
		require.NoError(t, err)
		var replicas []InitialReplica
		for groupID := range protocol.GroupID(groupCount) {
			if int(nodeID) <= voterCount {
				replicas = append(replicas, InitialReplica{
					groupID, protocol.NewReplicaID(nodeID, 1), makeReplicaIDs(nodeIDs[:voterCount]...),
				})
			}
		}
		require.NoError(t, host.BootstrapGroups(replicas))
		c.startHost(nodeID, host)
		time.Sleep(c.random.DrawDuration(tickInterval)) // Real hosts do not tick in phase.
	}
	c.waitForLeaders()
	return c
}

// listDivergences maps each node that reports a divergence to the leader's node.
func (c *testCluster) listDivergences() map[protocol.NodeID]protocol.NodeID {
	leaderIDs := map[protocol.NodeID]protocol.NodeID{}
	for _, node := range c.nodes {
		host := node.host.Load()
		if host != nil {
			for _, status := range host.ListGroups() {
				replicaID := status.Divergence.LeaderReplicaID
				if replicaID != 0 {
					leaderIDs[node.id] = getNodeID(replicaID)
				}
			}
		}
	}
	return leaderIDs
}

func (c *testCluster) close() {
	assert.Empty(c.t, c.listDivergences())
	for _, node := range c.nodes {
		host := node.host.Swap(nil)
		if host != nil {
			require.NoError(c.t, errors.Join(host.Err(), host.Close()))
		}
	}
	c.deliveries.Wait()
}

func (c *testCluster) getHost(nodeID protocol.NodeID) *Host { return c.nodes[nodeID-1].host.Load() }

func (c *testCluster) openHost(nodeID protocol.NodeID) (*Host, error) {
	node := c.nodes[nodeID-1]
	fileSystem := errorfs.Wrap(cloneSafeFS{node.memory}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		onOperation := node.onOperation.Load()
		if onOperation != nil {
			return (*onOperation)(operation)
		}
		return nil
	}))
	sizes := GetSmallSizes()
	sizes.SegmentBytes = 8 << 10
	sizes.MaxLogBytes = 64 << 10
	return Open(Options{
		FS: fileSystem, Directory: "data/raft", ClusterID: "test", Transport: testTransport{c, nodeID},
		NewStateMachine: newSequenceMachine, Sizes: sizes, GetRevision: c.revision.Load,
		Witnesses:         witnessClient{c, nodeID},
		Logger:            c.logger,
		AllowsFollowerLag: func(groupID protocol.GroupID) bool { return groupID%2 == 1 },
		HasLease:          func() bool { return !c.nodes[nodeID-1].lacksLease.Load() },
	})
}

func (c *testCluster) startHost(nodeID protocol.NodeID, host *Host) {
	c.nodes[nodeID-1].host.Store(host)
	host.Start(nodeID)
}

func (c *testCluster) restart(nodeID protocol.NodeID) *Host {
	host, err := c.openHost(nodeID)
	require.NoError(c.t, err)
	c.startHost(nodeID, host)
	return host
}

// cloneMutex keeps MemFS.CrashClone from overlapping Link and ReuseForWrite. They take the clone's read lock
// recursively, so they deadlock with it.
var cloneMutex sync.Mutex

type cloneSafeFS struct{ *vfs.MemFS }

func (f cloneSafeFS) Link(oldName, newName string) error {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return f.MemFS.Link(oldName, newName)
}

func (f cloneSafeFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return f.MemFS.ReuseForWrite(oldName, newName, category)
}

func cloneAfterCrash(memory *vfs.MemFS) *vfs.MemFS {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return memory.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: 50 * rand.IntN(3), RNG: rand.New(rand.NewPCG(rand.Uint64(), 0)),
	})
}

// crash cuts the power of nodes. Each keeps none, some or all of its unsynced data.
func (c *testCluster) crash(nodeIDs ...protocol.NodeID) {
	var hosts []*Host
	for _, nodeID := range nodeIDs {
		hosts = append(hosts, c.nodes[nodeID-1].host.Swap(nil))
	}
	for _, nodeID := range nodeIDs {
		c.nodes[nodeID-1].memory = cloneAfterCrash(c.nodes[nodeID-1].memory)
	}
	for _, host := range hosts {
		require.NoError(c.t, errors.Join(host.Err(), host.Close()))
	}
}

func (c *testCluster) isolate(nodeID protocol.NodeID) {
	c.faults.Store(&networkFaults{isBlocked: func(fromID, toID protocol.NodeID, _ []byte) bool {
		return fromID == nodeID || toID == nodeID
	}})
}

func (c *testCluster) heal() { c.faults.Store(&networkFaults{}) }

// waitUntil returns how much simulated time passed before isMet returned true.
func (c *testCluster) waitUntil(description string, isMet func() bool) time.Duration {
	c.t.Helper()
	startTime := time.Now()
	for !isMet() {
		if time.Since(startTime) > time.Minute {
			for _, node := range c.nodes {
				host := node.host.Load()
				if host != nil {
					c.t.Logf("node %d: error %v, groups %+v", node.id, host.Err(), host.ListGroups())
				}
			}
			require.FailNow(c.t, "timed out waiting until "+description)
		}
		time.Sleep(5 * time.Millisecond)
	}
	return time.Since(startTime)
}

// findLeader returns the node that leads a group in the highest term, or 0.
func (c *testCluster) findLeader(groupID protocol.GroupID) (nodeID protocol.NodeID) {
	var term uint64
	for _, node := range c.nodes {
		host := node.host.Load()
		if host != nil {
			status, _ := host.GetStatus(groupID)
			if status.IsLeader && status.Term > term {
				nodeID = node.id
				term = status.Term
			}
		}
	}
	return nodeID
}

func (c *testCluster) waitForEachGroup(description string, isMet func(groupID protocol.GroupID) bool) time.Duration {
	c.t.Helper()
	return c.waitUntil(description, func() bool {
		for groupID := range protocol.GroupID(c.groupCount) {
			if !isMet(groupID) {
				return false
			}
		}
		return true
	})
}

func (c *testCluster) waitForLeaders(excludedIDs ...protocol.NodeID) time.Duration {
	c.t.Helper()
	return c.waitForEachGroup("every group has a leader", func(groupID protocol.GroupID) bool {
		nodeID := c.findLeader(groupID)
		return nodeID != 0 && !slices.Contains(excludedIDs, nodeID)
	})
}

func (c *testCluster) moveLeaders(nodeID protocol.NodeID) {
	c.waitUntil("the leaders have moved", func() bool {
		hasMoved := true
		for groupID := range protocol.GroupID(c.groupCount) {
			leaderID := c.findLeader(groupID)
			if leaderID != nodeID {
				hasMoved = false
				if leaderID != 0 {
					c.getHost(leaderID).TransferLeadership(groupID, nodeID)
				}
			}
		}
		return hasMoved
	})
}

// propose makes one attempt at host, and records an acknowledgement.
func (c *testCluster) propose(host *Host, groupID protocol.GroupID, size int) error {
	data := fmt.Sprintf("%016x%*s", rand.Uint64(), size, "")
	result, err := host.ProposeAndWait(context.Background(), groupID, []byte(data))
	if err != nil {
		return err
	}
	if c.getHost(protocol.NodeID(host.nodeID.Load())) != host {
		// A crashed host runs until it is closed, on a file system that the crash has replaced.
		return newOutcomeUnknownError(groupID, "the host crashed")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position := result.(uint64)
	if c.acknowledged[groupID] == nil {
		c.acknowledged[groupID] = map[uint64]string{}
	}
	_, isTaken := c.acknowledged[groupID][position]
	if isTaken {
		c.t.Errorf("group %d acknowledged position %d twice", groupID, position)
	}
	c.acknowledged[groupID][position] = data
	c.lastPosition[groupID] = max(c.lastPosition[groupID], position)
	return nil
}

// read makes one attempt at host, and fails the test if the read is stale.
func (c *testCluster) read(host *Host, groupID protocol.GroupID) error {
	if rand.IntN(2) == 0 {
		return c.readAfter(host.ConfirmRowRead, host, groupID)
	}
	return c.readAfter(host.ConfirmRead, host, groupID)
}

func (c *testCluster) readAfter(
	confirm func(protocol.GroupID, func(error)), host *Host, groupID protocol.GroupID,
) error {
	c.mutex.Lock()
	expectedCount := c.lastPosition[groupID]
	c.mutex.Unlock()
	statusBefore, hasReplica := host.GetStatus(groupID)
	completed := make(chan error, 1)
	confirm(groupID, func(err error) {
		if err == nil {
			count, err := readCount(host.DB(), KeyPrefix(groupID))
			// Like the metadata server, discard a read of a replica that was removed after the confirmation.
			statusAfter, _ := host.GetStatus(groupID)
			if (err == nil) && (count == 0) && hasReplica && (statusAfter.ReplicaID != statusBefore.ReplicaID) {
				completed <- ErrReplicaRemoved
				return
			}
			if err != nil || count < expectedCount {
				c.t.Errorf(
					"read of group %d returned count %d and error %v, expected at least %d", groupID, count, err,
					expectedCount,
				)
			}
		}
		completed <- err
	})
	return <-completed
}

// commitEntry retries a proposal until it succeeds, and returns how long that took.
func (c *testCluster) commitEntry(groupID protocol.GroupID, size int) time.Duration {
	c.t.Helper()
	return c.waitUntil("a proposal succeeds", func() bool {
		nodeID := c.findLeader(groupID)
		return nodeID != 0 && c.propose(c.getHost(nodeID), groupID, size) == nil
	})
}

// commitEntries commits count entries in every group.
func (c *testCluster) commitEntries(count, size int) {
	c.t.Helper()
	for groupID := range protocol.GroupID(c.groupCount) {
		for range count {
			c.commitEntry(groupID, size)
		}
	}
}

// requireConvergence checks that the nodes reach one history, which holds every acknowledged entry.
func (c *testCluster) requireConvergence(nodeIDs ...protocol.NodeID) {
	c.t.Helper()
	c.commitEntries(1, 0)
	for groupID := range protocol.GroupID(c.groupCount) {
		var expected []string
		for _, nodeID := range nodeIDs {
			c.waitUntil("the replica has caught up", func() bool {
				count, err := readCount(c.getHost(nodeID).DB(), KeyPrefix(groupID))
				return err == nil && count >= c.lastPosition[groupID]
			})
			history := readHistory(c.t, c.getHost(nodeID), groupID)
			if expected == nil {
				expected = history
			}
			require.True(
				c.t, slices.Equal(expected, history), "node %d has a different history of group %d", nodeID, groupID,
			)
		}
		for position, data := range c.acknowledged[groupID] {
			require.Equal(c.t, data, expected[position-1], "group %d, position %d", groupID, position)
		}
		require.Len(
			c.t, slices.Compact(slices.Sorted(slices.Values(expected))), len(expected), "an entry was applied twice",
		)
	}
}

func (c *testCluster) announceGroupMembership(groupID protocol.GroupID, epoch uint64, voterIDs []uint64) {
	for _, node := range c.nodes {
		host := node.host.Load()
		if host != nil {
			host.SetMembership(groupID, epoch, voterIDs)
		}
	}
}

func (c *testCluster) announceMembership(epoch uint64, voterIDs []uint64) {
	for groupID := range protocol.GroupID(c.groupCount) {
		c.announceGroupMembership(groupID, epoch, voterIDs)
	}
}

// setMembership gives every running host the voters, and waits until the leaders have reached them.
func (c *testCluster) setMembership(epoch uint64, voterIDs []uint64) {
	c.t.Helper()
	c.announceMembership(epoch, voterIDs)
	c.waitForEachGroup("the membership is reached", func(groupID protocol.GroupID) bool {
		nodeID := c.findLeader(groupID)
		if nodeID == 0 {
			return false
		}
		status, _ := c.getHost(nodeID).GetStatus(groupID)
		return status.ConfigurationEpoch == epoch &&
			slices.Equal(status.ReplicaIDs, slices.Sorted(slices.Values(voterIDs)))
	})
}

func (c *testCluster) joinGroups(replicaID uint64) {
	for groupID := range protocol.GroupID(c.groupCount) {
		require.NoError(c.t, c.getHost(getNodeID(replicaID)).JoinGroup(groupID, replicaID))
	}
}
