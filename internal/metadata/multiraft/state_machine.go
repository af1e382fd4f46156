package multiraft

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// StateMachine is the replicated state of one group. Its methods are never
// called concurrently for one group.
type StateMachine interface {
	// Load reads cached state, at start and again after a snapshot was installed.
	Load(reader pebble.Reader) error
	// Apply executes a committed entry. It reads and writes only through batch,
	// which is indexed and may be shared with other groups, and only under the
	// group's KeyPrefix. It must not modify data. An error stops the host.
	// Replicas compare their writes, so all must make the same ones in the same order,
	// whatever they have cached. FenceGroup also applies uncommitted entries; see EffectDeferrer.
	Apply(batch *pebble.Batch, index uint64, data []byte) (result any, err error)
	// Publish is called once the writes of the preceding Apply calls are readable
	// in the database, before their results are delivered and before reads at
	// their indexes are released.
	Publish()
}

// The byte after the group ID in a database key.
const (
	keyTagAppliedState = iota
	keyTagStateMachine
	keyTagEnd
)

// KeyPrefix returns the prefix of every key that a group's state machine owns.
// Its last byte is below 0xff, so incrementing that byte gives the upper bound.
func KeyPrefix(groupID protocol.GroupID) []byte { return makeGroupKey(groupID, keyTagStateMachine) }

func makeGroupKey(groupID protocol.GroupID, tag byte) []byte {
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, 5), uint32(groupID)), tag)
}

// ReadAppliedIndex returns the index of the last entry of a group that the state in reader reflects, or 0.
func ReadAppliedIndex(reader pebble.Reader, groupID protocol.GroupID) (uint64, error) {
	index, _, err := ReadAppliedEntry(reader, groupID)
	return index, err
}

// ReadAppliedEntry is ReadAppliedIndex that also returns the entry's term.
func ReadAppliedEntry(reader pebble.Reader, groupID protocol.GroupID) (index, term uint64, err error) {
	encoded, closer, err := reader.Get(makeGroupKey(groupID, keyTagAppliedState))
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, 0, nil
	}
	if err != nil {
		return 0, 0, err
	}
	defer closer.Close()
	state, err := decodeAppliedState(encoded)
	return state.index, state.term, err
}
