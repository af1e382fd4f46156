package protocol

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"time"
)

// Encoded sizes of identifiers, in bytes.
const (
	AttemptIDSize  = 24
	FragmentIDSize = AttemptIDSize + 1
	UUIDSize       = 16
)

// ControlGroupID is the Raft group that holds the cluster map. Shards are groups 0 to shard_count-1.
const ControlGroupID GroupID = math.MaxUint32

// GetRequestBucketID returns the bucket that a request or its Command names, or 0.
func GetRequestBucketID(request any) BucketID {
	switch message := request.(type) {
	case *ProposeRequest:
		return message.GetCommand().GetBucketId()
	case interface{ GetBucketId() BucketID }:
		return message.GetBucketId()
	}
	return 0
}

// AttemptID identifies one staging of one stripe. It holds, big-endian, the
// issue time in Unix milliseconds (6 bytes), the bucket ID (4), the key hash (4)
// and 10 random bytes, so IDs sort by time.
type AttemptID [AttemptIDSize]byte

// NewAttemptID returns a unique attempt ID for the key with the given HashKey.
func NewAttemptID(bucketID BucketID, keyHash uint32, now time.Time) AttemptID {
	var id AttemptID
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16)
	binary.BigEndian.PutUint32(id[6:], uint32(bucketID))
	binary.BigEndian.PutUint32(id[10:], keyHash)
	rand.Read(id[14:])
	return id
}

// ParseAttemptID checks the length of an encoded attempt ID.
func ParseAttemptID(encoded []byte) (AttemptID, error) {
	if len(encoded) != AttemptIDSize {
		return AttemptID{}, Errorf(
			Code_INVALID_ARGUMENT, "attempt ID has %d bytes, expected %d", len(encoded), AttemptIDSize,
		)
	}
	return AttemptID(encoded), nil
}

// UnixMilli returns the issue time.
func (id AttemptID) UnixMilli() int64 { return int64(binary.BigEndian.Uint64(id[:]) >> 16) }

// BucketID returns the bucket that the attempt was created for.
func (id AttemptID) BucketID() BucketID { return BucketID(binary.BigEndian.Uint32(id[6:])) }

// KeyHash returns the HashKey of the key that the attempt was created for.
func (id AttemptID) KeyHash() uint32 { return binary.BigEndian.Uint32(id[10:]) }

// ShardID returns the shard that decides the attempt.
func (id AttemptID) ShardID(shardCount uint32) ShardID { return ShardID(id.KeyHash() % shardCount) }

func (id AttemptID) String() string { return hex.EncodeToString(id[:]) }

// FragmentID is an attempt ID followed by the fragment's index in its stripe.
type FragmentID [FragmentIDSize]byte

// NewFragmentID returns the ID of an attempt's fragment.
func NewFragmentID(attemptID AttemptID, fragmentIndex int) FragmentID {
	var id FragmentID
	copy(id[:], attemptID[:])
	id[AttemptIDSize] = byte(fragmentIndex)
	return id
}

// ComputeFirstFragmentID returns the lowest fragment ID with the issue time unixMs.
func ComputeFirstFragmentID(unixMs int64) FragmentID {
	var id FragmentID
	binary.BigEndian.PutUint64(id[:], uint64(unixMs)<<16)
	return id
}

// ParseFragmentID checks the length of an encoded fragment ID.
func ParseFragmentID(encoded []byte) (FragmentID, error) {
	if len(encoded) != FragmentIDSize {
		return FragmentID{}, Errorf(
			Code_INVALID_ARGUMENT, "fragment ID has %d bytes, expected %d", len(encoded), FragmentIDSize,
		)
	}
	return FragmentID(encoded), nil
}

// ParseFragmentIDs splits concatenated fragment IDs.
func ParseFragmentIDs(encoded []byte) ([]FragmentID, error) {
	if len(encoded)%FragmentIDSize != 0 {
		return nil, Errorf(
			Code_INVALID_ARGUMENT, "fragment ID list has %d bytes, expected a multiple of %d", len(encoded),
			FragmentIDSize,
		)
	}
	ids := make([]FragmentID, 0, len(encoded)/FragmentIDSize)
	for chunk := range slices.Chunk(encoded, FragmentIDSize) {
		ids = append(ids, FragmentID(chunk))
	}
	return ids, nil
}

// EncodeFragmentIDs concatenates fragment IDs.
func EncodeFragmentIDs(ids []FragmentID) []byte {
	encoded := make([]byte, 0, len(ids)*FragmentIDSize)
	for _, id := range ids {
		encoded = append(encoded, id[:]...)
	}
	return encoded
}

// AttemptID returns the attempt that staged the fragment.
func (id FragmentID) AttemptID() AttemptID { return AttemptID(id[:AttemptIDSize]) }

// Index returns the fragment's index in its stripe.
func (id FragmentID) Index() int { return int(id[AttemptIDSize]) }

func (id FragmentID) String() string { return fmt.Sprintf("%s.%d", id.AttemptID(), id.Index()) }

// NewUUIDv7 returns a write ID or an upload ID issued at now.
func NewUUIDv7(now time.Time) [UUIDSize]byte {
	var id [UUIDSize]byte
	binary.BigEndian.PutUint64(id[:], uint64(now.UnixMilli())<<16)
	rand.Read(id[6:])
	id[6] = id[6]&0x0f | 0x70
	id[8] = id[8]&0x3f | 0x80
	return id
}

// ParseUUIDv7Time returns the Unix milliseconds in id, and whether id is a UUIDv7.
func ParseUUIDv7Time(id []byte) (int64, bool) {
	if len(id) != UUIDSize || id[6]>>4 != 7 {
		return 0, false
	}
	return int64(binary.BigEndian.Uint64(id) >> 16), true
}

// NewReplicaID returns the Raft ID of a replica on a node. sequence must be new for the group.
func NewReplicaID(nodeID NodeID, sequence uint32) uint64 {
	return uint64(nodeID)<<32 | uint64(sequence)
}

// NodeID returns the node that hosts the replica.
func (r *Replica) NodeID() NodeID { return NodeID(r.Id >> 32) }
