package control

// These tests draw topologies and commands, let the planner converge, and compare what the status promises with a
// brute force that enumerates the placements of stripes and shares no code with the package survival.

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// maxModelStorageCount bounds the subsets that the brute force enumerates.
const maxModelStorageCount = 11

type modelCoding struct{ dataCount, parityCount int }

// survivalModel is a healthy cluster whose stripes move at once.
type survivalModel struct {
	*mapFixture
	// storedCodings holds every coding that a stripe has ever had, so no census narrows the bounds.
	storedCodings map[modelCoding]bool
	storedBytes   uint64
}

func drawCoding(t *rapid.T) (dataCount, parityCount uint32) {
	return rapid.Uint32Range(1, 7).Draw(t, "k"), rapid.Uint32Range(1, 3).Draw(t, "m")
}

func drawSurvivalModel(t *rapid.T) *survivalModel {
	zoneCount := rapid.SampledFrom([]int{0, 3, 3, 3, 4}).Draw(t, "zoneCount")
	// Most nodes take the zones in turn, since few clusters would survive the loss of one otherwise.
	setLabels := func(node *protocol.Node, index int) *protocol.Node {
		domainIndex := (index + rapid.SampledFrom([]int{0, 0, 0, 0, 0, 1}).Draw(t, "offset")) % max(zoneCount, 3)
		node.Rack = fmt.Sprintf("rack-%d-%d", domainIndex, rapid.IntRange(0, 1).Draw(t, "rack"))
		if zoneCount > 0 {
			node.Zone = fmt.Sprint("zone-", domainIndex)
		}
		return node
	}
	settings := newTestSettings(2)
	settings.ParityFragmentCount = rapid.Uint32Range(1, 3).Draw(t, "m")
	settings.DataFragmentCount = rapid.Uint32Range(1, 2*settings.ParityFragmentCount).Draw(t, "k")
	settings.MaxFragmentsPerRack = rapid.SampledFrom([]uint32{0, 0, 2, 3}).Draw(t, "rackLimit")
	var metadataNodes []*protocol.Node
	for index := range rapid.IntRange(3, 6).Draw(t, "metadataCount") {
		metadataNodes = append(metadataNodes, setLabels(newMetadataNode(index+1, ""), index))
	}
	genesis := NewGenesis(settings, metadataNodes, &protocol.AccessKey{Id: testAdminKeyID, Secret: testSecret})
	m := &survivalModel{mapFixture: newMapFixtureFrom(t, genesis), storedCodings: map[modelCoding]bool{}}
	var capacityBytes uint64
	for index := range maxModelStorageCount - rapid.IntRange(0, 5).Draw(t, "omittedStorageCount") {
		disk := newDisk("/data", uint64(index+1))
		disk.CapacityBytes = rapid.SampledFrom([]uint64{100, 100, 100, 200}).Draw(t, "gibibytes") * gibibyte
		capacityBytes += disk.CapacityBytes
		m.register(setLabels(newStorageNode(index+1), index), disk)
	}
	m.storedBytes = capacityBytes / 100 * rapid.SampledFrom([]uint64{0, 20, 40, 50, 60}).Draw(t, "usedPercent")
	m.changeDraft(func(d *draft) { d.Buckets = append(d.Buckets, &protocol.Bucket{Id: 1, Name: "archive"}) })
	if len(m.listPlacements(m.getClusterCoding())) == 0 {
		t.Skip("no stripe can be placed")
	}
	m.converge()
	return m
}

func (m *survivalModel) getClusterCoding() modelCoding {
	return modelCoding{int(m.Settings().DataFragmentCount), int(m.Settings().ParityFragmentCount)}
}

func (m *survivalModel) listActiveDisks() []*protocol.Disk {
	isInactive := func(disk *protocol.Disk) bool { return disk.State != stateActive }
	return slices.DeleteFunc(slices.Clone(m.Disks()), isInactive)
}

// listDomainMasks returns, for each domain, the bits of its disks in listActiveDisks.
func (m *survivalModel) listDomainMasks(getDomain func(*protocol.Node) string) map[string]uint {
	masks := map[string]uint{}
	for _, node := range m.ListServers() {
		masks[getDomain(node)] = 0
	}
	for index, disk := range m.listActiveDisks() {
		masks[getDomain(m.Node(disk.NodeId))] |= 1 << index
	}
	return masks
}

func countMaxOverlap(placement uint, masks map[string]uint) (maxCount int) {
	for _, mask := range masks {
		maxCount = max(maxCount, bits.OnesCount(placement&mask))
	}
	return maxCount
}

// listPlacements returns each set of disks on which a stripe may commit.
func (m *survivalModel) listPlacements(coding modelCoding) (placements []uint) {
	rackMasks := m.listDomainMasks((*protocol.Node).GetRack)
	rackLimit := int(m.Settings().MaxFragmentsPerRack)
	for placement := range uint(1) << len(m.listActiveDisks()) {
		hasWidth := bits.OnesCount(placement) == coding.dataCount+coding.parityCount
		if hasWidth && ((rackLimit == 0) || (countMaxOverlap(placement, rackMasks) <= rackLimit)) {
			placements = append(placements, placement)
		}
	}
	return placements
}

// hasSpace reports whether placements hold storedBytes: each set of disks has room for what it cannot avoid.
func (m *survivalModel) hasSpace(placements []uint) bool {
	disks := m.listActiveDisks()
	shareBytes := m.storedBytes / uint64(bits.OnesCount(placements[0]))
	for subset := range uint(1) << len(disks) {
		minCount := len(disks)
		for _, placement := range placements {
			minCount = min(minCount, bits.OnesCount(placement&subset))
		}
		var capacityBytes uint64
		for index, disk := range disks {
			capacityBytes += disk.CapacityBytes * uint64(subset>>index&1)
		}
		if capacityBytes < shareBytes*uint64(minCount) {
			return false
		}
	}
	return true
}

// listFinalPlacements returns where the stripes of a coding may be once the shards have spread them.
func (m *survivalModel) listFinalPlacements(coding modelCoding) (_ []uint, isConcentrated bool) {
	placements := m.listPlacements(coding)
	if m.Settings().ZoneEpoch == 0 {
		return placements, false
	}
	zoneMasks := m.listDomainMasks((*protocol.Node).GetZone)
	spread := slices.DeleteFunc(slices.Clone(placements), func(placement uint) bool {
		return countMaxOverlap(placement, zoneMasks) > coding.parityCount
	})
	if (len(spread) == 0) || ((coding == m.getClusterCoding()) && !m.hasSpace(spread)) {
		return placements, true
	}
	return spread, false
}

// recordCodings stores a stripe of each size in the present coding, and re-codes all stripes as configured.
func (m *survivalModel) recordCodings() {
	cluster := m.getClusterCoding()
	m.storedCodings[cluster] = true
	var targets []modelCoding
	if m.Settings().RecodesAllBuckets {
		targets = append(targets, cluster)
	}
	policy := m.Buckets()[0].RecodePolicy
	if policy.GetDataFragmentCount() > 0 {
		parityCount := max(int(policy.ParityFragmentCount), cluster.parityCount)
		targets = append(targets, modelCoding{int(policy.DataFragmentCount), parityCount})
	} else if policy != nil {
		targets = append(targets, cluster)
	}
	for _, target := range targets {
		// A full stripe of the cluster's k may not fit in fewer fragments.
		minDataCount := protocol.ComputeMinRewrittenDataCount(uint32(cluster.dataCount) * protocol.MaxFragmentBytes)
		m.storedCodings[target] = true
		m.storedCodings[modelCoding{max(target.dataCount, int(minDataCount)), target.parityCount}] = true
	}
}

// observe returns heartbeats in which every move has ended.
func (m *survivalModel) observe(concentratedCount uint64) *observation {
	observed := m.observeNodes(0)
	var capacityBytes uint64
	for _, disk := range m.listActiveDisks() {
		capacityBytes += disk.CapacityBytes
	}
	repair := &protocol.RepairReport{
		UnreachableDisksHash: m.HashUnreachableDisks(), OpenCountSum: m.SumDiskOpenCounts(),
		CountEpoch: m.Epoch(), PlacementEpoch: m.Epoch(), ScannedZoneEpoch: m.Settings().ZoneEpoch,
		ConcentratedStripeCount: concentratedCount,
	}
	for _, disk := range m.Disks() {
		report := &protocol.DiskReport{DiskId: disk.Id, CapacityBytes: disk.CapacityBytes}
		if disk.State == stateActive {
			usedRatio := min(float64(m.storedBytes)/float64(capacityBytes), 0.99)
			report.StoredBytes = uint64(float64(disk.CapacityBytes) * usedRatio)
		} else {
			repair.DrainedDiskIds = append(repair.DrainedDiskIds, disk.Id)
		}
		report.FreeBytes = disk.CapacityBytes - report.StoredBytes
		observed.nodes[disk.NodeId].heartbeat.Disks = []*protocol.DiskReport{report}
	}
	for _, group := range m.Groups() {
		voterIDs := listReplicaIDs(listMembers(group))
		observed.nodes[1].heartbeat.Groups = append(observed.nodes[1].heartbeat.Groups, &protocol.GroupReport{
			GroupId: group.Id, ConfigurationEpoch: group.Epoch, ReplicaIds: voterIDs, HealthyVoterIds: voterIDs,
			Repair: repair,
		})
	}
	observed.indexReports(m.View)
	return observed
}

func (m *survivalModel) converge() {
	m.recordCodings()
	for epoch := uint64(0); epoch != m.Epoch(); {
		require.Less(m.t, m.Epoch(), uint64(1000), "the planner does not converge")
		epoch = m.Epoch()
		m.plan(m.observe(0))
		if m.GetWitnessGroup().IsJoint() {
			m.changeDraft(func(d *draft) { d.finishWitnessChange(d.getWitnessGroup().Epoch, false) })
		}
	}
}

// getStatus returns what the status says, and the placements of each stored coding.
func (m *survivalModel) getStatus() (survival.Assessment, map[modelCoding][]uint) {
	placementsByCoding := map[modelCoding][]uint{}
	var concentratedCount uint64
	for coding := range m.storedCodings {
		placements, isConcentrated := m.listFinalPlacements(coding)
		placementsByCoding[coding] = placements
		if isConcentrated {
			concentratedCount++
		}
	}
	return admin.Summarize(buildStatus(m.View, m.observe(concentratedCount))).Survival, placementsByCoding
}

// requireSurvival removes each domain in turn, and counts the fragments, voters and witnesses that remain.
func (m *survivalModel) requireSurvival(
	promised *survival.Domain, getDomain func(*protocol.Node) string, placementsByCoding map[modelCoding][]uint,
) {
	if (promised == nil) || !promised.KeepsReads {
		return
	}
	for domain, mask := range m.listDomainMasks(getDomain) {
		isRemaining := func(nodeID protocol.NodeID) bool { return getDomain(m.Node(nodeID)) != domain }
		for coding, placements := range placementsByCoding {
			isUnreadable := func(placement uint) bool { return bits.OnesCount(placement&mask) > coding.parityCount }
			require.False(m.t, slices.ContainsFunc(placements, isUnreadable), "%v without %s", coding, domain)
		}
		for _, group := range m.Groups() {
			voters := slices.DeleteFunc(slices.Clone(group.Replicas), func(replica *protocol.Replica) bool {
				return !isRemaining(replica.NodeID())
			})
			require.Greater(m.t, 2*len(voters), len(group.Replicas), "voters without %s", domain)
		}
		require.True(m.t, m.IsWitnessQuorum(clustermap.BasicQuorum, isRemaining), "witnesses without %s", domain)
		avoidsDomain := func(placement uint) bool { return placement&mask == 0 }
		canPut := slices.ContainsFunc(m.listPlacements(m.getClusterCoding()), avoidsDomain)
		require.True(m.t, canPut || !promised.KeepsWrites, "puts without %s", domain)
	}
}

// drawCommand returns a command. One that has no --force ignores isForced.
func (m *survivalModel) drawCommand(t *rapid.T) func(isForced bool) error {
	observed := m.observe(0)
	switch rapid.SampledFrom([]string{"drain", "drain", "settings", "bucket"}).Draw(t, "command") {
	case "drain":
		name := rapid.SampledFrom(m.ListServers()).Filter(func(node *protocol.Node) bool { return node.Id != 1 }).
			Draw(t, "node").Name
		return func(isForced bool) error {
			request := &protocol.DrainNodeRequest{Name: name, IsForced: isForced}
			return m.commit(func(d *draft) error { return d.drainNode(request, observed) })
		}
	case "bucket":
		var dataCount, parityCount uint32
		if rapid.Bool().Draw(t, "hasOwnCoding") {
			dataCount, parityCount = drawCoding(t)
		}
		update := &protocol.RecodeUpdate{DataFragmentCount: &dataCount, ParityFragmentCount: &parityCount}
		update.StopsRecoding = rapid.IntRange(0, 3).Draw(t, "stopsRecoding") == 3
		return func(bool) error { return m.updateRecoding(update, observed) }
	}
	settings := m.Settings().CloneVT()
	switch rapid.IntRange(0, 3).Draw(t, "setting") {
	case 0:
		settings.DataFragmentCount, settings.ParityFragmentCount = drawCoding(t)
	case 1:
		settings.ReplicaCount = 8 - settings.ReplicaCount
	case 2:
		settings.MaxFragmentsPerRack = rapid.Uint32Range(0, 3).Draw(t, "rackLimit")
	default:
		settings.RecodesAllBuckets = !settings.RecodesAllBuckets
	}
	return func(isForced bool) error {
		request := &protocol.UpdateSettingsRequest{Settings: settings, IsForced: isForced}
		return m.commit(func(d *draft) error { return d.changeSettings(request, observed, changeTime) })
	}
}

func TestNoCommandWithoutForceLowersWhatTheClusterSurvives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawSurvivalModel(t)
		for range 8 {
			promised, placements := m.getStatus()
			m.requireSurvival(promised.Zone, (*protocol.Node).GetZone, placements)
			m.requireSurvival(promised.Rack, (*protocol.Node).GetRack, placements)
			if m.drawCommand(t)(false) != nil {
				continue
			}
			m.converge()
			updated, placements := m.getStatus()
			for coding := range placements {
				require.NotEmpty(t, placements[coding], "stripes of %v have no disks", coding)
			}
			m.requireSurvival(promised.Zone, (*protocol.Node).GetZone, placements)
			m.requireSurvival(promised.Rack, (*protocol.Node).GetRack, placements)
			require.GreaterOrEqual(t, updated.StorageMachineCount,
				min(promised.StorageMachineCount, int(m.Settings().ParityFragmentCount)))
			require.GreaterOrEqual(t, updated.MetadataMachineCount,
				min(promised.MetadataMachineCount, int(m.Settings().ReplicaCount/2)))
		}
	})
}

// The first command meets no earlier coding, whose bounds would be an estimate, like the space.
func TestRefusedCommandWouldLowerWhatTheClusterSurvives(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := drawSurvivalModel(t)
		m.storedBytes = 0
		before, _ := m.getStatus()
		command := m.drawCommand(t)
		err := command(false)
		isComparable := (before.Zone == nil) || before.Zone.KeepsReads
		if (err == nil) || !strings.HasPrefix(err.Error(), "after the") || !isComparable {
			return
		}
		require.NoError(t, command(true))
		m.converge()
		after, _ := m.getStatus()
		require.NotEqual(t, before.ListLines(), after.ListLines(), "%v", err)
	})
}

// newLayoutFixture has a storage server in each zone of storageZones, and a metadata server in each of metadataZones.
func newLayoutFixture(t *testing.T, dataCount, parityCount uint32, storageZones, metadataZones string) *survivalModel {
	settings := newTestSettings(2)
	setCoding(dataCount, parityCount)(settings)
	var metadataNodes []*protocol.Node
	for index, zone := range metadataZones {
		node := newMetadataNode(index+1, fmt.Sprint("metadata-rack-", index))
		node.Zone = string(zone)
		metadataNodes = append(metadataNodes, node)
	}
	genesis := NewGenesis(settings, metadataNodes, &protocol.AccessKey{Id: testAdminKeyID, Secret: testSecret})
	m := &survivalModel{mapFixture: newMapFixtureFrom(t, genesis), storedCodings: map[modelCoding]bool{}}
	for index, zone := range storageZones {
		node := newStorageNode(index + 1)
		node.Zone = string(zone)
		node.Rack = node.Name
		m.register(node, newDisk("/data", uint64(index+1)))
	}
	m.changeDraft(func(d *draft) { d.Buckets = append(d.Buckets, &protocol.Bucket{Id: 1, Name: "archive"}) })
	m.converge()
	return m
}

func TestCommandsThatEndTheSurvivalOfAZoneAreRefused(t *testing.T) {
	drainFirstServer := func(m *survivalModel) error {
		request := &protocol.DrainNodeRequest{Name: "storage-1"}
		return m.commit(func(d *draft) error { return d.drainNode(request, m.observe(0)) })
	}
	m := newLayoutFixture(t, 4, 2, "aaabbbbcccc", "abcaa")
	require.ErrorContains(t, m.changeSettings(m.observe(0), func(s *protocol.Settings) { s.ReplicaCount = 5 }),
		"cost metadata groups their majority")
	require.NoError(t, m.setBucketCoding(6, 3))
	require.ErrorContains(t, drainFirstServer(m), `bucket "archive" would be re-coded as 6+3`)
	require.NoError(t, m.updateRecoding(&protocol.RecodeUpdate{StopsRecoding: true}, m.observe(0)))
	require.ErrorContains(t, drainFirstServer(m), "an earlier coding may be 6+3")

	m = newLayoutFixture(t, 4, 2, "aaabbbbcccc", "abc")
	m.storedBytes = 630 * gibibyte
	require.ErrorContains(t, drainFirstServer(m), "the zones lack")
	m.storedBytes = 500 * gibibyte
	require.NoError(t, drainFirstServer(m))

	require.ErrorContains(t, drainFirstServer(newLayoutFixture(t, 2, 1, "aabbcc", "abc")), "the witnesses would lose")

	m = newLayoutFixture(t, 4, 2, "aaabbbccc", "abc")
	require.ErrorContains(t, drainFirstServer(m), "puts would not survive the loss of a zone")
	m.changeDraft(func(d *draft) { d.findNode("storage-1").IsDown = true })
	require.ErrorContains(t, drainFirstServer(m), "puts would not survive the loss of a zone", "the server may return")
	m.changeDraft(func(d *draft) {
		node := d.findNode("storage-1")
		node.State = stateLost
		for _, disk := range d.Disks {
			if disk.NodeId == node.Id {
				disk.State = stateLost
			}
		}
	})
	require.NoError(t, drainFirstServer(m))
}

func TestDrainReliesOnNoServerThatIsDown(t *testing.T) {
	for drainedName, downName := range map[string]string{"metadata-01": "metadata-04", "storage-1": "storage-2"} {
		m := newLayoutFixture(t, 2, 1, "aaabbbccc", "abcab")
		m.changeDraft(func(d *draft) { d.findNode(downName).IsDown = true })
		require.ErrorContains(t, m.drainNode(drainedName), "without the servers and disks that are down or full")
	}
	m := newLayoutFixture(t, 2, 1, "aaabbbccc", "abcab")
	require.NoError(t, m.drainNode("metadata-01"))
	require.NoError(t, m.drainNode("storage-1"))
}
