package mirror

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
)

const (
	// maxAbsenceCount bounds Mirror.absenceTimes. The delay of a further copy starts once there is room.
	maxAbsenceCount = 12_000_000
	// absenceRecordBytes is the size of an element in the state file: its key and its value, little-endian.
	absenceRecordBytes = 16
)

func (m *Mirror) getStatePath() string {
	identity := fmt.Sprintln(m.origin, m.targetBucket, m.options.Prefix, m.options.ShareIndex, m.options.ShareCount)
	return filepath.Join(m.options.StateDirectory, fmt.Sprintf("%016x.deletes", xxh3.HashString(identity)))
}

func (m *Mirror) loadAbsenceTimes() error {
	if (m.absenceTimes != nil) || (m.options.StateDirectory == "") {
		return nil
	}
	encoded, err := os.ReadFile(m.getStatePath())
	if (err != nil) && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.absenceTimes = map[uint64]int64{}
	// A damaged file only restarts the delays.
	records, sum := encoded[:max(len(encoded)-8, 0)], encoded[max(len(encoded)-8, 0):]
	if (len(encoded)%absenceRecordBytes != 8) || (binary.LittleEndian.Uint64(sum) != xxh3.Hash(records)) {
		return nil
	}
	for record := range slices.Chunk(records, absenceRecordBytes) {
		m.absenceTimes[binary.LittleEndian.Uint64(record)] = int64(binary.LittleEndian.Uint64(record[8:]))
	}
	return nil
}

// saveAbsenceTimes writes the records, and then their checksum.
func (m *Mirror) saveAbsenceTimes(ctx context.Context) error {
	if m.options.StateDirectory == "" {
		return nil
	}
	var encoded []byte
	for hash, foundTime := range m.absenceTimes {
		encoded = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(encoded, hash), uint64(foundTime))
	}
	encoded = binary.LittleEndian.AppendUint64(encoded, xxh3.Hash(encoded))
	err := os.MkdirAll(m.options.StateDirectory, 0o700)
	if err != nil {
		return err
	}
	return localfile.WriteFile(ctx, m.getStatePath(), func(file *os.File, _ bool) error {
		_, err := file.Write(encoded)
		return err
	})
}
