package auditlog

import (
	"bytes"
	"encoding/json"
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

// lineEncoder writes records as encoding/json would, but without reflection: every replica writes a record for each
// deleted file.
type lineEncoder struct {
	buffer *bytes.Buffer
	// escaper writes to buffer.
	escaper *json.Encoder
	// localPrefix begins the ID of a record without a log index.
	localPrefix string
	// The members of a batch share their time and their write ID, so the texts of the last ones are kept.
	unixMs                int64
	lastWriteID           uuid.UUID
	timeText, writeIDText string
}

func newLineEncoder(buffer *bytes.Buffer, localPrefix string) *lineEncoder {
	escaper := json.NewEncoder(buffer)
	escaper.SetEscapeHTML(false)
	return &lineEncoder{buffer: buffer, escaper: escaper, localPrefix: localPrefix}
}

// encodeRecord appends one line to the buffer, or a part of one if it fails.
func (e *lineEncoder) encodeRecord(record *Record) error {
	if (e.timeText == "") || (record.UnixMs != e.unixMs) {
		e.unixMs, e.timeText = record.UnixMs, time.UnixMilli(record.UnixMs).UTC().Format(timeLayout)
	}
	e.buffer.WriteString(`{"time":`)
	e.writeString(e.timeText)
	e.buffer.WriteString(`,"id":`)
	e.writeID(record)
	e.buffer.WriteString(`,"action":`)
	e.writeString(record.Action)
	e.addString(`,"access_key":`, record.AccessKey)
	e.addString(`,"access_key_name":`, record.AccessKeyName)
	e.addString(`,"client_address":`, record.ClientAddress)
	e.addString(`,"interface":`, record.Interface)
	e.addString(`,"bucket":`, record.Bucket)
	e.addNumber(`,"bucket_id":`, uint64(record.BucketID))
	e.addString(`,"key":`, record.Key)
	e.addNumber(`,"version":`, record.Version)
	e.addNumber(`,"previous_version":`, record.PreviousVersion)
	e.addNumber(`,"version_id":`, record.VersionID)
	e.addNumber(`,"source_version_id":`, record.SourceVersionID)
	e.addString(`,"write_id":`, e.formatWriteID(record.WriteID))
	e.addString(`,"operation":`, record.Operation)
	e.addString(`,"reason":`, record.Reason)
	if len(record.Request) > 0 {
		e.buffer.WriteString(`,"request":`)
		err := json.Compact(e.buffer, record.Request)
		if err != nil {
			return err
		}
	}
	e.addNumber(`,"format_version":`, formatVersion)
	e.buffer.WriteString("}\n")
	return nil
}

func (e *lineEncoder) writeID(record *Record) {
	if record.LogIndex == 0 {
		e.writeString(e.localPrefix + strconv.FormatUint(record.sequence, 10))
		return
	}
	isControl := record.GroupID == protocol.ControlGroupID
	if isControl {
		e.buffer.WriteString(`"control`)
	} else {
		e.writeNumber(`"`, uint64(record.GroupID))
	}
	e.writeNumber("-", record.LogIndex)
	if isControl || (record.ChangeIndex > 0) {
		e.writeNumber("-", uint64(record.ChangeIndex))
	}
	e.buffer.WriteByte('"')
}

// formatWriteID returns "" for the zero value.
func (e *lineEncoder) formatWriteID(writeID uuid.UUID) string {
	if writeID == uuid.Nil {
		return ""
	}
	if writeID != e.lastWriteID {
		e.lastWriteID, e.writeIDText = writeID, writeID.String()
	}
	return e.writeIDText
}

// addString omits an empty value, and addNumber 0.
func (e *lineEncoder) addString(prefix, value string) {
	if value != "" {
		e.buffer.WriteString(prefix)
		e.writeString(value)
	}
}

func (e *lineEncoder) addNumber(prefix string, value uint64) {
	if value != 0 {
		e.writeNumber(prefix, value)
	}
}

func (e *lineEncoder) writeNumber(prefix string, value uint64) {
	e.buffer.Write(strconv.AppendUint(append(e.buffer.AvailableBuffer(), prefix...), value, 10))
}

func (e *lineEncoder) writeString(value string) {
	if !needsEscaping(value) {
		e.buffer.Write(append(append(append(e.buffer.AvailableBuffer(), '"'), value...), '"'))
		return
	}
	_ = e.escaper.Encode(value) // Neither a string nor a write to a bytes.Buffer can fail.
	e.buffer.Truncate(e.buffer.Len() - len("\n"))
}

// needsEscaping also reports each value that is not ASCII.
func needsEscaping(value string) bool {
	for index := range len(value) {
		character := value[index]
		if (character < ' ') || (character > '~') || (character == '"') || (character == '\\') {
			return true
		}
	}
	return false
}
