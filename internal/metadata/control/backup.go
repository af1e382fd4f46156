package control

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// recordBackupTimeout is well below the generation lease, which the backup needs, and which ends while the storage
// servers are silent. A commit or a save that has begun continues after it.
const recordBackupTimeout = time.Second

// RecordBackup sets Group.has_backup and saves that map on the storage servers, where every recovery finds it.
// It does nothing if the field is already set.
func (s *Service) RecordBackup(ctx context.Context) error {
	view, _, err := s.getLeaderView()
	if err != nil {
		return err
	}
	if view.Group(protocol.ControlGroupID).HasBackup {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recordBackupTimeout)
	defer cancel()
	epoch, err := s.commit(ctx, &change{apply: func(d *draft) error {
		d.findGroup(protocol.ControlGroupID).HasBackup = true
		return nil
	}})
	if err != nil {
		return err
	}
	return s.saveMapOnStorageServers(ctx, epoch)
}

// recordReportedBackup sets Group.has_backup for a backup that only the shards have recorded, as before Revision3.
func (d *draft) recordReportedBackup(reports map[protocol.GroupID]*protocol.GroupReport) {
	for _, report := range reports {
		if report.BackupAgeMs != 0 {
			d.findGroup(protocol.ControlGroupID).HasBackup = true
			return
		}
	}
}
