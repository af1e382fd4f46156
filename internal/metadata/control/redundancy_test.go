package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

var changeTime = time.UnixMilli(1_000_000)

func (f *mapFixture) changeSettings(observed *observation, modify func(*protocol.Settings)) error {
	request := &protocol.UpdateSettingsRequest{Settings: f.Settings().CloneVT()}
	modify(request.Settings)
	return f.commit(func(d *draft) error { return d.changeSettings(request, observed, changeTime) })
}

func setCoding(dataCount, parityCount uint32) func(*protocol.Settings) {
	return func(settings *protocol.Settings) {
		settings.DataFragmentCount = dataCount
		settings.ParityFragmentCount = parityCount
	}
}

func newCodingFixture(t *testing.T) *mapFixture {
	f := newMapFixture(t)
	f.changeDraft(func(d *draft) { setCoding(4, 2)(d.Settings) })
	f.addStorageNodes(8)
	return f
}

func TestChangeThatTheClusterCannotHoldIsRefused(t *testing.T) {
	f := newCodingFixture(t)
	observed := newObservation()
	f.changeDraft(func(d *draft) { d.Buckets = append(d.Buckets, &protocol.Bucket{Id: 1, Name: "runs"}) })
	observed.bucketSizes.bytesByBucketID = map[protocol.BucketID]uint64{1: 350 * gibibyte}
	for expectedMessage, modify := range map[string]func(*protocol.Settings){
		"11 storage machines, but the cluster has 8": setCoding(8, 3),
		"new parity count, needs 9 storage":          setCoding(1, 5),
		"metadata machines, but the cluster has 3":   func(s *protocol.Settings) { s.ReplicaCount = 5 },
		"loses objects; use --force":                 func(s *protocol.Settings) { s.ReplicaCount = 1 },
		"would need about 525 GiB":                   func(s *protocol.Settings) { s.RecodesAllBuckets = true },
	} {
		require.ErrorContains(t, f.changeSettings(observed, modify), expectedMessage)
	}
	f.changeDraft(func(d *draft) {
		node := getRecord(d.Nodes, testStorageNodeID)
		node.Rack = node.Machine
		getRecord(d.Nodes, testStorageNodeID+1).Rack = "rack-a"
	})
	limitRacks := func(s *protocol.Settings) { s.MaxFragmentsPerRack = 2 }
	require.ErrorContains(t, f.changeSettings(observed, limitRacks), "needs a rack for every storage server")
	f.changeDraft(func(d *draft) { getRecord(d.Nodes, testStorageNodeID).MaintenanceEndUnixMs = 1 })
	require.ErrorContains(t, f.changeSettings(observed, setCoding(4, 1)), "is in maintenance")
	f.changeDraft(func(d *draft) { getRecord(d.Nodes, testStorageNodeID).Revision = protocol.Revision3 })
	require.ErrorContains(t, f.changeSettings(observed, setCoding(4, 3)), "once every node runs v0.5.0")
}

func TestClusterThatHasLostMachinesTakesANarrowerCoding(t *testing.T) {
	f := newCodingFixture(t)
	f.changeDraft(func(d *draft) {
		for _, disk := range d.Disks[:3] {
			disk.State = stateLost
		}
	})
	require.NoError(t, f.changeSettings(newObservation(), setCoding(3, 2)))
}

func TestChangeThatEndsTheZoneRuleIsRefused(t *testing.T) {
	f := newCodingFixture(t)
	f.changeDraft(func(d *draft) {
		for _, node := range d.Nodes {
			node.Zone = []string{"a", "b", "c"}[node.Id%3]
		}
		d.updateZoneEpoch()
	})
	require.ErrorContains(t, f.changeSettings(newObservation(), setCoding(5, 2)), "would not survive the loss of one")
	require.NoError(t, f.changeSettings(newObservation(), setCoding(5, 3)))
}

func TestRecodingThatLeavesStripesConcentratedIsRefused(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(15)
	f.changeDraft(func(d *draft) {
		setCoding(8, 3)(d.Settings)
		for _, node := range d.Nodes {
			node.Zone = []string{"a", "b", "c"}[node.Id%3]
		}
		policy := &protocol.RecodePolicy{DataFragmentCount: 10, ParityFragmentCount: 3}
		d.Buckets = append(d.Buckets, &protocol.Bucket{Id: 1, Name: "archive", RecodePolicy: policy})
	})
	startRecoding := func(dataCount, parityCount uint32) error {
		return f.changeSettings(newObservation(), func(settings *protocol.Settings) {
			setCoding(dataCount, parityCount)(settings)
			settings.RecodesAllBuckets = true
		})
	}
	require.Regexp(t, `re-coded as 6\+2, .*; the coding 6\+3 would fit`, startRecoding(4, 2))
	require.Regexp(t, `bucket "archive" .*; the coding 10\+5 would fit`, startRecoding(6, 3))
	f.changeDraft(func(d *draft) { d.Buckets[0].RecodePolicy = nil })
	require.NoError(t, startRecoding(8, 4))
	require.NoError(t, startRecoding(6, 3))

	require.NoError(t, f.changeSettings(newObservation(), func(settings *protocol.Settings) {
		setCoding(4, 2)(settings)
		settings.RecodesAllBuckets = false
	}))
	f.changeDraft((*draft).updateZoneEpoch)
	require.ErrorContains(t, f.setBucketCoding(4, 2), "the coding 6+3 would fit")
	require.ErrorContains(t, f.setBucketCoding(0, 0), "the coding 6+3 would fit")
	require.ErrorContains(t, f.setBucketCoding(1, 10), "needs 16 storage machines")
	require.NoError(t, f.setBucketCoding(4, 3))
}

// setBucketCoding updates the bucket with ID 1. 0+0 selects the cluster's coding.
func (f *mapFixture) setBucketCoding(dataCount, parityCount uint32) error {
	update := &protocol.RecodeUpdate{DataFragmentCount: &dataCount, ParityFragmentCount: &parityCount}
	return f.updateRecoding(update, newObservation())
}

func (f *mapFixture) updateRecoding(update *protocol.RecodeUpdate, observed *observation) error {
	request := &protocol.UpdateBucketRequest{BucketId: 1, KnownEpoch: f.Epoch(), Recoding: update}
	return f.commit(func(d *draft) error { return d.updateBucket(request, observed, changeTime) })
}

func TestRackLimitRespectsABucketsEarlierCoding(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(12)
	f.changeDraft(func(d *draft) {
		setCoding(4, 2)(d.Settings)
		d.Settings.MaxFragmentsPerRack = 3
		for _, node := range d.Nodes {
			node.Rack = []string{"a", "b", "c", "d"}[node.Id%4]
		}
		d.Buckets = append(d.Buckets, &protocol.Bucket{Id: 1, Name: "archive"})
	})
	require.NoError(t, f.setBucketCoding(8, 2))
	require.NoError(t, f.updateRecoding(&protocol.RecodeUpdate{StopsRecoding: true}, newObservation()))
	err := f.changeSettings(newObservation(), func(s *protocol.Settings) { s.MaxFragmentsPerRack = 2 })
	require.ErrorContains(t, err, "a stored stripe of an earlier coding needs 10 storage machines")
}

func TestStoredBoundsNarrowOnlyAfterEveryCensusBehindTheFence(t *testing.T) {
	f := newCodingFixture(t)
	observed := newObservation()
	advanceChange := func() { f.changeDraft(func(d *draft) { d.advanceRedundancyChange(observed) }) }
	reportCensuses := func(shardCount uint32, fenceEpoch uint64) {
		observed.groupReports = map[protocol.GroupID]*protocol.GroupReport{}
		for shardID := range protocol.ShardID(shardCount) {
			census := &protocol.CodingCensus{FenceEpoch: fenceEpoch}
			observed.groupReports[shardID] = &protocol.GroupReport{Repair: &protocol.RepairReport{CodingCensus: census}}
		}
		advanceChange()
	}
	require.NoError(t, f.changeSettings(observed, setCoding(2, 3)))
	require.NoError(t, f.changeSettings(observed, func(s *protocol.Settings) { s.StoredCodings = nil }))
	shardCount := f.Settings().ShardCount
	reportCensuses(shardCount, 0)
	require.EqualValues(t, 2, f.Settings().GetMinAcceptedParityCount())
	d := newDraft(f.Delta(0))
	require.ErrorContains(t, d.checkDrain(nil, d.Disks[5:], observed, true), "may be 4+2, which requires 6")

	observed.clusterTime = changeTime.Add(graceStageTimeouts * f.Settings().StageTimeout())
	advanceChange()
	require.EqualValues(t, 3, f.Settings().GetMinAcceptedParityCount())
	fenceEpoch := f.Settings().StoredCodings.FenceEpoch
	reportCensuses(shardCount, fenceEpoch-1)
	reportCensuses(shardCount-1, fenceEpoch)
	require.EqualValues(t, 2, f.Settings().GetMinStoredParityCount())
	reportCensuses(shardCount, fenceEpoch)
	require.EqualValues(t, 3, f.Settings().GetMinStoredParityCount())
	require.False(t, f.Settings().MayHaveEarlierCodings())

	f.changeDraft(func(d *draft) { d.recountCodings(0) })
	reportCensuses(shardCount, fenceEpoch)
	require.EqualValues(t, 2, f.Settings().GetMinStoredParityCount(), "a recovered shard may have earlier stripes")
}

func TestReplicaCountChangeKeepsAMajorityWithoutAnyRack(t *testing.T) {
	m := newRaftModel(t, newTestSettings(16), "a", "a", "b", "b", "c", "c")
	for _, replicaCount := range []uint32{5, 3} {
		m.changeDraft(func(d *draft) { d.Settings.ReplicaCount = replicaCount })
		for range 10 {
			m.runRounds(1)
			for _, group := range m.Groups() {
				members := listMembers(group)
				memberCounts := map[string]int{}
				for _, replica := range members {
					rack := m.Node(replica.NodeID()).Rack
					memberCounts[rack]++
					require.Less(t, 2*memberCounts[rack], len(members), "rack %s of group %d", rack, group.Id)
				}
			}
		}
		m.runUntilStable()
		m.requireFullyReplicated()
	}
}

func TestRecoveryOfAShardRepeatsTheCheckOfTheRackRule(t *testing.T) {
	f := newCodingFixture(t)
	recoverShard := func() {
		assignment := &protocol.GroupAssignment{StoreId: f.Node(1).StoreId}
		f.changeDraft(func(d *draft) { d.startGeneration(assignment, d.getReplicaSequence(), changeTime) })
	}
	reportCounts := func(placementEpoch uint64) {
		reports := map[protocol.ShardID]*protocol.GroupReport{}
		for shardID := range protocol.ShardID(f.Settings().ShardCount) {
			reports[shardID] = &protocol.GroupReport{Repair: &protocol.RepairReport{PlacementEpoch: placementEpoch}}
		}
		f.changeDraft(func(d *draft) { d.finishRelabeling(reports) })
	}
	recoverShard()
	require.False(t, f.Node(testStorageNodeID).IsRelabeling, "the rule has never changed")

	require.NoError(t, f.changeSettings(newObservation(), func(s *protocol.Settings) { s.MaxFragmentsPerRack = 6 }))
	changeEpoch := f.Epoch()
	reportCounts(changeEpoch)
	require.False(t, f.Node(testStorageNodeID).IsRelabeling)

	recoverShard()
	reportCounts(changeEpoch)
	require.True(t, f.Node(testStorageNodeID).IsRelabeling, "the recovered copy may predate the moves")
	reportCounts(f.Epoch())
	require.False(t, f.Node(testStorageNodeID).IsRelabeling)
}

func TestRecoveryOfTheControlGroupRenewsTheZoneEpoch(t *testing.T) {
	f := newCodingFixture(t)
	f.changeDraft(func(d *draft) { d.Settings.ZoneEpoch = d.Epoch })
	assignment := &protocol.GroupAssignment{GroupId: protocol.ControlGroupID, StoreId: f.Node(1).StoreId}
	recovered, err := NewRecoveredMap(f.Delta(0), f.Node(1), assignment, changeTime)
	require.NoError(t, err)
	require.Equal(t, recovered.Epoch, recovered.Settings.ZoneEpoch)
}
