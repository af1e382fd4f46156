package survival

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// testCluster is a cluster with one shard, whose stripes and faults are known. Disk IDs equal node IDs.
type testCluster struct {
	clusterMap *protocol.ClusterMap
	nodes      []*protocol.NodeStatus
	stripes    [][]protocol.DiskID
	// isDamaged holds the disks that are online and lack their fragments.
	isDamaged map[protocol.DiskID]bool
}

func (c *testCluster) addNode(role protocol.Role, zone, rack string) *protocol.Node {
	node := &protocol.Node{Id: protocol.NodeID(len(c.nodes) + 1), Role: role, Zone: zone, Rack: rack}
	node.Name = fmt.Sprint("node-", node.Id)
	c.clusterMap.Nodes = append(c.clusterMap.Nodes, node)
	reported := &protocol.NodeStatus{NodeId: node.Id}
	c.nodes = append(c.nodes, reported)
	if role == protocol.Role_ROLE_STORAGE {
		diskID := protocol.DiskID(node.Id)
		c.clusterMap.Disks = append(c.clusterMap.Disks, &protocol.Disk{Id: diskID, NodeId: node.Id, Path: "/data"})
		reported.Disks = []*protocol.DiskReport{{DiskId: diskID, FreeBytes: 1 << 30}}
		return node
	}
	for _, group := range c.clusterMap.Groups {
		group.Replicas = append(group.Replicas, &protocol.Replica{Id: protocol.NewReplicaID(node.Id, 1)})
	}
	return node
}

// newTestCluster assigns the servers to three zones in turn. getRack receives the zone.
func newTestCluster(
	settings *protocol.Settings, storageCount, metadataCount int, getRack func(string) string,
) *testCluster {
	settings.ShardCount = 1
	settings.ZoneEpoch = 1
	groups := []*protocol.Group{{Id: 0}, {Id: protocol.ControlGroupID}}
	c := &testCluster{
		clusterMap: &protocol.ClusterMap{Settings: settings, Groups: groups}, isDamaged: map[protocol.DiskID]bool{},
	}
	var candidates []placement.WitnessCandidate
	for index := range storageCount + metadataCount {
		zone := fmt.Sprint("zone-", index%3)
		if index < storageCount {
			node := c.addNode(protocol.Role_ROLE_STORAGE, zone, getRack(zone))
			candidates = append(candidates, placement.WitnessCandidate{Node: node})
		} else {
			c.addNode(protocol.Role_ROLE_METADATA, zone, getRack(zone))
		}
	}
	parityCount := settings.ParityFragmentCount
	groups[1].WitnessGroup = &protocol.WitnessGroup{
		NodeIds:     placement.ChooseWitnesses(candidates, parityCount, placement.PrimaryDomain{}).NodeIDs,
		ParityCount: parityCount,
	}
	return c
}

func newNineServerCluster(metadataCount int) *testCluster {
	settings := &protocol.Settings{DataFragmentCount: 4, ParityFragmentCount: 2}
	return newTestCluster(settings, 9, metadataCount, func(zone string) string { return "rack-of-" + zone })
}

// replaceDisk makes the disk of a storage server one that has displaced another.
func (c *testCluster) replaceDisk(nodeID protocol.NodeID) {
	c.clusterMap.Disks = append(c.clusterMap.Disks, &protocol.Disk{
		Id: protocol.DiskID(len(c.clusterMap.Disks) + 1), NodeId: nodeID, Path: "/data",
		State: protocol.State_STATE_LOST, IsReplaced: true, IsOffline: true,
	})
}

func (c *testCluster) countMissing(stripe []protocol.DiskID, isLost NodeFilter) (missingCount int) {
	for _, diskID := range stripe {
		if c.isDamaged[diskID] || c.nodes[diskID-1].IsDown || isLost(c.clusterMap.Nodes[diskID-1]) {
			missingCount++
		}
	}
	return missingCount
}

// observe reports what the shard's leader would.
func (c *testCluster) observe() *Cluster {
	view := clustermap.New(c.clusterMap)
	repair := &protocol.RepairReport{
		UnreachableDisksHash: view.HashUnreachableDisks(), OpenCountSum: view.SumDiskOpenCounts(), ScannedZoneEpoch: 1,
	}
	for diskID := range c.isDamaged {
		repair.SuspectDiskIds = append(repair.SuspectDiskIds, diskID)
	}
	settings := view.Settings()
	for _, stripe := range c.stripes {
		missingCount := c.countMissing(stripe, selectNoNode)
		repair.DegradedStripeCount += uint64(min(missingCount, 1))
		if missingCount > int(settings.ParityFragmentCount) {
			repair.UnreadableStripeCount++
		}
		stored := &protocol.Stripe{DataFragmentCount: settings.DataFragmentCount, DiskIds: stripe}
		if placement.IsConcentrated(view, stored) {
			repair.ConcentratedStripeCount++
		}
	}
	details := &protocol.ClusterStatus{Nodes: c.nodes}
	for _, group := range view.Groups() {
		report := &protocol.GroupReport{Repair: repair}
		for _, replica := range group.Replicas {
			if !c.nodes[replica.NodeID()-1].IsDown {
				report.HealthyVoterIds = append(report.HealthyVoterIds, replica.Id)
			}
		}
		details.Groups = append(details.Groups, &protocol.GroupStatus{GroupId: group.Id, Report: report})
	}
	return Observe(view, details)
}

// canRead counts the fragments, the voters and the witnesses that remain.
func (c *testCluster) canRead(isLost NodeFilter) bool {
	view := clustermap.New(c.clusterMap)
	for _, stripe := range c.stripes {
		if c.countMissing(stripe, isLost) > int(view.Settings().ParityFragmentCount) {
			return false
		}
	}
	isUp := func(nodeID protocol.NodeID) bool { return !c.nodes[nodeID-1].IsDown && !isLost(view.Node(nodeID)) }
	voterCount := 0
	for _, replica := range view.Group(0).Replicas {
		reported := c.nodes[replica.NodeID()-1]
		isFaulty := reported.IsUnverified || reported.LacksGenerationLease || (reported.DiskHangMs > 0)
		if isUp(replica.NodeID()) && !isFaulty {
			voterCount++
		}
	}
	canSave := func(nodeID protocol.NodeID) bool { return isUp(nodeID) && (c.nodes[nodeID-1].WitnessFailure == "") }
	return (2*voterCount > len(view.Group(0).Replicas)) && view.IsWitnessQuorum(clustermap.BasicQuorum, canSave)
}

// canPut searches for a full stripe that a shard would accept.
func (c *testCluster) canPut(isLost NodeFilter) bool {
	view := clustermap.New(c.clusterMap)
	var usableIDs []protocol.DiskID
	for _, reported := range c.nodes {
		hasSpace := (len(reported.Disks) > 0) && (reported.Disks[0].FreeBytes > 0)
		if hasSpace && !reported.IsDown && !isLost(view.Node(reported.NodeId)) {
			usableIDs = append(usableIDs, reported.Disks[0].DiskId)
		}
	}
	for subset := range 1 << len(usableIDs) {
		var stripe []protocol.DiskID
		for index, diskID := range usableIDs {
			if subset>>index&1 == 1 {
				stripe = append(stripe, diskID)
			}
		}
		isFull := len(stripe) == int(view.Settings().DataFragmentCount+view.Settings().ParityFragmentCount)
		if isFull && (placement.ValidateStripe(view, stripe) == nil) && (placement.CheckReturned(view, stripe) == nil) {
			return true
		}
	}
	return false
}

func drawFaultyCluster(t *rapid.T) *testCluster {
	parityCount := rapid.Uint32Range(1, 3).Draw(t, "m")
	settings := &protocol.Settings{
		DataFragmentCount: rapid.Uint32Range(1, 2*parityCount).Draw(t, "k"), ParityFragmentCount: parityCount,
		MaxFragmentsPerRack: rapid.SampledFrom([]uint32{0, 0, 2, 3}).Draw(t, "rackLimit"),
	}
	storageCount := 12 - rapid.IntRange(0, 6).Draw(t, "omittedStorageCount")
	c := newTestCluster(settings, storageCount, rapid.SampledFrom([]int{3, 5}).Draw(t, "metadataCount"),
		func(zone string) string { return fmt.Sprint(zone, "-", rapid.IntRange(0, 1).Draw(t, "rack")) })
	view := clustermap.New(c.clusterMap)
	for range 6 {
		var stripe []protocol.DiskID
		zoneLimit := int(parityCount) + rapid.IntRange(0, 20).Draw(t, "concentration")/20
		for _, disk := range rapid.Permutation(view.Disks()).Draw(t, "disks") {
			extended := append(slices.Clone(stripe), disk.Id)
			isSpread := placement.CountInZone(view, extended, view.Node(disk.NodeId).Zone) <= zoneLimit
			if isSpread && (placement.ValidateStripe(view, extended) == nil) {
				stripe = extended
			}
		}
		if len(stripe) >= int(settings.DataFragmentCount+parityCount) {
			c.stripes = append(c.stripes, stripe[:settings.DataFragmentCount+parityCount])
		}
	}
	for range rapid.IntRange(0, 4).Draw(t, "faultCount") {
		reported := rapid.SampledFrom(c.nodes).Draw(t, "node")
		faults := []func(){
			func() { reported.IsUnverified = true },
			func() { reported.LacksGenerationLease = true },
			func() { reported.DiskHangMs = 60_000 },
		}
		if len(reported.Disks) > 0 {
			faults = []func(){
				func() { c.replaceDisk(reported.NodeId) },
				func() { reported.WitnessFailure = "read-only file system" },
				func() { reported.Disks[0].FreeBytes = 0 },
				func() { c.isDamaged[reported.Disks[0].DiskId] = true },
			}
		}
		faults = append(faults, func() {
			reported.IsDown = true
			c.clusterMap.Nodes[reported.NodeId-1].IsDown = rapid.Bool().Draw(t, "isDownInMap")
		})
		faults[rapid.IntRange(0, len(faults)-1).Draw(t, "fault")]()
	}
	return c
}

func TestAssessmentHoldsUnderRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := drawFaultyCluster(t)
		assessment := c.observe().Assess()
		for domain, l := range map[*Domain]level{assessment.Zone: zoneLevel, assessment.Rack: rackLevel} {
			for _, label := range listDomains(c.clusterMap.Nodes, l.getDomain) {
				isLost := func(node *protocol.Node) bool { return l.getDomain(node) == label }
				require.True(t, !domain.KeepsReads || c.canRead(isLost), "reads without %s", label)
				isSecondary := (domain.RequiredLabel != "") && (domain.RequiredLabel != label)
				require.True(t, !isSecondary || c.canRead(isLost), "reads without the secondary domain %s", label)
				require.True(t, !domain.KeepsWrites || c.canPut(isLost), "puts without %s", label)
			}
		}
		require.Equal(t, c.canRead(selectNoNode), assessment.Obstacle == "", assessment.Obstacle)
		for range 10 {
			remainingCounts := map[protocol.Role]int{
				protocol.Role_ROLE_STORAGE:  assessment.StorageMachineCount,
				protocol.Role_ROLE_METADATA: assessment.MetadataMachineCount,
			}
			shuffledNodes := rapid.Permutation(c.clusterMap.Nodes).Draw(t, "order")
			lostNodes := filterNodes(shuffledNodes, func(node *protocol.Node) bool {
				remainingCounts[node.Role]--
				return remainingCounts[node.Role] >= 0
			})
			isLost := func(node *protocol.Node) bool { return slices.Contains(lostNodes, node) }
			require.True(t, (len(lostNodes) == 0) || c.canRead(isLost), "reads without %v", lostNodes)
		}
	})
}

func TestAcceptedStopKeepsReadsUnderRandomFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := drawFaultyCluster(t)
		observed := c.observe()
		for _, getDomain := range []func(*protocol.Node) string{
			(*protocol.Node).GetZone, (*protocol.Node).GetRack, (*protocol.Node).GetName,
		} {
			for _, label := range listDomains(c.clusterMap.Nodes, getDomain) {
				isStopping := func(node *protocol.Node) bool { return getDomain(node) == label }
				isAccepted := observed.CheckStop(isStopping, selectNoNode) == nil
				require.True(t, !isAccepted || !c.canRead(selectNoNode) || c.canRead(isStopping), label)
			}
		}
	})
}

func TestDisksThatDisplacedOthersDoNotCarryAZonesPuts(t *testing.T) {
	c := newNineServerCluster(3)
	c.replaceDisk(1)
	c.replaceDisk(4)
	require.Equal(t, "yes", c.observe().Assess().Zone.String())
	c.replaceDisk(7)
	require.Equal(t, "reads only, since a stripe would need more than 2 disks that have displaced others",
		c.observe().Assess().Zone.String())
}

func TestClusterInAnOutageSurvivesNothing(t *testing.T) {
	c := newNineServerCluster(3)
	c.nodes[9].IsDown = true
	c.nodes[10].IsDown = true
	assessment := c.observe().Assess()
	require.Zero(t, assessment.StorageMachineCount)
	require.Contains(t, assessment.ListLines()[2], "reads may already fail")
}

func TestLeavingReplicasDoNotRaiseTheTolerance(t *testing.T) {
	for leavingCount, expectedLossCount := range map[int]int{0: 2, 2: 1} {
		c := newNineServerCluster(5)
		for _, replica := range c.clusterMap.Groups[0].Replicas[:leavingCount] {
			replica.IsLeaving = true
		}
		require.Equal(t, expectedLossCount, c.observe().Assess().MetadataMachineCount)
		c.nodes[len(c.nodes)-1].IsDown = true
		require.Equal(t, expectedLossCount-1, c.observe().Assess().MetadataMachineCount)
	}
}

func TestRackInTwoZonesIsNotBoundedByTheZoneRule(t *testing.T) {
	c := newNineServerCluster(3)
	require.Equal(t, "yes", c.observe().Assess().Rack.String())
	c.clusterMap.Nodes[0].Zone = "zone-1"
	require.Equal(t, `no, since rack "rack-of-zone-0" has storage servers in zones "zone-0" and "zone-1"`,
		c.observe().Assess().Rack.String())
}
