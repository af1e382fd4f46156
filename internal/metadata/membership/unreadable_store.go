package membership

// An EIO may be transient, and affect all servers. So a store with an unreadable sector outside its tables is
// quarantined only while the cluster serves without it. See journal/bugs/unreadable-sector-stops-start.md.

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const probeFileName = "probe"

// openReadableStore is openStore, but returns errUnusableStore for a bad sector in a store that no group needs.
func (m *Member) openReadableStore() error {
	var openErr error
	isBadSector, err := filesystem.DetectBadSector(
		func() error {
			openErr = m.openStore()
			if m.isSalvageable(openErr) || isUnusable(openErr) {
				return nil
			}
			return openErr
		},
		func() error { return filesystem.WriteProbeFile(m.options.FS, m.joinPath(probeFileName)) },
	)
	if err == nil {
		return openErr
	}
	if !isBadSector {
		return err
	}
	redundancyErr := m.checkStoreIsRedundant(context.Background())
	if redundancyErr != nil {
		return fmt.Errorf("%w. The server does so itself once no group needs the store, but %s",
			err, redundancyErr.Error())
	}
	return fmt.Errorf("%w: it has an unreadable sector: %w", errUnusableStore, errors.Unwrap(err))
}

// checkStoreIsRedundant requires that each group has a leader while the store is closed, and no unconfirmed recovery.
func (m *Member) checkStoreIsRedundant(ctx context.Context) error {
	if m.record.GetMap() != nil {
		m.options.Router.Install(m.record.Map)
	}
	view := m.options.Router.View()
	if (view == nil) || view.IsForeign(m.record.GetMap()) {
		return errors.New("it has no map of this cluster")
	}
	view, err := m.confirmLeaders(ctx)
	if err != nil {
		return err
	}
	for _, group := range view.Groups() {
		if group.HasUnconfirmedRecovery() {
			return newLostCommitsError(group.Id)
		}
	}
	return nil
}

func newLostCommitsError(groupID protocol.GroupID) error {
	return fmt.Errorf("it may have commits of group %d that a recovery has lost", groupID)
}

// addReadErrorRemedy explains an EIO that stops the server.
func (m *Member) addReadErrorRemedy(err error) error {
	if !errors.Is(err, syscall.EIO) || m.isSalvageable(err) || isUnusable(err) {
		return err
	}
	return fmt.Errorf("%w; the metadata store is kept, because the error may be transient. If it persists, and "+
		"every metadata group has a leader, replace the disk or rename %s to %s and restart the server",
		err, m.joinPath(storeDirectoryName), m.joinPath(generateQuarantineName()))
}
