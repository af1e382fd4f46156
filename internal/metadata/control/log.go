package control

import (
	"log/slog"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// logDelta logs the changes to previous that concern an operator.
func logDelta(logger *slog.Logger, previous *clustermap.View, delta *protocol.ClusterMap) {
	logger = logger.With("epoch", delta.Epoch)
	if delta.Settings != nil {
		logger.Info("settings changed")
	}
	for _, node := range delta.Nodes {
		if differsOnlyInStealTime(previous.Node(node.Id), node) {
			continue
		}
		logger.Info("node changed", "name", node.Name, "node_id", node.Id, "address", node.Address,
			"state", node.State, "is_down", node.IsDown, "is_slow", node.IsSlow)
	}
	for _, disk := range delta.Disks {
		old := previous.Disk(disk.Id)
		if old.GetState() != disk.State || old.GetIsOffline() != disk.IsOffline {
			logger.Info(
				"disk changed", "disk_id", disk.Id, "node_id", disk.NodeId, "path", disk.Path, "state", disk.State,
				"is_offline", disk.IsOffline,
			)
		}
	}
	for _, group := range delta.Groups {
		var memberNodeIDs []protocol.NodeID
		for _, replica := range listMembers(group) {
			memberNodeIDs = append(memberNodeIDs, replica.NodeID())
		}
		logger.Info("group changed", "group_id", group.Id, "member_node_ids", memberNodeIDs,
			"leaving_count", len(group.Replicas)-len(memberNodeIDs), "preferred_leader_node_id",
			group.PreferredLeaderNodeId)
	}
	for _, bucket := range delta.Buckets {
		if !isDeletionInProgress(bucket) {
			logger.Info("bucket changed", "name", bucket.Name, "bucket_id", bucket.Id, "is_deleted", bucket.IsDeleted)
		}
	}
	for _, key := range delta.Keys {
		logger.Info("access key changed", "key_id", key.Id, "is_admin", key.IsAdmin, "is_revoked", key.IsRevoked)
	}
}

// differsOnlyInStealTime is false if old is nil. Each storage server's steal time may change every few seconds.
func differsOnlyInStealTime(old, node *protocol.Node) bool {
	if (old == nil) || (old.StealPercent == node.StealPercent) {
		return false
	}
	updated := old.CloneVT()
	updated.Epoch, updated.StealPercent = node.Epoch, node.StealPercent
	return updated.EqualVT(node)
}
