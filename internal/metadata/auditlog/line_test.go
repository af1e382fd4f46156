package auditlog

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newFullRecord sets every string and number that JSON has, so that the test also covers a new field.
func newFullRecord(text string, writeID uuid.UUID) *Record {
	record := &Record{WriteID: writeID, Request: json.RawMessage("{\n \"a\": [1, \"<\"]}")}
	for field, value := range reflect.ValueOf(record).Elem().Fields() {
		switch {
		case !field.IsExported() || (field.Tag.Get("json") == "-"):
		case value.Kind() == reflect.String:
			value.SetString(field.Name + text)
		case value.CanUint():
			value.SetUint(uint64(field.Offset))
		case value.IsZero():
			panic("newFullRecord does not set the field " + field.Name)
		}
	}
	return record
}

func TestLinesEqualThoseOfEncodingJSON(t *testing.T) {
	type line struct {
		Time string `json:"time"`
		ID   string `json:"id"`
		*Record
		FormatVersion int `json:"format_version"`
	}
	const zeroTime = "1970-01-01T00:00:00.000Z"
	lines := []line{
		{Time: zeroTime, ID: `server"-7`, Record: &Record{sequence: 7}},
		{Time: "1970-01-01T00:00:01.002Z", ID: "0-5", Record: &Record{LogIndex: 5, UnixMs: 1002}},
		{Time: zeroTime, ID: "3-5-1", Record: &Record{GroupID: 3, LogIndex: 5, ChangeIndex: 1}},
		{Time: zeroTime, ID: "control-5-0", Record: &Record{GroupID: protocol.ControlGroupID, LogIndex: 5}},
	}
	for index, text := range []string{"", "<&> ~", `"`, `\`, "\n", "\x00", "\x7f", "é", "\xff", "\u2028"} {
		record := newFullRecord(text, uuid.UUID{byte(1 + index/2)})
		lines = append(lines, line{Time: zeroTime, ID: `server"-0`, Record: record})
	}
	var expected, actual bytes.Buffer
	reference := json.NewEncoder(&expected)
	reference.SetEscapeHTML(false)
	encoder := newLineEncoder(&actual, `server"-`)
	for _, expectedLine := range lines {
		expectedLine.FormatVersion = formatVersion
		require.NoError(t, reference.Encode(expectedLine))
		require.NoError(t, encoder.encodeRecord(expectedLine.Record))
	}
	require.Equal(t, expected.String(), actual.String())
}

func TestLineOfBatchMemberNeedsNoAllocation(t *testing.T) {
	var buffer bytes.Buffer
	encoder := newLineEncoder(&buffer, "")
	record := &Record{LogIndex: 5, ChangeIndex: 1, Action: "delete", Key: "run/file", WriteID: uuid.UUID{1}}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		buffer.Reset()
		_ = encoder.encodeRecord(record)
	}))
}
