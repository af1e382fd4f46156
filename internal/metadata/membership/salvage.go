package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// isSalvageable reports whether cause is only a damaged table. After a checksum error, the alternative is a quarantine
// of all replicas. After an unreadable sector the store stays usable, so peers must be able to restore every replica.
func (m *Member) isSalvageable(cause error) bool {
	isTableError := errors.Is(cause, multiraft.ErrDamagedTable) || errors.Is(cause, multiraft.ErrUnreadableTable)
	if !isTableError || errors.Is(cause, errUnusableStore) {
		return false
	}
	clusterMap := m.record.GetMap()
	return (clusterMap.GetSettings().GetRevision() >= protocol.Revision3) &&
		(errors.Is(cause, multiraft.ErrDamagedTable) || !slices.ContainsFunc(clusterMap.Groups, m.mayHoldSoleCopy))
}

// mayHoldSoleCopy reports whether no other store is known to have the rows of group. The map also lists replicas
// that await their first snapshot, and those of stores that were emptied.
func (m *Member) mayHoldSoleCopy(group *protocol.Group) bool {
	ownIndex := slices.IndexFunc(group.Replicas, func(replica *protocol.Replica) bool {
		return replica.StoreId == m.record.StoreId
	})
	if ownIndex < 0 {
		return len(group.Replicas) < 2
	}
	ownID := group.Replicas[ownIndex].Id
	return !slices.ContainsFunc(group.Replicas, func(peer *protocol.Replica) bool {
		hasStore := func(node *protocol.Node) bool { return node.StoreId == peer.StoreId }
		return (peer.Id != ownID) && slices.ContainsFunc(m.record.Map.Nodes, hasStore) &&
			m.canPeerRestore(group.Id, ownID, peer.Id)
	})
}

// canPeerRestore reports whether peerID is a voter, which a replica becomes only after its first snapshot.
// Without a local configuration, it reports whether peerID was added no later than ownID.
func (m *Member) canPeerRestore(groupID protocol.GroupID, ownID, peerID uint64) bool {
	if m.host == nil {
		return uint32(peerID) <= uint32(ownID)
	}
	status, _ := m.host.GetStatus(groupID)
	return !status.IsInitialized || slices.Contains(status.VoterIDs, peerID)
}

// scheduleSalvage closes the host. The next start keeps its log, and all replicas whose rows are readable.
func (m *Member) scheduleSalvage(cause error) error {
	// The close error of a damaged store is only logged: it must not prevent the salvage.
	m.options.Logger.Error("the metadata store will be salvaged", "error", errors.Join(cause, m.closeHost()))
	err := multiraft.ScheduleSalvage(m.options.FS, m.joinPath(storeDirectoryName, raftDirectoryName))
	if err != nil {
		return fmt.Errorf("schedule the salvage of the metadata store: %w", err)
	}
	return nil
}

func (m *Member) salvageStore(cause error) error {
	err := m.scheduleSalvage(cause)
	if err != nil {
		return err
	}
	return m.openStore()
}
