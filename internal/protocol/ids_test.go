package protocol

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestFragmentIDKeepsItsFieldsAndSortsByTime(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	attemptID := NewAttemptID(7, HashKey(7, "key"), now)
	require.Equal(t, now.UnixMilli(), attemptID.UnixMilli())
	require.Equal(t, BucketID(7), attemptID.BucketID())
	require.Equal(t, ComputeShardID(7, "key", 256), attemptID.ShardID(256))

	ids := []FragmentID{NewFragmentID(attemptID, 3), ComputeFirstFragmentID(now.UnixMilli() + 1)}
	require.Equal(t, attemptID, ids[0].AttemptID())
	require.Equal(t, 3, ids[0].Index())
	require.Negative(t, bytes.Compare(ids[0][:], ids[1][:]))
	encoded := EncodeFragmentIDs(ids)
	parsed, err := ParseFragmentIDs(encoded)
	require.NoError(t, err)
	require.Equal(t, ids, parsed)
	_, err = ParseFragmentIDs(encoded[1:])
	require.Equal(t, Code_INVALID_ARGUMENT, GetCode(err))
}

func newValidStripe() *Stripe {
	return &Stripe{
		AttemptId: make([]byte, AttemptIDSize), Size: 100, DataFragmentCount: 2,
		DiskIds: []DiskID{1, 300, 70_000}, Checksums: make([]uint64, 3),
	}
}

func TestProtobufRuntimeEncodesTypedIDs(t *testing.T) {
	stripe := newValidStripe()
	expected, err := stripe.MarshalVT()
	require.NoError(t, err)
	encoded, err := proto.Marshal(stripe)
	require.NoError(t, err)
	require.Equal(t, expected, encoded)
	require.Contains(t, stripe.String(), "70000")
	require.Contains(t, (&RepairReport{UnmovedCountsByDiskId: map[DiskID]uint64{41: 5}}).String(), "41")
}

func TestValidateRefusesMalformedStripes(t *testing.T) {
	require.NoError(t, newValidStripe().Validate())
	for name, damage := range map[string]func(*Stripe){
		"short attempt ID":   func(s *Stripe) { s.AttemptId = s.AttemptId[1:] },
		"no data fragment":   func(s *Stripe) { s.DataFragmentCount = 0 },
		"too few disks":      func(s *Stripe) { s.DataFragmentCount = 4 },
		"missing checksum":   func(s *Stripe) { s.Checksums = s.Checksums[1:] },
		"empty":              func(s *Stripe) { s.Size = 0 },
		"oversized fragment": func(s *Stripe) { s.Size = 3 * MaxFragmentBytes },
		"disk 0":             func(s *Stripe) { s.DiskIds[0] = 0 },
		"repeated disk":      func(s *Stripe) { s.DiskIds[2] = 1 },
	} {
		stripe := newValidStripe()
		damage(stripe)
		require.Equal(t, Code_INVALID_ARGUMENT, GetCode(stripe.Validate()), name)
	}
}
