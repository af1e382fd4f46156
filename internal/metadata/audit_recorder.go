package metadata

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/auditlog"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// auditRecorder writes the audit records of one replica's entries. Like Apply, its methods never run concurrently.
type auditRecorder struct {
	log      *auditlog.Log
	getView  func() *clustermap.View
	nodeName string
	// isCapturing is set, and captured holds the records, only during CaptureEffects.
	isCapturing bool
	captured    []deferredAuditRecord
}

var _ multiraft.EffectDeferrer = (*auditRecorder)(nil)

// deferredAuditRecord is the stored form of a record. It adds the fields that the JSON of auditlog.Record omits.
type deferredAuditRecord struct {
	Stream      auditlog.Stream  `json:"stream"`
	GroupID     protocol.GroupID `json:"group_id"`
	LogIndex    uint64           `json:"log_index"`
	ChangeIndex int              `json:"change_index"`
	UnixMs      int64            `json:"unix_ms"`
	Record      auditlog.Record  `json:"record"`
}

func (s *Server) newAuditRecorder() *auditRecorder {
	return &auditRecorder{log: s.auditLog, getView: s.options.Router.View, nodeName: s.options.Node.GetName()}
}

// isFencedDeltaRecovered reports whether the recovered map contains the delta with epoch, which the fence of the
// control group applies above the commit index. The coordinator has compared only the deltas of its source.
func (r *auditRecorder) isFencedDeltaRecovered(epoch uint64) bool {
	view := r.getView()
	group := view.Group(protocol.ControlGroupID)
	sourceID := protocol.NewReplicaID(view.NodeByName(r.nodeName).GetId(), group.GetRecovery().GetReplicaSequence())
	isSource := slices.ContainsFunc(group.GetReplicas(), func(replica *protocol.Replica) bool {
		return replica.Id == sourceID
	})
	return isSource && (epoch != group.GetRecovery().GetUnverifiedDeltaEpoch())
}

func (r *auditRecorder) appendAuditRecord(stream auditlog.Stream, record *auditlog.Record, view *clustermap.View) {
	setNames(record, view)
	if !r.isCapturing {
		r.log.AppendRecord(stream, record)
		return
	}
	r.captured = append(r.captured, deferredAuditRecord{
		Stream: stream, GroupID: record.GroupID, LogIndex: record.LogIndex, ChangeIndex: record.ChangeIndex,
		UnixMs: record.UnixMs, Record: *record,
	})
}

// CaptureEffects returns the records of apply as lines of JSON.
func (r *auditRecorder) CaptureEffects(apply func() error) ([]byte, error) {
	r.isCapturing = true
	err := apply()
	captured := r.captured
	r.isCapturing = false
	r.captured = nil
	if err != nil {
		return nil, err
	}
	var effects bytes.Buffer
	encoder := json.NewEncoder(&effects)
	encoder.SetEscapeHTML(false)
	for _, deferred := range captured {
		err := encoder.Encode(deferred)
		if err != nil {
			return nil, err
		}
	}
	return effects.Bytes(), nil
}

// PerformEffects appends the records in effects to the audit log.
func (r *auditRecorder) PerformEffects(effects []byte) error {
	for line := range bytes.Lines(effects) {
		var deferred deferredAuditRecord
		err := json.Unmarshal(line, &deferred)
		if err != nil {
			return err
		}
		record := &deferred.Record
		record.GroupID = deferred.GroupID
		record.LogIndex = deferred.LogIndex
		record.ChangeIndex = deferred.ChangeIndex
		record.UnixMs = deferred.UnixMs
		r.log.AppendRecord(deferred.Stream, record)
	}
	return nil
}
