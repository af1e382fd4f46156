package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

func (f *mapFixture) modify(apply func(*draft)) {
	require.NoError(f.t, f.commit(func(d *draft) error {
		apply(d)
		return nil
	}))
}

func newNumberedKey(number int) *protocol.AccessKey {
	return &protocol.AccessKey{Id: fmt.Sprintf("key-%07d", number), Secret: "0123456789abcdef0123456789abcdef01234567"}
}

func TestKeysCanBeRotatedWithoutEnd(t *testing.T) {
	const instrumentCount = 3000
	f := newMapFixture(t)
	f.modify(func(d *draft) { d.Keys = append(d.Keys, newNumberedKey(0)) })
	staleView := f.View
	f.modify(func(d *draft) { require.NoError(t, d.revokeKey(newNumberedKey(0).Id)) })
	for first := 1; first < 3*MaxKeyCount; first += instrumentCount {
		f.modify(func(d *draft) {
			for number := first + 1; number < first+instrumentCount; number++ {
				d.Keys = append(d.Keys, &protocol.AccessKey{Id: newNumberedKey(number).Id, IsRevoked: true})
			}
			require.NoError(t, d.createKey(newNumberedKey(first), 1))
		})
		f.modify(func(d *draft) { require.NoError(t, d.revokeKey(newNumberedKey(first).Id)) })
		require.Less(t, len(f.Keys()), maxRevokedKeyCount)
	}

	caughtUp, err := staleView.Apply(f.Delta(staleView.Epoch()))
	require.NoError(t, err)
	require.Nil(t, caughtUp.Key(newNumberedKey(0).Id), "a node that missed the revocation must lose the key")
	duplicate := &protocol.CreateKeyRequest{Key: newNumberedKey(0), KnownEpoch: staleView.Epoch() - 1}
	require.Error(t, newDraft(f.Delta(0)).checkKeyRequestAge(duplicate))
}

// addFleet fills the map with storage servers in the given state, up to MaxNodeCount and MaxDiskCount.
func (f *mapFixture) addFleet(state protocol.State) {
	f.modify(func(d *draft) {
		firstNodeID := protocol.NodeID(len(d.Nodes) + 1)
		for id := firstNodeID; id <= MaxNodeCount; id++ {
			name := fmt.Sprintf("storage-%d", id)
			d.Nodes = append(d.Nodes, &protocol.Node{
				Id: id, Name: name, Machine: name, Address: name + ".example.org:7400", StartId: 1,
				Role: protocol.Role_ROLE_STORAGE, State: state,
			})
		}
		for index := range protocol.DiskID(MaxDiskCount) {
			mountPoint := fmt.Sprintf("/srv/disks/wwn-0x5000c500%08x", index)
			d.Disks = append(d.Disks, &protocol.Disk{
				Id: index + 1, NodeId: firstNodeID + protocol.NodeID(index/24), StoreId: uint64(index) + 1000,
				State: state,
				Path:  mountPoint + "/cpstore", MountPoint: mountPoint,
				CapacityBytes: 16e12, FreeBytes: 8e12, StoredBytes: 8e12,
			})
		}
	})
}

func TestRemovedNodesAndDisksDoNotCountTowardLimits(t *testing.T) {
	f := newMapFixture(t)
	f.addFleet(stateRemoved)
	response := f.register(newStorageNode(MaxNodeCount+1), newDisk("/data", 1))
	require.Equal(t, []protocol.DiskID{MaxDiskCount + 1}, response.DiskIds)

	f = newMapFixture(t)
	f.addFleet(stateActive)
	_, err := f.send(f.newRegistration(newStorageNode(MaxNodeCount+1), newDisk("/data", 1)))
	require.ErrorContains(t, err, "limit of 50000 disks")
}

func TestStatusOfLargestClusterFitsInOneReply(t *testing.T) {
	f := newMapFixture(t)
	f.addFleet(stateActive)
	require.NoError(t, newDraft(f.Delta(0)).checkTopologyCapacity(0, 0, 0))
	observed := newObservation()
	for _, node := range f.Nodes() {
		observed.nodes[node.Id] = nodeObservation{heartbeat: &protocol.HeartbeatRequest{
			NodeId: node.Id, Version: "v0.2.0",
			RecommendedSysctls: []string{
				"net.ipv4.tcp_slow_start_after_idle=0", "net.ipv4.tcp_congestion_control=cubic",
			},
		}}
	}
	for _, disk := range f.Disks() {
		heartbeat := observed.nodes[disk.NodeId].heartbeat
		heartbeat.Disks = append(heartbeat.Disks, &protocol.DiskReport{
			DiskId: disk.Id, CapacityBytes: 16e12, FreeBytes: 8e12, StoredBytes: 8e12, FragmentCount: 40e6,
			UnconfirmedFragmentCount: 1000, OldestUnconfirmedAgeMs: 300e3, ReclaimedBytes: 1e12, UnreclaimedBytes: 1e9,
		})
	}
	observed.indexReports(f.View)
	details := buildStatus(f.View, observed)
	require.Greater(t, details.SizeVT(), rpc.MaxMessageBytes)
	require.Less(t, details.SizeVT()+MaxMapBytes, rpc.MaxReplyBytes)
	require.EqualValues(t, MaxDiskCount*16e12, admin.Summarize(details).Capacity.TotalBytes)
}

// A change of all disks exceeds a log entry.
func TestPlansOfLargestClusterFitInLogEntries(t *testing.T) {
	f := newMapFixture(t)
	f.addFleet(stateActive)
	observed := newObservation()
	for _, disk := range f.Disks() {
		if observed.nodes[disk.NodeId].heartbeat == nil {
			observed.nodes[disk.NodeId] = nodeObservation{heartbeat: &protocol.HeartbeatRequest{}}
		}
		heartbeat := observed.nodes[disk.NodeId].heartbeat
		heartbeat.Disks = append(heartbeat.Disks, &protocol.DiskReport{DiskId: disk.Id, IsOffline: true})
	}
	isOnline := func(disk *protocol.Disk) bool { return !disk.IsOffline }
	for planCount := 0; slices.ContainsFunc(f.Disks(), isOnline); planCount++ {
		require.Less(t, planCount, 10)
		epoch := f.Epoch()
		f.plan(observed)
		require.Less(t, f.Delta(epoch).SizeVT(), multiraft.MaxProposalBytes/2)
	}
}

func TestSpaceUpdatesTakeTurns(t *testing.T) {
	const diskCount = 2 * maxSpaceUpdateCount
	f := newMapFixture(t)
	f.addStorageNodes(1)
	nodeID := f.Disk(1).NodeId
	f.modify(func(d *draft) {
		for id := protocol.DiskID(2); id <= diskCount; id++ {
			d.Disks = append(d.Disks, &protocol.Disk{Id: id, NodeId: nodeID})
		}
	})
	firstEpoch := f.Epoch()
	for planIndex := range uint64(2) {
		heartbeat := &protocol.HeartbeatRequest{}
		for _, disk := range f.Disks() {
			heartbeat.Disks = append(heartbeat.Disks, &protocol.DiskReport{
				DiskId: disk.Id, StoredBytes: (planIndex + 1) * gibibyte, FreeBytes: disk.FreeBytes,
			})
		}
		observed := newObservation()
		observed.nodes[nodeID] = nodeObservation{heartbeat: heartbeat}
		observed.isSpaceUpdateDue = true
		f.plan(observed)
		require.Equal(t, maxSpaceUpdateCount, f.CountChangedDisks(f.Epoch()-1))
	}
	require.Equal(t, diskCount, f.CountChangedDisks(firstEpoch))
}

func TestMapHoldsAKeyForEachOfTwiceTheClients(t *testing.T) {
	f := newMapFixture(t)
	f.addFleet(stateActive)
	f.modify(func(d *draft) {
		for number := range 30_000 {
			key := newNumberedKey(number)
			key.Name, key.CreatedUnixMs = fmt.Sprintf("pipeline-worker-%05d.genomics.example.org", number), 1<<41
			key.Grants = []*protocol.Grant{
				{Bucket: "sequencing-runs", CanRead: true},
				{Bucket: "analysis-results", PrefixGrant: &protocol.PrefixGrant{Prefix: key.Name, CanWrite: true}},
			}
			d.Keys = append(d.Keys, key)
		}
		require.NoError(t, d.createKey(newNumberedKey(30_000), 1))
	})
}

func TestDelayedMaintenanceRequestHasNoEffect(t *testing.T) {
	f := newMapFixture(t)
	f.modify(func(*draft) {})
	send := func(request *protocol.SetMaintenanceRequest) error {
		return f.commit(func(d *draft) error { return d.setMaintenance(request, time.Now()) })
	}
	start := &protocol.SetMaintenanceRequest{NodeIds: []protocol.NodeID{1}, DurationMs: 1000, KnownEpoch: f.Epoch()}
	require.NoError(t, send(start))
	require.NoError(t, send(start))
	require.True(t, f.Node(1).IsInMaintenance())
	require.NoError(t, send(&protocol.SetMaintenanceRequest{NodeIds: []protocol.NodeID{1}, KnownEpoch: f.Epoch()}))
	require.Error(t, send(start))
	require.False(t, f.Node(1).IsInMaintenance())
}

// A plan that exceeded a log entry would be refused each time, together with its changes of the nodes' liveness.
func TestPlansThatChangeMostDisksOnceFitInLogEntries(t *testing.T) {
	for name, c := range map[string]struct {
		prepareDisk func(*protocol.Disk)
		isPending   func(*protocol.Disk) bool
	}{
		"finished drains": {
			func(disk *protocol.Disk) { disk.State = stateDraining },
			func(disk *protocol.Disk) bool { return disk.State == stateDraining },
		},
		"replaced disks": {
			func(disk *protocol.Disk) { disk.State, disk.IsReplaced = stateLost, true },
			func(disk *protocol.Disk) bool { return disk.State == stateLost },
		},
		"returned disks": {
			func(disk *protocol.Disk) { disk.IsReturned = true },
			(*protocol.Disk).GetIsReturned,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newMapFixture(t)
			f.addFleet(stateActive)
			observed := newObservation()
			var diskIDs []protocol.DiskID
			f.modify(func(d *draft) {
				for _, disk := range d.Disks {
					c.prepareDisk(disk)
					diskIDs = append(diskIDs, disk.Id)
					observed.diskOutages[disk.Id] = time.Hour
				}
			})
			for planCount := 0; slices.ContainsFunc(f.Disks(), c.isPending); planCount++ {
				require.Less(t, planCount, 20)
				epoch := f.Epoch()
				report := &protocol.RepairReport{
					CountEpoch: epoch, DrainedDiskIds: diskIDs, OpenCountSum: f.SumDiskOpenCounts(),
					UnreachableDisksHash: f.HashUnreachableDisks(),
				}
				observed.groupReports = map[protocol.GroupID]*protocol.GroupReport{}
				for shardID := range protocol.ShardID(f.Settings().ShardCount) {
					observed.groupReports[shardID] = &protocol.GroupReport{Repair: report}
				}
				f.modify(func(d *draft) {
					d.releaseReturnedDisks(observed, time.Minute)
					d.finishDrains(observed.groupReports)
					d.drainReplacedDisks(observed, time.Minute)
				})
				require.Less(t, f.Delta(epoch).SizeVT(), multiraft.MaxProposalBytes/2)
			}
		})
	}
}
