package auditlog

import (
	"encoding/json"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Record describes one committed change, read or refusal. docs/reference/audit-log.md defines the fields.
// A new field also needs a line in lineEncoder.encodeRecord.
type Record struct {
	// GroupID, LogIndex and ChangeIndex, the position within the log entry, identify the change on every replica.
	// A record that only one server writes has no LogIndex, and gets a sequence.
	GroupID     protocol.GroupID `json:"-"`
	LogIndex    uint64           `json:"-"`
	ChangeIndex int              `json:"-"`
	UnixMs      int64            `json:"-"`
	sequence    uint64

	Action          string            `json:"action"`
	AccessKey       string            `json:"access_key,omitempty"`
	AccessKeyName   string            `json:"access_key_name,omitempty"`
	ClientAddress   string            `json:"client_address,omitempty"`
	Interface       string            `json:"interface,omitempty"`
	Bucket          string            `json:"bucket,omitempty"`
	BucketID        protocol.BucketID `json:"bucket_id,omitempty"`
	Key             string            `json:"key,omitempty"`
	Version         uint64            `json:"version,omitempty"`
	PreviousVersion uint64            `json:"previous_version,omitempty"`
	VersionID       uint64            `json:"version_id,omitempty"`
	SourceVersionID uint64            `json:"source_version_id,omitempty"`
	WriteID         uuid.UUID         `json:"write_id,omitzero"`
	Operation       string            `json:"operation,omitempty"`
	Reason          string            `json:"reason,omitempty"`
	Request         json.RawMessage   `json:"request,omitempty"`
}
