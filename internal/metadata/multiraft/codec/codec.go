// Package codec holds the varint encoding and the checksum that the Raft log,
// the message batches and the snapshots share.
package codec

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
)

// ErrMalformed reports a field that is truncated or out of range.
var ErrMalformed = errors.New("field is truncated or out of range")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data, continued from seed.
func ComputeChecksum(seed uint32, data []byte) uint32 {
	return crc32.Update(seed, castagnoliTable, data)
}

// AppendUints appends each value as a varint.
func AppendUints(encoded []byte, values ...uint64) []byte {
	for _, value := range values {
		encoded = binary.AppendUvarint(encoded, value)
	}
	return encoded
}

// AppendList appends the number of values, then the values.
func AppendList(encoded []byte, values []uint64) []byte {
	return AppendUints(AppendUints(encoded, uint64(len(values))), values...)
}

// AppendBytes appends the length of data, then data.
func AppendBytes(encoded, data []byte) []byte {
	return append(AppendUints(encoded, uint64(len(data))), data...)
}

// Decoder consumes encoded fields. After an error every read returns zero.
type Decoder struct {
	Remaining []byte
	Err       error
}

// HasMore reports whether undecoded bytes remain.
func (d *Decoder) HasMore() bool { return len(d.Remaining) > 0 }

// Fail sets Err and discards the remaining bytes.
func (d *Decoder) Fail() {
	d.Remaining = nil
	d.Err = ErrMalformed
}

// ReadUint reads a varint.
func (d *Decoder) ReadUint() uint64 {
	value, length := binary.Uvarint(d.Remaining)
	if length <= 0 {
		d.Fail()
		return 0
	}
	d.Remaining = d.Remaining[length:]
	return value
}

// ReadUint32 reads a varint that must fit in 32 bits.
func (d *Decoder) ReadUint32() uint32 {
	value := d.ReadUint()
	if value > math.MaxUint32 {
		d.Fail()
		return 0
	}
	return uint32(value)
}

// ReadCount reads the number of following elements, each of at least minElementBytes.
func (d *Decoder) ReadCount(minElementBytes int) int {
	count := d.ReadUint()
	if count > uint64(len(d.Remaining)/minElementBytes) {
		d.Fail()
		return 0
	}
	return int(count)
}

// ReadList reads what AppendList wrote.
func (d *Decoder) ReadList() []uint64 {
	var values []uint64
	for range d.ReadCount(1) {
		values = append(values, d.ReadUint())
	}
	return values
}

// ReadBytes reads what AppendBytes wrote. The result aliases the input.
func (d *Decoder) ReadBytes() []byte {
	length := d.ReadCount(1)
	if length == 0 {
		return nil
	}
	data := d.Remaining[:length:length]
	d.Remaining = d.Remaining[length:]
	return data
}
