package placement

// This file selects the failure domain that gets the quorums if they cannot survive the loss of every domain.
// See docs/internals/witnesses.md#two-racks-or-zones.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// PrimaryDomain is a zone or a rack. With the witnesses' quorum and each Raft group's majority in it, the cluster
// survives the loss of any other. The zero value contains no node.
type PrimaryDomain struct {
	level int
	label string
	// peerLabel is the only other domain with storage servers, if every group keeps its majority without either one.
	// The witnesses can then have a half quorum.
	peerLabel string
	// AttractsReplicas means that the metadata servers are in two domains, so one of them has each group's majority.
	AttractsReplicas bool
}

// Contains reports whether node is in the domain.
func (d PrimaryDomain) Contains(node *protocol.Node) bool {
	return (d.label != "") && (domainGetters[d.level](node) == d.label)
}

// domainResources holds the distinct labels of one domain's servers.
type domainResources struct {
	storageMachines, metadataMachines, metadataRacks map[string]bool
}

// FindPrimaryDomain returns the zero value unless settings let a stripe survive the loss of a zone or of a rack.
// servers holds those in service, also if they are down, so that no failure changes the result.
func FindPrimaryDomain(settings *protocol.Settings, servers []*protocol.Node) PrimaryDomain {
	level, isSurvivable := findSurvivableLevel(settings, servers)
	if !isSurvivable {
		return PrimaryDomain{}
	}
	resourcesByLabel := map[string]domainResources{}
	isMetadataDomain := map[string]bool{}
	for _, node := range servers {
		label := domainGetters[level](node)
		resources, isKnown := resourcesByLabel[label]
		if !isKnown {
			resources = domainResources{map[string]bool{}, map[string]bool{}, map[string]bool{}}
			resourcesByLabel[label] = resources
		}
		if node.Role == protocol.Role_ROLE_STORAGE {
			resources.storageMachines[node.GetMachineOrName()] = true
			continue
		}
		resources.metadataMachines[node.GetMachineOrName()] = true
		resources.metadataRacks[node.Rack] = true
		isMetadataDomain[label] = true
	}
	// MaxFunc returns the first of equal labels.
	label := slices.MaxFunc(slices.Sorted(maps.Keys(resourcesByLabel)), func(a, b string) int {
		return slices.Compare(resourcesByLabel[a].computeRank(settings), resourcesByLabel[b].computeRank(settings))
	})
	primary := PrimaryDomain{
		level: level, label: label, AttractsReplicas: (len(isMetadataDomain) == 2) && (settings.ReplicaCount >= 3),
	}
	// A metadata server of v0.5.0 does not know a half quorum.
	if settings.Revision >= protocol.Revision5 {
		primary.peerLabel = findPeerLabel(resourcesByLabel, label, settings)
	}
	return primary
}

// findPeerLabel returns PrimaryDomain.peerLabel.
func findPeerLabel(
	resourcesByLabel map[string]domainResources, primaryLabel string, settings *protocol.Settings,
) string {
	var storageLabels []string
	metadataDomainCount, metadataMachineCount := 0, 0
	for label, resources := range resourcesByLabel {
		if len(resources.storageMachines) > 0 {
			storageLabels = append(storageLabels, label)
		}
		metadataDomainCount += min(len(resources.metadataMachines), 1)
		metadataMachineCount += len(resources.metadataMachines)
	}
	replicaMajority := int(settings.ReplicaCount)/2 + 1
	mayHaveMajority := func(label string) bool {
		machineCount := len(resourcesByLabel[label].metadataMachines)
		isSpread := (metadataDomainCount >= 3) && (settings.ReplicaCount >= 3)
		return (metadataMachineCount-machineCount < replicaMajority) || ((machineCount >= replicaMajority) && !isSpread)
	}
	if (len(storageLabels) != 2) || slices.ContainsFunc(storageLabels, mayHaveMajority) {
		return ""
	}
	return storageLabels[1-slices.Index(storageLabels, primaryLabel)]
}

// findSurvivableLevel returns the widest level of which one domain holds at most m fragments of a stripe.
func findSurvivableLevel(settings *protocol.Settings, servers []*protocol.Node) (level int, isSurvivable bool) {
	isZone, isStorageZone := map[string]bool{}, map[string]bool{}
	for _, node := range servers {
		isZone[node.Zone] = true
		if node.Role == protocol.Role_ROLE_STORAGE {
			isStorageZone[node.Zone] = true
		}
	}
	// A genesis has no storage server yet.
	zoneCount := uint32(cmp.Or(len(isStorageZone), len(isZone)))
	parityCount := settings.ParityFragmentCount
	if !isZone[""] && (zoneCount*parityCount >= settings.DataFragmentCount+parityCount) {
		return zoneLevel, len(servers) > 0
	}
	rackLimit := settings.MaxFragmentsPerRack
	return rackLevel, (len(servers) > 0) && (rackLimit > 0) && (rackLimit <= parityCount)
}

// computeRank orders domains by their fitness as the primary one. The first element that differs decides.
func (r domainResources) computeRank(settings *protocol.Settings) []int {
	minWitnessQuorum := int(settings.ParityFragmentCount) + 2
	replicaMajority := int(settings.ReplicaCount)/2 + 1
	return []int{
		min(len(r.storageMachines), minWitnessQuorum),
		// The replicas of a group are on distinct machines and racks before they are in the primary domain.
		min(len(r.metadataMachines), replicaMajority),
		min(len(r.metadataRacks), replicaMajority),
		len(r.metadataMachines),
	}
}
