package auditlog

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	formatVersion = 1
	// timeLayout has a constant width, so that times sort as text.
	timeLayout = "2006-01-02T15:04:05.000Z"
)

// Record describes one committed change, read or refusal. docs/reference/audit-log.md defines the fields.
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

// line is the encoded form of a Record.
type line struct {
	Time string `json:"time"`
	ID   string `json:"id"`
	*Record
	FormatVersion int `json:"format_version"`
}

func (r *Record) formatID(localPrefix string) string {
	switch {
	case r.LogIndex == 0:
		return localPrefix + strconv.FormatUint(r.sequence, 10)
	case r.GroupID == protocol.ControlGroupID:
		return fmt.Sprintf("control-%d-%d", r.LogIndex, r.ChangeIndex)
	case r.ChangeIndex > 0:
		return fmt.Sprintf("%d-%d-%d", r.GroupID, r.LogIndex, r.ChangeIndex)
	}
	return fmt.Sprintf("%d-%d", r.GroupID, r.LogIndex)
}

func newLine(record *Record, localPrefix string) line {
	timestamp := time.UnixMilli(record.UnixMs).UTC().Format(timeLayout)
	return line{Time: timestamp, ID: record.formatID(localPrefix), Record: record, FormatVersion: formatVersion}
}
