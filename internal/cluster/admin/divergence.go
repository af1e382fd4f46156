package admin

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Divergence names two metadata servers whose replicas of a group have different state. Either one may be wrong.
type Divergence struct {
	GroupID protocol.GroupID `json:"group_id"`
	Node    string           `json:"node"`
	// OtherNode led the group when Node found the difference.
	OtherNode string `json:"other_node"`
	// HasLostCommits means that the other replicas lack commits of Node's, which therefore suspends the group.
	HasLostCommits bool `json:"lost_commits,omitzero"`
}

func (d Divergence) String() string {
	groupName := fmt.Sprint("shard ", d.GroupID)
	if d.GroupID == protocol.ControlGroupID {
		groupName = "the control group"
	}
	if d.HasLostCommits {
		return fmt.Sprintf("%s has diverged and is suspended: only %q has commits that a rollback of another server "+
			"has lost; see 'Commits were lost' in docs/operations/divergence.md", groupName, d.Node)
	}
	return fmt.Sprintf("%s has diverged: %q differs from %q", groupName, d.Node, d.OtherNode)
}

func (s *Status) addDivergences(view *clustermap.View, node *protocol.NodeStatus) {
	for _, reported := range node.Divergences {
		s.Divergences = append(s.Divergences, Divergence{
			GroupID:        reported.GroupId,
			Node:           view.Node(node.NodeId).GetName(),
			OtherNode:      view.Node(reported.OtherNodeId).GetName(),
			HasLostCommits: reported.HasLostCommits,
		})
	}
}
