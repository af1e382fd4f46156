package survival

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Assessment says which sudden loss a cluster survives, in addition to its present failures.
type Assessment struct {
	// Zone and Rack are nil if no server has such a label.
	Zone *Domain `json:"zone,omitempty"`
	Rack *Domain `json:"rack,omitempty"`
	// Every object stays readable without any machines up to these counts. One with both roles counts toward both.
	StorageMachineCount  int `json:"storage_machine_count"`
	MetadataMachineCount int `json:"metadata_machine_count"`
	// Obstacle is why reads may fail without any further loss. Both counts are then 0.
	Obstacle string `json:"obstacle,omitempty"`
	// WitnessLimit says how the witnesses stop requests after a loss that every stripe survives, if they can.
	WitnessLimit string `json:"witness_limit,omitempty"`
	ZoneSpread

	// keepsMajoritiesInZones means that every Raft group survives the loss of a zone, whatever the storage servers do.
	keepsMajoritiesInZones bool
	fits                   []codingFit
}

// ZoneSpread says how far the stripes are spread over the zones.
type ZoneSpread struct {
	// IsZoneRuleInForce means that the zones and the coding let every stripe survive the loss of a zone.
	IsZoneRuleInForce bool `json:"is_zone_rule_in_force"`
	// ConcentratedStripeCount counts the stripes that have yet to be spread for that. It may be too low unless
	// UnscannedShardCount is 0.
	ConcentratedStripeCount uint64 `json:"concentrated_stripe_count"`
	UnscannedShardCount     uint32 `json:"unscanned_shard_count"`
}

// DescribeUnspreadStripes returns "" if there is known to be no concentrated stripe.
func (s ZoneSpread) DescribeUnspreadStripes() string {
	switch {
	case s.UnscannedShardCount > 0:
		return fmt.Sprintf("%d shards have not yet reported how their stripes are spread over the zones",
			s.UnscannedShardCount)
	case s.ConcentratedStripeCount > 0:
		return fmt.Sprintf("%d stripes are not yet spread over the zones", s.ConcentratedStripeCount)
	}
	return ""
}

// Domain says what still works without any one zone, or any one rack.
type Domain struct {
	KeepsReads  bool `json:"keeps_reads"`
	KeepsWrites bool `json:"keeps_writes"`
	// Obstacle is the first reason why one of the two is false.
	Obstacle string `json:"obstacle,omitempty"`
	// RequiredLabel names the only domain whose loss stops reads, if there is exactly one.
	RequiredLabel string `json:"required_label,omitempty"`
}

func (d *Domain) String() string {
	switch {
	case d.KeepsWrites:
		return "yes"
	case d.KeepsReads:
		return "reads only, since " + d.Obstacle
	case d.RequiredLabel != "":
		return fmt.Sprintf("no, since %s without %q; reads outlast any other", d.Obstacle, d.RequiredLabel)
	}
	return "no, since " + d.Obstacle
}

// ListLines returns a description for each level of failure domains.
func (a Assessment) ListLines() (lines []string) {
	if a.Zone != nil {
		lines = append(lines, "the loss of a zone: "+a.Zone.String())
	}
	if a.Rack != nil {
		lines = append(lines, "the loss of a rack: "+a.Rack.String())
	}
	if a.Obstacle != "" {
		return append(lines, "no further loss: reads may already fail, since "+a.Obstacle)
	}
	lines = append(lines, fmt.Sprintf("reads outlast the loss of %d storage and %d metadata machines",
		a.StorageMachineCount, a.MetadataMachineCount))
	if a.WitnessLimit != "" {
		lines = append(lines, a.WitnessLimit)
	}
	return lines
}

// level is a kind of failure domain.
type level struct {
	name      string
	getDomain func(*protocol.Node) string
}

var (
	zoneLevel = level{"zone", (*protocol.Node).GetZone}
	rackLevel = level{"rack", (*protocol.Node).GetRack}
)

// findFatalDomain returns a filter for the first domain of servers for which survives is false, or nil.
func (l level) findFatalDomain(servers []*protocol.Node, survives func(isLost NodeFilter) bool) NodeFilter {
	for _, domain := range listDomains(servers, l.getDomain) {
		isLost := func(node *protocol.Node) bool { return l.getDomain(node) == domain }
		if !survives(isLost) {
			return isLost
		}
	}
	return nil
}

// findRequiredLabel returns the only domain without which a Raft group or the witnesses lose their quorum, or "".
func (c *Cluster) findRequiredLabel(l level) string {
	labels := listDomains(c.servers, l.getDomain)
	requiredLabels := slices.DeleteFunc(slices.Clone(labels), func(label string) bool {
		isLost := func(node *protocol.Node) bool { return l.getDomain(node) == label }
		return c.hasMajoritiesWithout(isLost) && hasQuorumsWithout(c.witnessSets, isLost)
	})
	if (len(requiredLabels) != 1) || (len(labels) == 1) {
		return ""
	}
	return requiredLabels[0]
}

// describeWitnessLimit returns a.WitnessLimit. The other fields of a must be set.
func (c *Cluster) describeWitnessLimit(a Assessment) string {
	stripeTolerance := c.stripes.countToleratedMachines()
	for _, set := range c.witnessSets {
		tolerance := countToleratedMachines([]quorum{set})
		if (set.size > 0) && (tolerance < stripeTolerance) {
			return fmt.Sprintf("every request stops without %d storage machines: it needs %d of the %d witnesses, "+
				"and %d work", tolerance+1, set.size, set.memberCount, len(set.nodes))
		}
		restartQuorums := []quorum{{nodes: set.nodes, size: set.restartSize}}
		preventsRestart := func(l level, domain *Domain) bool {
			allowsRestart := func(isLost NodeFilter) bool { return hasQuorumsWithout(restartQuorums, isLost) }
			return (domain != nil) && domain.KeepsReads && (l.findFatalDomain(c.servers, allowsRestart) != nil)
		}
		var condition string
		switch restartTolerance := countToleratedMachines(restartQuorums); {
		case restartTolerance < 0:
			condition = "at present"
		case restartTolerance < stripeTolerance:
			condition = fmt.Sprintf("without %d storage machines", restartTolerance+1)
		case preventsRestart(rackLevel, a.Rack):
			condition = "without a rack"
		case preventsRestart(zoneLevel, a.Zone):
			condition = "without a zone"
		default:
			continue
		}
		return fmt.Sprintf("%s, a restarted metadata server is not ready: it needs %d of the %d witnesses",
			condition, set.restartSize, set.memberCount)
	}
	return ""
}

// Assess returns what the cluster survives.
func (c *Cluster) Assess() Assessment {
	a := Assessment{ZoneSpread: c.stripes.spread, Obstacle: c.findPresentObstacle(), fits: c.computeFits()}
	if a.Obstacle == "" {
		a.StorageMachineCount = min(c.stripes.countToleratedMachines(), countToleratedMachines(c.witnessSets))
		a.MetadataMachineCount = protocol.MaxStripeFragments
		for _, group := range c.groups {
			a.MetadataMachineCount = min(a.MetadataMachineCount, countToleratedMachines(group.quorums))
		}
	}
	hasRack := func(node *protocol.Node) bool { return node.Rack != node.GetMachineOrName() }
	if slices.ContainsFunc(c.servers, hasRack) {
		a.Rack = c.assessLevel(rackLevel)
	}
	a.keepsMajoritiesInZones = zoneLevel.findFatalDomain(c.servers, c.hasMajoritiesWithout) == nil
	unzonedNodes := filterNodes(c.servers, (*protocol.Node).LacksZone)
	switch len(unzonedNodes) {
	case len(c.servers):
	case 0:
		a.Zone = c.assessLevel(zoneLevel)
	default:
		obstacle := fmt.Sprintf("%d servers have no zone, such as %s", len(unzonedNodes), unzonedNodes[0].Name)
		a.Zone = &Domain{Obstacle: obstacle}
	}
	if a.Obstacle == "" {
		a.WitnessLimit = c.describeWitnessLimit(a)
	}
	return a
}

// findPresentObstacle returns why reads may fail already, or "".
func (c *Cluster) findPresentObstacle() string {
	switch {
	case !c.hasMajoritiesWithout(selectNoNode):
		return "a metadata group lacks a leader or a working majority"
	case !hasQuorumsWithout(c.witnessSets, selectNoNode):
		return "too few witnesses work for a quorum"
	case c.stripes.hasUnreadableStripes:
		return "stripes have too few reachable fragments"
	}
	return ""
}

func (s *stripeModel) countToleratedMachines() int {
	if !s.isReadableWithout(selectNoNode) {
		return 0
	}
	holdersByMachine := map[string][]*protocol.Node{}
	maxFragmentCount := 1
	for _, node := range s.holders {
		machine := node.GetMachineOrName()
		holdersByMachine[machine] = append(holdersByMachine[machine], node)
		maxFragmentCount = max(maxFragmentCount, s.countFragments(holdersByMachine[machine]))
	}
	return max(s.parityCount-s.countMissingFragments(selectNoNode), 0) / maxFragmentCount
}

func (c *Cluster) assessLevel(l level) *Domain {
	hasWitnessesWithout := func(isLost NodeFilter) bool { return hasQuorumsWithout(c.witnessSets, isLost) }
	isFatal := l.findFatalDomain(c.servers, c.stripes.isReadableWithout)
	switch {
	case isFatal != nil:
		return &Domain{Obstacle: c.stripes.describeObstacle(l, isFatal)}
	case l.findFatalDomain(c.servers, c.hasMajoritiesWithout) != nil:
		return &Domain{Obstacle: "a metadata group would lose its majority", RequiredLabel: c.findRequiredLabel(l)}
	case l.findFatalDomain(c.servers, hasWitnessesWithout) != nil:
		return &Domain{Obstacle: "the witnesses would lose their quorum", RequiredLabel: c.findRequiredLabel(l)}
	}
	obstacle := cmp.Or(c.findCommitObstacle(l), c.findPlacementObstacle(l))
	return &Domain{KeepsReads: true, KeepsWrites: obstacle == "", Obstacle: obstacle}
}

// describeObstacle returns why a stripe may be unreadable without the domain that isLost selects.
func (s *stripeModel) describeObstacle(l level, isLost NodeFilter) string {
	lostNodes := filterNodes(s.holders, isLost)
	zones := listDomains(lostNodes, (*protocol.Node).GetZone)
	switch {
	case s.hasUnreadableStripes || (s.countMissingFragments(selectNoNode) > 0):
		return "stripes may already lack a fragment"
	case s.unreportedShardCount > 0:
		return fmt.Sprintf("%d shards have not reported which disks lack fragments", s.unreportedShardCount)
	case !s.spread.IsZoneRuleInForce:
		return fmt.Sprintf("one %s may hold more than %d fragments of a stripe", l.name, s.parityCount)
	// The limit of a zone bounds only a domain within it. A rack is in two while its servers change their label.
	case len(zones) > 1:
		return fmt.Sprintf("%s %q has storage servers in zones %q and %q",
			l.name, l.getDomain(lostNodes[0]), zones[0], zones[1])
	}
	return s.spread.DescribeUnspreadStripes()
}

// findCommitObstacle returns why a shard may refuse puts without one domain, or "".
func (c *Cluster) findCommitObstacle(l level) string {
	hasSpaceWithout := func(isLost NodeFilter) bool {
		isLostOrFull := func(node *protocol.Node) bool { return isLost(node) || c.isFull[node.Id] }
		return !slices.ContainsFunc(c.groups, func(group raftGroup) bool {
			return !group.isControl && !group.hasMajorityWithout(isLostOrFull)
		})
	}
	switch {
	case c.readOnlyShardCount > 0:
		return fmt.Sprintf("%d shards refuse writes", c.readOnlyShardCount)
	case (len(c.isFull) > 0) && (l.findFatalDomain(c.servers, hasSpaceWithout) != nil):
		return "too few replicas of a shard would have free space"
	}
	return ""
}

// findPlacementObstacle returns why a full stripe may find no disks without one domain, or "".
func (c *Cluster) findPlacementObstacle(l level) string {
	countRemaining := func(nodes []*protocol.Node) int {
		capacities := placement.CountCapacities(nodes, c.stripes.rackLimit, l.getDomain)
		maxCapacity := 0
		for _, capacity := range capacities {
			maxCapacity = max(maxCapacity, capacity)
		}
		return capacities.SumWithin(len(nodes)) - maxCapacity
	}
	stripeWidth := int(c.settings.GetDataFragmentCount() + c.settings.GetParityFragmentCount())
	restrictedLimit := int(c.settings.GetMinStoredParityCount())
	remainingCount := countRemaining(c.writableNodes)
	switch {
	case remainingCount < stripeWidth:
		return fmt.Sprintf("the other %ss could take %d of a stripe's %d fragments",
			l.name, remainingCount, stripeWidth)
	case countRemaining(c.unrestrictedNodes)+restrictedLimit < stripeWidth:
		return fmt.Sprintf("a stripe would need more than %d disks that have displaced others", restrictedLimit)
	}
	return ""
}
