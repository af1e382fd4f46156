package admin

// This file computes which further loss a cluster survives. Each result is a lower bound. See docs/operations/zones.md.

import (
	"fmt"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Survival says which sudden loss the cluster survives, in addition to its present failures.
type Survival struct {
	// Zone and Rack are nil if no server has such a label.
	Zone *DomainSurvival `json:"zone,omitempty"`
	Rack *DomainSurvival `json:"rack,omitempty"`
	// Every object stays readable without any machines up to these counts. One with both roles counts toward both.
	StorageMachineCount  int `json:"storage_machine_count"`
	MetadataMachineCount int `json:"metadata_machine_count"`
	// IsZoneRuleInForce means that the zones and the coding let every stripe survive the loss of a zone.
	IsZoneRuleInForce bool `json:"is_zone_rule_in_force"`
	// ConcentratedStripeCount counts the stripes that have yet to be spread for that. It may be too low unless
	// UnscannedShardCount is 0.
	ConcentratedStripeCount uint64 `json:"concentrated_stripe_count"`
	UnscannedShardCount     uint32 `json:"unscanned_shard_count"`
}

// DomainSurvival says what still works without any one zone, or any one rack.
type DomainSurvival struct {
	KeepsReads  bool `json:"keeps_reads"`
	KeepsWrites bool `json:"keeps_writes"`
	// Obstacle is the first reason why one of the two is false.
	Obstacle string `json:"obstacle,omitempty"`
}

func (d *DomainSurvival) String() string {
	switch {
	case d.KeepsWrites:
		return "yes"
	case d.KeepsReads:
		return "reads only, since " + d.Obstacle
	}
	return "no, since " + d.Obstacle
}

// ListLines returns a description for each level of failure domains.
func (s Survival) ListLines() (lines []string) {
	if s.Zone != nil {
		lines = append(lines, "the loss of a zone: "+s.Zone.String())
	}
	if s.Rack != nil {
		lines = append(lines, "the loss of a rack: "+s.Rack.String())
	}
	return append(lines, fmt.Sprintf("reads outlast the loss of %d storage and %d metadata machines",
		s.StorageMachineCount, s.MetadataMachineCount))
}

// quorum is the working members of a Raft group or of a witness set, and how many of them it needs.
type quorum struct {
	nodes []*protocol.Node
	size  int
}

// countToleratedLosses returns how many domains each of quorums can lose, or -1 if one lacks members already.
func countToleratedLosses(quorums []quorum, getDomain func(*protocol.Node) string) int {
	minCount := protocol.MaxStripeFragments
	for _, q := range quorums {
		memberCounts := map[string]int{}
		for _, node := range q.nodes {
			memberCounts[getDomain(node)]++
		}
		lossCount := -1
		remainingCount := len(q.nodes)
		for _, memberCount := range slices.Backward(slices.Sorted(maps.Values(memberCounts))) {
			if remainingCount >= q.size {
				lossCount++
				remainingCount -= memberCount
			}
		}
		minCount = min(minCount, lossCount)
	}
	return minCount
}

// survivalBasis is the evidence from which a Survival is computed.
type survivalBasis struct {
	Survival
	settings *protocol.Settings
	// servers holds the storage and metadata servers, and writableNodes those that take new fragments.
	servers, writableNodes []*protocol.Node
	groups, witnessSets    []quorum
	// missingCount bounds the fragments that one stripe lacks.
	missingCount int
}

// PredictSurvival returns what a new cluster survives while it is healthy. genesis is its first map.
func PredictSurvival(genesis *protocol.ClusterMap, storageNodes []*protocol.Node) Survival {
	view := clustermap.New(genesis)
	settings := view.Settings()
	b := &survivalBasis{settings: settings, servers: slices.Concat(view.Nodes(), storageNodes)}
	b.writableNodes = storageNodes
	b.IsZoneRuleInForce = placement.CanSpreadOverZones(
		storageNodes, settings.MaxFragmentsPerRack, settings.DataFragmentCount, settings.ParityFragmentCount,
	)
	for _, group := range view.Groups() {
		b.addGroup(view, group, nil, func(*protocol.Replica) bool { return true })
	}
	var candidates []placement.WitnessCandidate
	for index, node := range storageNodes {
		numbered := node.CloneVT()
		numbered.Id = protocol.NodeID(index)
		candidates = append(candidates, placement.WitnessCandidate{Node: numbered})
	}
	nodeIDs := placement.ChooseWitnesses(candidates, settings.ParityFragmentCount)
	set := clustermap.NewWitnessSet(nodeIDs, settings.ParityFragmentCount)
	b.addWitnessSet(set, func(nodeID protocol.NodeID) *protocol.Node { return storageNodes[nodeID] })
	return b.computeSurvival()
}

// addGroup adds the voters that isWorking accepts, which needs the majority of the group's size after any move, and
// that of outgoingVoterIDs in a joint configuration.
func (b *survivalBasis) addGroup(
	view *clustermap.View, group *protocol.Group, outgoingVoterIDs []uint64, isWorking func(*protocol.Replica) bool,
) {
	var nodes, memberNodes, outgoingNodes []*protocol.Node
	memberCount := 0
	for _, replica := range group.GetReplicas() {
		if !replica.IsLeaving {
			memberCount++
		}
		if isWorking(replica) {
			nodes = append(nodes, view.Node(replica.NodeID()))
		}
		if isWorking(replica) && !replica.IsLeaving {
			memberNodes = append(memberNodes, view.Node(replica.NodeID()))
		}
		if isWorking(replica) && slices.Contains(outgoingVoterIDs, replica.Id) {
			outgoingNodes = append(outgoingNodes, view.Node(replica.NodeID()))
		}
	}
	if len(outgoingVoterIDs) > 0 {
		b.groups = append(b.groups, quorum{nodes: outgoingNodes, size: len(outgoingVoterIDs)/2 + 1})
	}
	b.groups = append(b.groups, quorum{nodes: nodes, size: max(memberCount, len(nodes))/2 + 1})
	// Surplus voters may have left since the report, also while a member is down.
	if len(nodes) > memberCount {
		b.groups = append(b.groups, quorum{nodes: memberNodes, size: memberCount/2 + 1})
	}
}

// addWitnessSet adds the members for which getWorkingNode is not nil.
func (b *survivalBasis) addWitnessSet(set clustermap.WitnessSet, getWorkingNode func(protocol.NodeID) *protocol.Node) {
	added := quorum{size: set.GetQuorumSize(clustermap.BasicQuorum)}
	for _, nodeID := range set.NodeIDs {
		node := getWorkingNode(nodeID)
		if node != nil {
			added.nodes = append(added.nodes, node)
		}
	}
	b.witnessSets = append(b.witnessSets, added)
}

// summarizeSurvival requires the counts and the nodes of s.
func (s *Status) summarizeSurvival(view *clustermap.View) Survival {
	zoneEpoch := view.Settings().GetZoneEpoch()
	b := &survivalBasis{settings: view.Settings(), servers: view.ListServers()}
	b.IsZoneRuleInForce = zoneEpoch != 0
	upNodes := map[protocol.NodeID]*protocol.Node{}
	isSuspect := map[protocol.DiskID]bool{}
	for _, node := range s.Nodes {
		if !node.IsDown {
			upNodes[node.ID] = view.Node(node.ID)
		}
	}
	for _, group := range s.Details.Groups {
		isWorking := func(replica *protocol.Replica) bool {
			return (upNodes[replica.NodeID()] != nil) && slices.Contains(group.Report.GetHealthyVoterIds(), replica.Id)
		}
		b.addGroup(view, view.Group(group.GroupId), group.Report.GetOutgoingVoterIds(), isWorking)
		report := group.Report.GetRepair()
		for _, diskID := range report.GetSuspectDiskIds() {
			isSuspect[diskID] = true
		}
		if b.IsZoneRuleInForce && (group.GroupId != protocol.ControlGroupID) {
			b.ConcentratedStripeCount += report.GetConcentratedStripeCount()
			if report.GetScannedZoneEpoch() != zoneEpoch {
				b.UnscannedShardCount++
			}
		}
	}
	for _, set := range view.ListWitnessSets() {
		b.addWitnessSet(set, func(nodeID protocol.NodeID) *protocol.Node { return upNodes[nodeID] })
	}
	impairedCount := 0
	for _, node := range s.Nodes {
		isWritable := func(disk DiskStatus) bool {
			return (disk.GetCondition() == "ok") && (disk.FreeBytes > protocol.MaxFragmentBytes)
		}
		mayLackFragments := func(disk DiskStatus) bool {
			return node.IsDown || disk.IsOffline || disk.IsUnaudited || isSuspect[disk.ID]
		}
		if !node.IsDown && slices.ContainsFunc(node.Disks, isWritable) {
			b.writableNodes = append(b.writableNodes, view.Node(node.ID))
		}
		if slices.ContainsFunc(node.Disks, mayLackFragments) {
			impairedCount++
		}
	}
	switch {
	case s.UnreadableStripeCount > 0:
		b.missingCount = protocol.MaxStripeFragments
	case s.DegradedStripeCount > 0:
		b.missingCount = max(impairedCount, 1)
	case s.UncountedShardCount > 0:
		b.missingCount = impairedCount
	}
	return b.computeSurvival()
}

func (b *survivalBasis) computeSurvival() Survival {
	getMachine := (*protocol.Node).GetMachineOrName
	machineCount := b.countSpareFragments() / max(b.countMaxFragments(getMachine), 1)
	b.StorageMachineCount = max(min(machineCount, countToleratedLosses(b.witnessSets, getMachine)), 0)
	b.MetadataMachineCount = max(countToleratedLosses(b.groups, getMachine), 0)
	if slices.ContainsFunc(b.servers, func(node *protocol.Node) bool { return node.Rack != getMachine(node) }) {
		b.Rack = b.assessDomains("rack", (*protocol.Node).GetRack)
	}
	unzonedNodes := slices.DeleteFunc(slices.Clone(b.servers), func(node *protocol.Node) bool {
		return !node.LacksZone()
	})
	switch len(unzonedNodes) {
	case len(b.servers):
	case 0:
		b.Zone = b.assessDomains("zone", (*protocol.Node).GetZone)
	default:
		b.Zone = &DomainSurvival{Obstacle: fmt.Sprintf("%d servers have no zone, such as %s",
			len(unzonedNodes), unzonedNodes[0].Name)}
	}
	return b.Survival
}

func (b *survivalBasis) countSpareFragments() int {
	return int(b.settings.GetGuaranteedParityCount()) - b.missingCount
}

// countMaxFragments bounds the fragments of a stripe in one domain, by the rules that every commit obeys.
// Stripes do not yet obey the labels of a relabeling node, so it may have one beside those of the others.
func (b *survivalBasis) countMaxFragments(getDomain func(*protocol.Node) string) (maxCount int) {
	labeledNodes := slices.DeleteFunc(slices.Clone(b.servers), func(node *protocol.Node) bool {
		return (node.Role != protocol.Role_ROLE_STORAGE) || node.IsRelabeling
	})
	capacities := placement.CountCapacities(labeledNodes, b.settings.GetMaxFragmentsPerRack(), getDomain)
	for _, node := range b.servers {
		if node.IsRelabeling {
			capacities[getDomain(node)]++
		}
		maxCount = max(maxCount, capacities[getDomain(node)])
	}
	return maxCount
}

func (b *survivalBasis) assessDomains(kind string, getDomain func(*protocol.Node) string) *DomainSurvival {
	obstacle := b.findStripeObstacle(kind, getDomain)
	switch {
	case obstacle != "":
		return &DomainSurvival{Obstacle: obstacle}
	case countToleratedLosses(b.groups, getDomain) < 1:
		return &DomainSurvival{Obstacle: "a metadata group would lose its majority"}
	case countToleratedLosses(b.witnessSets, getDomain) < 1:
		return &DomainSurvival{Obstacle: "the witnesses would lose their quorum"}
	}
	stripeWidth := int(b.settings.GetDataFragmentCount() + b.settings.GetParityFragmentCount())
	capacities := placement.CountCapacities(b.writableNodes, b.settings.GetMaxFragmentsPerRack(), getDomain)
	totalCount := capacities.SumWithin(len(b.writableNodes))
	remainingCount := totalCount
	for _, capacity := range capacities {
		remainingCount = min(remainingCount, totalCount-capacity)
	}
	if remainingCount < stripeWidth {
		return &DomainSurvival{KeepsReads: true, Obstacle: fmt.Sprintf(
			"the other %ss could take %d of a stripe's %d fragments", kind, remainingCount, stripeWidth)}
	}
	return &DomainSurvival{KeepsReads: true, KeepsWrites: true}
}

// findStripeObstacle returns why a stripe may be unreadable without one domain, or "".
func (b *survivalBasis) findStripeObstacle(kind string, getDomain func(*protocol.Node) string) string {
	maxCount := b.countMaxFragments(getDomain)
	switch {
	case maxCount <= b.countSpareFragments():
		return ""
	case b.missingCount > 0:
		return "stripes may already lack a fragment"
	case !b.IsZoneRuleInForce:
		return fmt.Sprintf("one %s may hold more than %d fragments of a stripe", kind, b.countSpareFragments())
	}
	// The limit of a zone bounds only a domain within it. A rack is in two while its servers change their label.
	zonesByDomain := map[string]string{}
	for _, node := range b.servers {
		if node.Role != protocol.Role_ROLE_STORAGE {
			continue
		}
		zone, isKnown := zonesByDomain[getDomain(node)]
		if isKnown && (zone != node.Zone) {
			return fmt.Sprintf("%s %q has storage servers in zones %q and %q", kind, getDomain(node), zone, node.Zone)
		}
		zonesByDomain[getDomain(node)] = node.Zone
	}
	return b.describeUnspreadStripes()
}

// describeUnspreadStripes returns "" if there is known to be no concentrated stripe.
func (s Survival) describeUnspreadStripes() string {
	switch {
	case s.UnscannedShardCount > 0:
		return fmt.Sprintf("%d shards have not yet reported how their stripes are spread over the zones",
			s.UnscannedShardCount)
	case s.ConcentratedStripeCount > 0:
		return fmt.Sprintf("%d stripes are not yet spread over the zones", s.ConcentratedStripeCount)
	}
	return ""
}
