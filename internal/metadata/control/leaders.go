package control

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These are percentages of the mean request rate of a server.
const (
	// minTransferGainPercent is what one change of leader must gain.
	minTransferGainPercent = 1
	// minAdoptionGainPercent is what new rates must gain before they replace those in the map.
	minAdoptionGainPercent = 10
)

// countCostDivisor makes a server's number of groups count a sixteenth as much as its load. Without that cost, a
// server that returns gets all the light groups, and with them most of the requests once other keys are hot.
const countCostDivisor = 16

// leaderPlacement assigns groups to preferred leaders for given rates. It does not modify the groups.
//
// A placement costs the sum of the servers' squared loads, plus countCost times that of their squared group counts.
// Every move lowers that cost, so a placement converges while its rates are constant. The map holds the rates, and
// they are replaced only for a clear gain. So neither noise nor a new control leader moves a leader.
type leaderPlacement struct {
	// groups is ordered by rate, so that a server gives away its other groups before a hot one.
	groups []*protocol.Group
	// eligibleNodeIDs holds, by group ID, the nodes that may become its leader.
	eligibleNodeIDs map[protocol.GroupID][]protocol.NodeID
	rates           shardRates
	meanNodeRate    int64
	// baseWeight is added to each group's rate, so that idle groups are spread too.
	baseWeight int64
	// leaderIDs maps a group ID to a node ID, and loads a node ID to the sum of its groups' weights.
	leaderIDs map[protocol.GroupID]protocol.NodeID
	loads     map[protocol.NodeID]int64
	// groupCounts holds the number of led groups by node ID.
	groupCounts map[protocol.NodeID]int64
	countCost   float64
}

func (b *balancer) newLeaderPlacement(
	reports map[protocol.ShardID]*protocol.GroupReport, rates shardRates,
) *leaderPlacement {
	p := &leaderPlacement{
		groups: slices.Clone(b.Groups), eligibleNodeIDs: map[protocol.GroupID][]protocol.NodeID{}, rates: rates,
		meanNodeRate: rates.sumRates() / int64(max(len(b.candidates), 1)),
		baseWeight:   1 + rates.sumRates()/int64(10*len(b.Groups)),
		leaderIDs:    map[protocol.GroupID]protocol.NodeID{}, loads: map[protocol.NodeID]int64{},
		groupCounts: map[protocol.NodeID]int64{},
	}
	meanGroupRate := float64(rates.sumRates()) / float64(len(b.Groups))
	p.countCost = meanGroupRate * meanGroupRate / countCostDivisor
	slices.SortStableFunc(p.groups, func(x, y *protocol.Group) int {
		return cmp.Compare(p.getWeight(x), p.getWeight(y))
	})
	for _, group := range p.groups {
		p.leaderIDs[group.Id] = group.PreferredLeaderNodeId
		p.loads[group.PreferredLeaderNodeId] += p.getWeight(group)
		p.groupCounts[group.PreferredLeaderNodeId]++
	}
	for _, group := range slices.Backward(p.groups) {
		report := reports[group.Id]
		isLeaderValid := false
		for _, replica := range slices.DeleteFunc(listMembers(group), b.isBroken) {
			node := b.getNode(replica)
			// Under load, the peers of a server that is down would otherwise carry all of its requests.
			isUsable := !node.IsSlow && (!node.IsDown || len(rates) == 0)
			isLeaderValid = isLeaderValid || (isUsable && node.Id == group.PreferredLeaderNodeId)
			if isUsable && report != nil && b.isHealthy(replica, report) {
				p.eligibleNodeIDs[group.Id] = append(p.eligibleNodeIDs[group.Id], node.Id)
			}
		}
		if !isLeaderValid {
			p.moveLeader(group, p.chooseLeader(group))
		}
	}
	return p
}

func (p *leaderPlacement) getWeight(group *protocol.Group) int64 {
	return p.baseWeight + p.rates.getRate(group.Id)
}

// chooseLeader returns the eligible node with the least cost, or the present leader if none is eligible.
func (p *leaderPlacement) chooseLeader(group *protocol.Group) protocol.NodeID {
	nodeIDs := p.eligibleNodeIDs[group.Id]
	if len(nodeIDs) == 0 {
		return p.leaderIDs[group.Id]
	}
	return slices.MaxFunc(nodeIDs, func(x, y protocol.NodeID) int {
		return cmp.Compare(p.computeMargin(group, x), p.computeMargin(group, y))
	})
}

func (p *leaderPlacement) moveLeader(group *protocol.Group, nodeID protocol.NodeID) {
	p.loads[p.leaderIDs[group.Id]] -= p.getWeight(group)
	p.groupCounts[p.leaderIDs[group.Id]]--
	p.leaderIDs[group.Id] = nodeID
	p.groupCounts[nodeID]++
	p.loads[nodeID] += p.getWeight(group)
}

// computeMargin returns by how much nodeID, once it led the group, would stay below the present leader's load,
// corrected for their group counts. The move lowers the placement's cost by twice the group's weight times that.
func (p *leaderPlacement) computeMargin(group *protocol.Group, nodeID protocol.NodeID) int64 {
	leaderID := p.leaderIDs[group.Id]
	weight := p.getWeight(group)
	loadMargin := p.loads[leaderID] - p.loads[nodeID] - weight
	countMargin := p.groupCounts[leaderID] - p.groupCounts[nodeID] - 1
	return loadMargin + int64(p.countCost*float64(countMargin)/float64(weight))
}

// levelLoads moves leaders until no single move gains enough. It returns the largest decrease of the nth highest
// load: the highest alone may be that of one hot shard, which no move lowers.
func (p *leaderPlacement) levelLoads() (gain int64) {
	previousLoads := p.listLoadsDescending()
	for hasMoved := true; hasMoved; {
		hasMoved = false
		for _, group := range p.groups {
			nodeID := p.chooseLeader(group)
			if 100*p.computeMargin(group, nodeID) > minTransferGainPercent*p.meanNodeRate {
				p.moveLeader(group, nodeID)
				hasMoved = true
			}
		}
	}
	loads := p.listLoadsDescending()
	for index, previousLoad := range previousLoads {
		gain = max(gain, previousLoad-loads[index])
	}
	return gain
}

func (p *leaderPlacement) listLoadsDescending() []int64 {
	loads := slices.Sorted(maps.Values(p.loads))
	slices.Reverse(loads)
	return loads
}

// placeLeaders updates the preferred leaders, and the rates in the map if load calls for that.
func (b *balancer) placeLeaders(reports map[protocol.ShardID]*protocol.GroupReport, load loadObservation) {
	if load.rates != nil {
		measured := b.newLeaderPlacement(reports, load.rates)
		gain := measured.levelLoads()
		if 100*gain > minAdoptionGainPercent*measured.meanNodeRate {
			b.adoptPlacement(measured)
			return
		}
	}
	rates := b.getControlGroup().ShardRequestRates
	if load.isIdle {
		rates = nil
	}
	recorded := b.newLeaderPlacement(reports, rates)
	recorded.levelLoads()
	b.adoptPlacement(recorded)
}

func (b *balancer) adoptPlacement(p *leaderPlacement) {
	b.getControlGroup().ShardRequestRates = p.rates
	for _, group := range b.Groups {
		group.PreferredLeaderNodeId = p.leaderIDs[group.Id]
	}
}

func (d *draft) getControlGroup() *protocol.Group {
	return findRecord(d.Groups, func(group *protocol.Group) bool { return group.Id == protocol.ControlGroupID })
}
