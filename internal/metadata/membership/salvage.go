package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// isSalvageable reports whether cause is only a damaged table, and peers can restore any replica that it affects.
func (m *Member) isSalvageable(cause error) bool {
	isTableError := errors.Is(cause, multiraft.ErrDamagedTable) || errors.Is(cause, multiraft.ErrUnreadableTable)
	if !isTableError || errors.Is(cause, errUnusableStore) {
		return false
	}
	clusterMap := m.record.GetMap()
	lacksPeers := func(group *protocol.Group) bool { return len(group.Replicas) < 2 }
	return (clusterMap.GetSettings().GetRevision() >= protocol.Revision3) &&
		!slices.ContainsFunc(clusterMap.Groups, lacksPeers)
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
