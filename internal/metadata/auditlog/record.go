package auditlog

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/google/uuid"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	formatVersion = 1
	// timeLayout has a constant width, so that times sort as text.
	timeLayout = "2006-01-02T15:04:05.000Z"
)

// Record describes one committed change. docs/access.md defines the fields.
type Record struct {
	// GroupID, LogIndex and ChangeIndex, the position within the log entry, identify the change on every replica.
	GroupID     protocol.GroupID `json:"-"`
	LogIndex    uint64           `json:"-"`
	ChangeIndex int              `json:"-"`
	UnixMs      int64            `json:"-"`

	Action          string            `json:"action"`
	AccessKey       string            `json:"access_key,omitempty"`
	AccessKeyName   string            `json:"access_key_name,omitempty"`
	ClientAddress   string            `json:"client_address,omitempty"`
	Bucket          string            `json:"bucket,omitempty"`
	BucketID        protocol.BucketID `json:"bucket_id,omitempty"`
	Key             string            `json:"key,omitempty"`
	Version         uint64            `json:"version,omitempty"`
	PreviousVersion uint64            `json:"previous_version,omitempty"`
	VersionID       uint64            `json:"version_id,omitempty"`
	SourceVersionID uint64            `json:"source_version_id,omitempty"`
	WriteID         uuid.UUID         `json:"write_id,omitzero"`
	Request         json.RawMessage   `json:"request,omitempty"`
}

// line is the encoded form of a Record.
type line struct {
	Time string `json:"time"`
	ID   string `json:"id"`
	*Record
	FormatVersion int `json:"format_version"`
}

func newLine(record *Record) line {
	id := fmt.Sprintf("%d-%d", record.GroupID, record.LogIndex)
	if record.GroupID == protocol.ControlGroupID {
		id = fmt.Sprintf("control-%d-%d", record.LogIndex, record.ChangeIndex)
	} else if record.ChangeIndex > 0 {
		id = fmt.Sprintf("%s-%d", id, record.ChangeIndex)
	}
	timestamp := time.UnixMilli(record.UnixMs).UTC().Format(timeLayout)
	return line{Time: timestamp, ID: id, Record: record, FormatVersion: formatVersion}
}
