package shard

import (
	"encoding/binary"
	"maps"

	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// DiskAudit is the replicated state of the audits of one disk.
type DiskAudit struct {
	// OpenCount is the Disk.open_count after which the disk has been audited.
	OpenCount uint64
	// IsSuspect means that the disk lacks fragments of the shard.
	IsSuspect bool
}

func (s *Shard) loadAudits(r *reader) {
	s.stats.DiskAudits = map[protocol.DiskID]DiskAudit{}
	for key, value := range r.scanPrefix(r.makeKey(tableDiskAudits)) {
		audit := &row.DiskAudit{}
		r.decodeRow(key, value, audit)
		diskID := protocol.DiskID(binary.BigEndian.Uint32(r.trimTable(key)))
		s.stats.DiskAudits[diskID] = DiskAudit{OpenCount: audit.OpenCount, IsSuspect: audit.IsSuspect}
	}
}

func (t *transaction) applyRecordAudits(record *protocol.RecordAudits) {
	audits := maps.Clone(t.stats.DiskAudits)
	t.stats.DiskAudits = audits
	for _, disk := range record.AuditedDisks {
		t.saveAudit(disk.DiskId, DiskAudit{OpenCount: disk.OpenCount, IsSuspect: audits[disk.DiskId].IsSuspect})
	}
	for _, diskID := range record.ClearedDiskIds {
		t.saveAudit(diskID, DiskAudit{OpenCount: audits[diskID].OpenCount})
	}
	for _, diskID := range record.SuspectDiskIds {
		t.saveAudit(diskID, DiskAudit{OpenCount: audits[diskID].OpenCount, IsSuspect: true})
	}
}

// saveAudit requires an unpublished copy of stats.DiskAudits. It ignores a removed disk.
func (t *transaction) saveAudit(diskID protocol.DiskID, audit DiskAudit) {
	if t.stats.FencedDisks[diskID] == protocol.State_STATE_REMOVED {
		return
	}
	t.stats.DiskAudits[diskID] = audit
	saved := &row.DiskAudit{OpenCount: audit.OpenCount, IsSuspect: audit.IsSuspect}
	t.setRow(t.makeKey(tableDiskAudits).addDiskID(diskID), saved)
}

// dropAudits writes nothing at Revision0, which has no audit rows.
func (t *transaction) dropAudits(diskIDs []protocol.DiskID) {
	t.stats.DiskAudits = maps.Clone(t.stats.DiskAudits)
	for _, diskID := range diskIDs {
		_, exists := t.stats.DiskAudits[diskID]
		if exists {
			delete(t.stats.DiskAudits, diskID)
			t.deleteRow(t.makeKey(tableDiskAudits).addDiskID(diskID))
		}
	}
}
