package survival

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Configuration describes a healthy cluster. Its nodes have distinct IDs.
type Configuration struct {
	Settings *protocol.Settings
	// Servers holds the storage and metadata servers.
	Servers []*protocol.Node
	// Groups holds the nodes of each Raft group.
	Groups [][]*protocol.Node
	// DiskOwners are the storage servers that have disks, and WritableNodes those of them that take new fragments.
	DiskOwners, WritableNodes []*protocol.Node
	// Codings begins with that of NewStripes, unless it is empty.
	Codings []Coding
	Space   Space
}

// Project returns the model of a configuration once its fragments and witnesses have moved to where they belong.
func Project(configuration Configuration) *Cluster {
	settings := configuration.Settings
	c := &Cluster{
		settings: settings, servers: configuration.Servers, codings: configuration.Codings, space: configuration.Space,
		writableNodes: configuration.WritableNodes, unrestrictedNodes: configuration.WritableNodes,
	}
	c.stripes = stripeModel{
		parityCount: int(settings.GetMinStoredParityCount()), rackLimit: settings.MaxFragmentsPerRack,
		holders: slices.Clone(configuration.DiskOwners),
	}
	for index, node := range c.stripes.holders {
		if node.IsRelabeling {
			c.stripes.holders[index] = node.CloneVT()
			c.stripes.holders[index].IsRelabeling = false
		}
	}
	c.stripes.spread.IsZoneRuleInForce = c.canSpread(settings.DataFragmentCount, settings.ParityFragmentCount)
	for _, nodes := range configuration.Groups {
		c.groups = append(c.groups, raftGroup{nodes: nodes, quorums: []quorum{{nodes: nodes, size: len(nodes)/2 + 1}}})
	}
	var candidates []placement.WitnessCandidate
	for _, node := range c.servers {
		if node.Role == protocol.Role_ROLE_STORAGE {
			candidates = append(candidates, placement.WitnessCandidate{Node: node})
		}
	}
	primary := placement.FindPrimaryDomain(settings, c.servers)
	witnessSet := placement.ChooseWitnesses(candidates, settings.ParityFragmentCount, primary)
	c.witnessSets = []quorum{newWitnessQuorum(witnessSet, c.servers)}
	return c
}

// ProjectGenesis returns the model of a new cluster. genesis is its first map.
func ProjectGenesis(genesis *protocol.ClusterMap, storageNodes []*protocol.Node) *Cluster {
	view := clustermap.New(genesis)
	configuration := Configuration{Settings: view.Settings(), Servers: slices.Clone(view.Nodes())}
	for _, node := range storageNodes {
		numbered := node.CloneVT()
		numbered.Id = protocol.NodeID(len(configuration.Servers) + 1)
		configuration.Servers = append(configuration.Servers, numbered)
		configuration.DiskOwners = append(configuration.DiskOwners, numbered)
	}
	configuration.WritableNodes = configuration.DiskOwners
	for _, group := range view.Groups() {
		var nodes []*protocol.Node
		for _, replica := range group.Replicas {
			nodes = append(nodes, view.Node(replica.NodeID()))
		}
		configuration.Groups = append(configuration.Groups, nodes)
	}
	return Project(configuration)
}
