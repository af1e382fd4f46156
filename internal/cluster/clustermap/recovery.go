package clustermap

import (
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// RecoveryEpochGap is the least by which a recovery of the control group raises the epoch.
// A process may have cached records that the recovery lost, so a Delta that may span one is the complete map.
const RecoveryEpochGap = 1 << 21

// GenerationLease is how long a metadata server serves after a quorum of witnesses last knew of no later recovery.
const GenerationLease = 5 * time.Second

// revision3LeasePerNode is what v0.4.0 adds to the lease for each storage server, removed ones included.
const revision3LeasePerNode = 5 * time.Millisecond

// GetGenerationLease returns the longest lease that any metadata server of v may have.
func (v *View) GetGenerationLease() time.Duration {
	lease := GenerationLease
	if v.Settings().GetRevision() >= protocol.Revision4 {
		return lease
	}
	for _, node := range v.Nodes() {
		// The names with "#" belong to the IDs that a recovery has skipped.
		if (node.GetRole() == protocol.Role_ROLE_STORAGE) && !strings.HasPrefix(node.Name, "#") {
			lease += revision3LeasePerNode
		}
	}
	return lease
}

// MayBeRecoveredSince reports whether a recovery of the control group may lie between epoch and v.
func (v *View) MayBeRecoveredSince(epoch uint64) bool { return epoch+RecoveryEpochGap/2 <= v.Epoch() }

// GetRecoveryEpoch returns the epoch of the latest recovery of a shard, or 0.
func (v *View) GetRecoveryEpoch() uint64 { return v.shardRecoveryEpoch }

// HasUncheckedRuns reports whether a recovery of a shard may have left a manifest without its files.
func (v *View) HasUncheckedRuns() bool { return v.hasUncheckedRuns }

// HasRecoveryAfter reports whether any group was recovered after epoch.
func (v *View) HasRecoveryAfter(epoch uint64) bool {
	return max(v.shardRecoveryEpoch, v.Group(protocol.ControlGroupID).GetRecovery().GetEpoch()) > epoch
}

// HasUnconfirmedRecovery reports whether a shard may reference outdated locations, and so must delete no fragment.
// A recovery of the control group affects every shard, because a disk whose registration it lost gets a new ID.
func (v *View) HasUnconfirmedRecovery(shardID protocol.ShardID) bool {
	return v.Group(shardID).HasUnconfirmedRecovery() || v.Group(protocol.ControlGroupID).HasUnconfirmedRecovery()
}

// CheckDeletionEpoch refuses deletes and verdicts from a metadata server whose map, at senderEpoch, predates a
// recovery. That server may lead a generation that has been replaced.
func (v *View) CheckDeletionEpoch(senderEpoch uint64) error {
	if v.HasRecoveryAfter(senderEpoch) {
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"the metadata server has the cluster map at epoch %d, which predates a recovery", senderEpoch)
	}
	return nil
}

// ListServers returns a new slice of the metadata and storage servers, without the removed ones.
func (v *View) ListServers() []*protocol.Node {
	return slices.DeleteFunc(slices.Clone(v.Nodes()), func(node *protocol.Node) bool {
		return (node.Role == protocol.Role_ROLE_GATEWAY) || (node.State == protocol.State_STATE_REMOVED) ||
			node.IsRetired
	})
}

// IsNodeRemoved reports whether the name belongs to a node whose drain has finished.
func (v *View) IsNodeRemoved(name string) bool {
	return v.Node(v.nodeIDs[name]).GetState() == protocol.State_STATE_REMOVED
}

func findShardRecoveryEpoch(groups []*protocol.Group) (epoch uint64) {
	for _, group := range groups {
		if group.Id != protocol.ControlGroupID {
			epoch = max(epoch, group.Recovery.GetEpoch())
		}
	}
	return epoch
}
