package placement

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func drawWitnessCandidates(t *rapid.T) (candidates []WitnessCandidate) {
	zoneCount := rapid.IntRange(0, 4).Draw(t, "zoneCount")
	rackCount := rapid.IntRange(1, 7).Draw(t, "rackCount")
	for index := range rapid.IntRange(1, 13).Draw(t, "candidateCount") {
		rackIndex := rapid.IntRange(0, rackCount-1).Draw(t, "rack")
		node := &protocol.Node{
			Id: protocol.NodeID(index + 1), Rack: fmt.Sprint("rack-", rackIndex),
			Machine: fmt.Sprint("machine-", rackIndex, "-", rapid.IntRange(0, 20).Draw(t, "machine")),
		}
		if zoneCount > 0 {
			node.Zone = fmt.Sprint("zone-", rackIndex%zoneCount)
		}
		candidates = append(candidates, WitnessCandidate{
			Node: node, IsUnusable: rapid.IntRange(0, 4).Draw(t, "state") == 4,
			LacksFlash: rapid.Bool().Draw(t, "lacksFlash"),
		})
	}
	return candidates
}

func drawPrimaryDomain(t *rapid.T, candidates []WitnessCandidate) PrimaryDomain {
	level := rapid.IntRange(zoneLevel, machineLevel).Draw(t, "primaryLevel")
	if level == machineLevel {
		return PrimaryDomain{}
	}
	node := rapid.SampledFrom(candidates).Draw(t, "primaryNode").Node
	return PrimaryDomain{level: level, label: domainGetters[level](node)}
}

// measureTolerance returns the further failures that members tolerate, up to m, the number of levels of which they
// tolerate the loss of any domain, and 1 if they tolerate that of any domain beside primary. It returns nil if two of
// them share a machine.
func measureTolerance(members []WitnessCandidate, parityCount uint32, primary PrimaryDomain) []int {
	toleratedCount := countToleratedWitnesses(len(members), parityCount)
	spareCount := toleratedCount
	zoneCounts, rackCounts, machineCounts := map[string]int{}, map[string]int{}, map[string]int{}
	for _, member := range members {
		zoneCounts[member.Node.GetZoneOrRack()]++
		rackCounts[member.Node.Rack]++
		machineCounts[member.Node.GetMachineOrName()]++
		if member.IsUnusable {
			spareCount--
		}
	}
	if len(machineCounts) < len(members) {
		return nil
	}
	survivedLevelCount := 0
	for _, counts := range []map[string]int{zoneCounts, rackCounts} {
		if slices.Max(slices.Collect(maps.Values(counts))) <= toleratedCount {
			survivedLevelCount++
		}
	}
	survivesSecondaries := 1
	for label, memberCount := range []map[string]int{zoneCounts, rackCounts}[primary.level] {
		if (primary.label != "") && (label != primary.label) && (memberCount > toleratedCount) {
			survivesSecondaries = 0
		}
	}
	return []int{min(spareCount, int(parityCount)), survivedLevelCount, survivesSecondaries}
}

func filterMembers(candidates []WitnessCandidate, nodeIDs []protocol.NodeID) []WitnessCandidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate WitnessCandidate) bool {
		return !slices.Contains(nodeIDs, candidate.Node.Id)
	})
}

func TestNoGroupToleratesMoreThanTheChosenWitnesses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		candidates := drawWitnessCandidates(t)
		parityCount := rapid.Uint32Range(1, 3).Draw(t, "parityCount")
		primary := drawPrimaryDomain(t, candidates)
		machines := map[string]bool{}
		for _, candidate := range candidates {
			machines[candidate.Node.Machine] = true
		}
		minSize := min(2*int(parityCount)+2, len(machines))
		chosen := filterMembers(candidates, ChooseWitnesses(candidates, parityCount, primary).NodeIDs)
		require.GreaterOrEqual(t, len(chosen), minSize)
		tolerance := measureTolerance(chosen, parityCount, primary)
		require.NotNil(t, tolerance, "two members share a machine")
		for subset := range uint(1) << len(candidates) {
			if (bits.OnesCount(subset) < minSize) || (bits.OnesCount(subset) > 2*int(parityCount)+6) {
				continue
			}
			var members []WitnessCandidate
			for index, candidate := range candidates {
				if subset&(1<<index) != 0 {
					members = append(members, candidate)
				}
			}
			other := measureTolerance(members, parityCount, primary)
			if slices.Compare(other, tolerance) > 0 {
				t.Fatalf("subset %b tolerates %v, and the chosen group %v", subset, other, tolerance)
			}
		}
	})
}

// adoptWitnesses returns the candidates of the next choice, once nodeIDs are the members.
func adoptWitnesses(candidates []WitnessCandidate, nodeIDs []protocol.NodeID) (next []WitnessCandidate) {
	for _, candidate := range candidates {
		candidate.IsNew = !slices.Contains(nodeIDs, candidate.Node.Id)
		if !candidate.IsNew || !candidate.IsUnusable {
			next = append(next, candidate)
		}
	}
	return next
}

func TestChoiceOfWitnessesSettles(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		candidates := drawWitnessCandidates(t)
		parityCount := rapid.Uint32Range(1, 3).Draw(t, "parityCount")
		primary := drawPrimaryDomain(t, candidates)
		var nodeIDs []protocol.NodeID
		for range 3 {
			nodeIDs = ChooseWitnesses(candidates, parityCount, primary).NodeIDs
			candidates = adoptWitnesses(candidates, nodeIDs)
		}
		require.Equal(t, nodeIDs, ChooseWitnesses(candidates, parityCount, primary).NodeIDs)
	})
}

func newZonedCandidates(candidateCount, zoneCount int) (candidates []WitnessCandidate) {
	for _, node := range newZonedMap(candidateCount, zoneCount).Nodes {
		candidates = append(candidates, WitnessCandidate{Node: node, IsNew: true})
	}
	return candidates
}

func TestWitnessesKeepMembersInAZoneThatIsDown(t *testing.T) {
	for parityCount := uint32(1); parityCount <= 4; parityCount++ {
		candidates := newZonedCandidates(30, 3)
		primary := PrimaryDomain{level: zoneLevel, label: "zone1"}
		nodeIDs := ChooseWitnesses(candidates, parityCount, primary).NodeIDs
		require.Len(t, nodeIDs, 2*int(parityCount)+4)
		for index := range candidates {
			candidates[index].IsUnusable = candidates[index].Node.Zone == "zone0"
		}
		candidates = adoptWitnesses(candidates, nodeIDs)
		members := filterMembers(candidates, ChooseWitnesses(candidates, parityCount, primary).NodeIDs)
		require.Equal(t, []int{int(parityCount), 2, 1}, measureTolerance(members, parityCount, primary))
	}
}

func BenchmarkChooseWitnesses(b *testing.B) {
	candidates := newZonedCandidates(1000, 3)
	for b.Loop() {
		ChooseWitnesses(candidates, 3, PrimaryDomain{})
	}
}
