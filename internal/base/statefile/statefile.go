// Package statefile encodes the small files that a server replaces as a whole, such as its identity.
//
// A file is one line of JSON: an object whose first member is format_version, and whose last member is crc32c, the
// checksum of the bytes before that member. See docs/internals/formats.md.
package statefile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// ErrCorrupt is returned for contents without a valid checksum. A file of v0.1.0 or v0.2.0 has none, so its owner
// then tries the earlier encoding.
var ErrCorrupt = errors.New("checksum mismatch")

func formatTrailer(body []byte) []byte {
	checksum := crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))
	return fmt.Appendf(nil, `,"crc32c":"%08x"}`+"\n", checksum)
}

// Encode returns the contents of a file. value must encode as a JSON object with at least one member.
func Encode(version int, value any) ([]byte, error) {
	object, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	members := object[1 : len(object)-1]
	body := fmt.Appendf(nil, `{"format_version":%d,%s`, version, members)
	return append(body, formatTrailer(body)...), nil
}

// Decode fills value from contents. An intact file of another version gives an error other than ErrCorrupt.
func Decode(contents []byte, expectedVersion int, value any) error {
	trailerOffset := len(contents) - len(formatTrailer(nil))
	if (trailerOffset < 0) || !bytes.Equal(contents[trailerOffset:], formatTrailer(contents[:trailerOffset])) {
		return ErrCorrupt
	}
	var header struct {
		Version int `json:"format_version"`
	}
	err := json.Unmarshal(contents, &header)
	if err != nil {
		return err
	}
	if header.Version != expectedVersion {
		return NewVersionError(header.Version, expectedVersion)
	}
	return json.Unmarshal(contents, value)
}

// NewVersionError returns the error for a file of an unknown version.
func NewVersionError(version, expectedVersion int) error {
	return fmt.Errorf("the file has format version %d, expected %d", version, expectedVersion)
}

// Write replaces the file at path atomically and durably.
func Write(fileSystem vfs.FS, path string, version int, value any) error {
	contents, err := Encode(version, value)
	if err != nil {
		return err
	}
	return filesystem.ReplaceFile(fileSystem, path, contents)
}
