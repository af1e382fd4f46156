package protocol

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// MaxIssueUnixMs is the highest issue time that an ID can hold.
const MaxIssueUnixMs = 1<<48 - 1

// ValidateIssueTime checks that an ID can hold unixMs, the value of the field fieldName.
func ValidateIssueTime(fieldName string, unixMs int64) error {
	if (unixMs < 0) || (unixMs > MaxIssueUnixMs) {
		return Errorf(Code_INVALID_ARGUMENT, "%s is %d, expected 0 to %d", fieldName, unixMs, int64(MaxIssueUnixMs))
	}
	return nil
}

// Fingerprint identifies a fragment and its content among those of one shard on one disk.
// Two fingerprints can collide only if their fragments were issued in the same millisecond.
type Fingerprint struct {
	UnixMs int64
	Hash   uint32
}

// ComputeFingerprint returns the fingerprint of a fragment whose entry in Stripe.checksums is checksum.
func ComputeFingerprint(id FragmentID, checksum uint64) Fingerprint {
	return Fingerprint{UnixMs: id.AttemptID().UnixMilli(), Hash: uint32(xxh3.HashSeed(id[:], checksum))}
}

// Digest summarizes a multiset of fingerprints, in any order.
type Digest struct{ FragmentCount, Sum uint64 }

// AddFingerprint adds one element.
func (d *Digest) AddFingerprint(fingerprint Fingerprint) {
	var encoded [12]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(fingerprint.UnixMs))
	binary.BigEndian.PutUint32(encoded[8:], fingerprint.Hash)
	d.FragmentCount++
	d.Sum += xxh3.Hash(encoded[:])
}
