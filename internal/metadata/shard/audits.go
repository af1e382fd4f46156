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
	s.stats.SuspectDisks = map[protocol.DiskID]bool{}
	for key, value := range r.scanPrefix(r.makeKey(tableDiskAudits)) {
		audit := &row.DiskAudit{}
		r.decodeRow(key, value, audit)
		diskID := protocol.DiskID(binary.BigEndian.Uint32(r.trimTable(key)))
		s.stats.setAudit(diskID, DiskAudit{OpenCount: audit.OpenCount, IsSuspect: audit.IsSuspect})
	}
}

// setAudit requires unpublished copies of both maps.
func (s *Stats) setAudit(diskID protocol.DiskID, audit DiskAudit) {
	s.DiskAudits[diskID] = audit
	delete(s.SuspectDisks, diskID)
	if audit.IsSuspect {
		s.SuspectDisks[diskID] = true
	}
}

func (t *transaction) applyRecordAudits(record *protocol.RecordAudits) {
	audits := maps.Clone(t.stats.DiskAudits)
	t.stats.DiskAudits = audits
	t.stats.SuspectDisks = maps.Clone(t.stats.SuspectDisks)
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

// saveAudit requires what setAudit does. It ignores a removed disk.
func (t *transaction) saveAudit(diskID protocol.DiskID, audit DiskAudit) {
	if t.stats.FencedDisks[diskID] == protocol.State_STATE_REMOVED {
		return
	}
	t.stats.setAudit(diskID, audit)
	saved := &row.DiskAudit{OpenCount: audit.OpenCount, IsSuspect: audit.IsSuspect}
	t.setRow(t.makeKey(tableDiskAudits).addDiskID(diskID), saved)
}

// dropAudits writes nothing at Revision0, which has no audit rows.
func (t *transaction) dropAudits(diskIDs []protocol.DiskID) {
	if len(diskIDs) == 0 {
		return
	}
	t.stats.DiskAudits = maps.Clone(t.stats.DiskAudits)
	t.stats.SuspectDisks = maps.Clone(t.stats.SuspectDisks)
	for _, diskID := range diskIDs {
		_, exists := t.stats.DiskAudits[diskID]
		if exists {
			delete(t.stats.DiskAudits, diskID)
			delete(t.stats.SuspectDisks, diskID)
			t.deleteRow(t.makeKey(tableDiskAudits).addDiskID(diskID))
		}
	}
}
