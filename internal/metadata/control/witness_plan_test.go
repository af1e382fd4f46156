package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// observeNodes has a heartbeat from every node, with the latest revision except from outdatedNodeID.
func (f *mapFixture) observeNodes(outdatedNodeID protocol.NodeID) *observation {
	observed := newObservation()
	for _, node := range f.Nodes() {
		heartbeat := &protocol.HeartbeatRequest{NodeId: node.Id, Revision: protocol.LatestRevision}
		if node.Id == outdatedNodeID {
			heartbeat.Revision = protocol.Revision3
		}
		observed.nodes[node.Id] = nodeObservation{heartbeat: heartbeat, isReachable: true}
	}
	return observed
}

func TestWitnessGroupFormsOnceNoOutdatedStorageServerIsUp(t *testing.T) {
	f := newMapFixture(t)
	f.plan(f.observeNodes(0))
	require.False(t, f.HasWitnessGroup(), "there is no storage server")
	f.addStorageNodes(10)
	observed := f.observeNodes(testStorageNodeID)
	f.plan(observed)
	require.False(t, f.HasWitnessGroup())

	observed.nodes[testStorageNodeID] = nodeObservation{silence: downTimeout}
	f.plan(observed)
	group := f.GetWitnessGroup()
	require.Len(t, group.GetOutgoingNodeIds(), 10)
	require.Len(t, group.NodeIds, 2*int(f.Settings().ParityFragmentCount)+4)
	require.NotContains(t, group.NodeIds, protocol.NodeID(testStorageNodeID))
}

// A group of the first server alone would lose its quorum with it.
func TestWitnessGroupFormsOnlyWithServersForAStripe(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(1)
	f.plan(f.observeNodes(0))
	require.False(t, f.HasWitnessGroup())
}

func TestWitnessesAreOnDistinctMachinesAndPreferFlash(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(20)
	observed := f.observeNodes(0)
	f.changeDraft(func(d *draft) {
		for _, disk := range d.Disks[17:] {
			disk.Class = protocol.DiskClass_DISK_CLASS_FLASH
		}
		getRecord(d.Nodes, d.Disks[19].NodeId).Machine = getRecord(d.Nodes, d.Disks[18].NodeId).GetMachineOrName()
		nodeIDs := d.chooseWitnesses(nil, observed).NodeIDs
		require.Subset(t, nodeIDs, []protocol.NodeID{d.Disks[17].NodeId, d.Disks[18].NodeId})
		require.NotContains(t, nodeIDs, d.Disks[19].NodeId)
	})
}

func TestMaintenanceIsRefusedWithoutAQuorumOfWitnesses(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(20)
	f.plan(f.observeNodes(0))
	f.changeDraft(func(d *draft) {
		d.finishWitnessChange(d.getWitnessGroup().Epoch, false)
		// Without fragments, only the witnesses decide.
		for _, disk := range d.Disks {
			disk.State = stateRemoved
		}
		checkStopping := func(memberCount int) error {
			view := clustermap.New(d.CloneVT())
			stoppingIDs := d.getWitnessGroup().NodeIds[:memberCount]
			isStopping := func(node *protocol.Node) bool { return slices.Contains(stoppingIDs, node.Id) }
			isAbsent := func(*protocol.Node) bool { return false }
			return survival.Observe(view, buildStatus(view, f.observeNodes(0))).CheckStop(isStopping, isAbsent)
		}
		toleratedCount := int(d.Settings.ParityFragmentCount) + 1
		require.NoError(t, checkStopping(toleratedCount))
		require.ErrorContains(t, checkStopping(toleratedCount+1), "every shard would stop")
	})
}

// With fewer than 2m+2 members, one old copy among them could decide.
func TestWitnessGroupKeepsItsSizeInTwoRacks(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(12)
	observed := f.observeNodes(0)
	f.changeDraft(func(d *draft) {
		d.Settings.MaxFragmentsPerRack = d.Settings.ParityFragmentCount
		for _, node := range d.Nodes {
			node.Rack = []string{"rack-a", "rack-b"}[node.Id%2]
		}
		require.Len(t, d.chooseWitnesses(nil, observed).NodeIDs, 2*int(d.Settings.ParityFragmentCount)+4)
	})
}

// When a member is first marked as down, a report that all replicas have caught up can predate its last record.
func TestDrainedWitnessIsOmittedOnlyAfterEarlierReportsHaveExpired(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(3)
	observed := f.observeNodes(0)
	report := observed.nodes[1].heartbeat
	report.MapEpoch = f.Epoch()
	for _, group := range f.Groups() {
		groupReport := &protocol.GroupReport{GroupId: group.Id}
		for _, replica := range group.Replicas {
			groupReport.HealthyVoterIds = append(groupReport.HealthyVoterIds, replica.Id)
		}
		report.Groups = append(report.Groups, groupReport)
	}
	observed.indexReports(f.View)
	f.changeDraft(func(d *draft) {
		const deadID, liveID = testStorageNodeID, testStorageNodeID + 1
		d.Settings.Revision = protocol.LatestRevision
		d.findGroup(protocol.ControlGroupID).WitnessGroup = &protocol.WitnessGroup{
			Epoch: f.Epoch(), NodeIds: []protocol.NodeID{deadID, liveID}, ParityCount: d.Settings.ParityFragmentCount,
		}
		getRecord(d.Nodes, deadID).IsDown = true
		getRecord(d.Nodes, deadID).State = stateDraining

		observed.nodes[deadID] = nodeObservation{silence: downTimeout}
		d.planWitnesses(observed)
		require.Empty(t, d.getWitnessGroup().OutgoingNodeIds)

		observed.nodes[deadID] = nodeObservation{silence: downTimeout + reportLifetime}
		d.planWitnesses(observed)
		require.Equal(t, []protocol.NodeID{liveID}, d.getWitnessGroup().OutgoingNodeIds)
	})
}
