package multiraft

// Replicas compare their state through the log. Every comparisonIntervalTicks a leader appends a comparison entry.
// At that entry each replica computes two checksums:
//
//   - of the state machine's writes since the previous comparison entry, which reveals a divergence as it arises;
//   - of the next range of the group's rows, which in time reveals any other difference. The ranges wrap around.
//
// The next comparison entry carries the leader's checksums, and a replica whose own differ records a Divergence.

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// entryTypeComparison extends raftpb.EntryType. Raft inspects only its own types for configuration changes.
const entryTypeComparison raftpb.EntryType = 64

const (
	comparisonVersion = 1

	comparisonIntervalTicks = 200
	// unknownChecksum stands for one that a replica could not compute. It is compared with nothing.
	unknownChecksum = 0
	// emptyChecksum is the write checksum before the first write.
	emptyChecksum = 1
)

// Divergence is the latest comparison in which a replica differed from a leader. Either one may be wrong.
type Divergence struct {
	// LeaderReplicaID is 0 if there is no divergence.
	LeaderReplicaID uint64
	// Index is the log index at which the states differed, or 0 if that is unknown.
	Index uint64
}

// stateChecksums describes one replica's state at the comparison entry with the given index.
type stateChecksums struct {
	index, writeChecksum, rowChecksum uint64
}

// comparisonEntry is the data of a log entry of entryTypeComparison.
type comparisonEntry struct {
	leaderReplicaID uint64
	// expected holds the leader's checksums at an earlier comparison entry.
	expected stateChecksums
	// The range starts at startKey, which omits KeyPrefix, and ends with the row that reaches rangeBytes.
	startKey   []byte
	rangeBytes uint64
}

func (e comparisonEntry) encode() []byte {
	encoded := codec.AppendUints(nil, comparisonVersion, e.leaderReplicaID)
	encoded = codec.AppendUints(encoded, e.expected.index, e.expected.writeChecksum, e.expected.rowChecksum)
	return codec.AppendBytes(codec.AppendUints(encoded, e.rangeBytes), e.startKey)
}

// newComparisonDecoder reads the version of a comparison entry or record.
func newComparisonDecoder(encoded []byte) (*codec.Decoder, error) {
	decoder := &codec.Decoder{Remaining: encoded}
	version := decoder.ReadUint()
	if version != comparisonVersion {
		return nil, fmt.Errorf("state comparison has version %d, expected %d", version, comparisonVersion)
	}
	return decoder, nil
}

func decodeComparisonEntry(encoded []byte) (entry comparisonEntry, err error) {
	decoder, err := newComparisonDecoder(encoded)
	if err != nil {
		return entry, err
	}
	entry.leaderReplicaID = decoder.ReadUint()
	entry.expected = stateChecksums{decoder.ReadUint(), decoder.ReadUint(), decoder.ReadUint()}
	entry.rangeBytes = decoder.ReadUint()
	entry.startKey = slices.Clone(decoder.ReadBytes())
	return entry, decoder.Err
}

// comparisonResult is an immutable result of the last comparison entry that a replica applied.
type comparisonResult struct {
	stateChecksums
	startKey []byte
	// nextKey is the startKey of the next comparison. It advances only when the range has been read.
	nextKey []byte
	// isPending is set while the range is being read. rowChecksum is unknown until then.
	isPending bool
}

// groupComparison is a replica's part in the comparisons. The group's applier writes it.
type groupComparison struct {
	// writeChecksum covers the writes since the last comparison entry. It is unknown after a restart or a snapshot.
	writeChecksum uint64
	result        atomic.Pointer[comparisonResult]
	divergence    atomic.Pointer[Divergence]
}

// makeComparisonKey returns the key of the record that keeps a group's position and divergence across restarts.
// A snapshot includes it, so a copy of a diverged replica is reported too.
func makeComparisonKey(groupID protocol.GroupID) []byte {
	return append(makeGroupKey(groupID, keyTagAppliedState), 1)
}

// readComparisonRecord returns a decoder of the fields after the version, or nil if key is absent.
func readComparisonRecord(reader pebble.Reader, key []byte) (*codec.Decoder, error) {
	encoded, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return newComparisonDecoder(slices.Clone(encoded))
}

// loadRecord resets c to the stored record, at start and after a snapshot was installed.
func (c *groupComparison) loadRecord(reader pebble.Reader, groupID protocol.GroupID) error {
	c.writeChecksum = unknownChecksum
	c.result.Store(&comparisonResult{})
	c.divergence.Store(&Divergence{})
	decoder, err := readComparisonRecord(reader, makeComparisonKey(groupID))
	if (err != nil) || (decoder == nil) {
		return err
	}
	c.divergence.Store(&Divergence{LeaderReplicaID: decoder.ReadUint(), Index: decoder.ReadUint()})
	c.result.Store(&comparisonResult{nextKey: decoder.ReadBytes()})
	return decoder.Err
}

func (c *groupComparison) saveRecord(batch *pebble.Batch, groupID protocol.GroupID, startKey []byte) error {
	divergence := c.divergence.Load()
	encoded := codec.AppendUints(nil, comparisonVersion, divergence.LeaderReplicaID, divergence.Index)
	return batch.Set(makeComparisonKey(groupID), codec.AppendBytes(encoded, startKey), nil)
}

// addWrites extends the write checksum with the batch records of one entry.
func (c *groupComparison) addWrites(records []byte) {
	if c.writeChecksum != unknownChecksum {
		c.writeChecksum = xxh3.HashSeed(records, c.writeChecksum)
	}
}

// getDivergence returns g's divergence for as long as both replicas are in members.
// Without one, a replica in the minority or with lost commits names the first other voter.
func (g *group) getDivergence(members *configuration) Divergence {
	divergence := *g.comparison.divergence.Load()
	otherID := divergence.LeaderReplicaID
	if (otherID != g.ReplicaID) && slices.Contains(members.replicaIDs, otherID) {
		return divergence
	}
	for _, voterID := range members.voters {
		if (g.isInMinority.Load() || g.hasLostCommits.Load()) && (voterID != g.ReplicaID) {
			return Divergence{LeaderReplicaID: voterID}
		}
	}
	return Divergence{}
}

// proposeComparison appends a comparison entry to a led group if one is due. The groups take turns.
func (l *eventLoop) proposeComparison(g *group) {
	isDue := (l.tickCount+int64(g.GroupID))%comparisonIntervalTicks == 0
	// A scan that meets a bad sector stops the host, which no peer of a sole voter could replace.
	hasSoleVoter := len(g.configuration.replicaIDs)-len(g.configuration.learners) == 1
	if !isDue || hasSoleVoter {
		return
	}
	result := g.comparison.result.Load()
	if result.isPending {
		return
	}
	startKey := result.nextKey
	if g.hasUndecidedRows(result.stateChecksums) {
		// The range is repeated until enough replicas take part to show which one is in the minority.
		startKey = result.startKey
	}
	data := comparisonEntry{
		leaderReplicaID: g.ReplicaID, expected: result.stateChecksums,
		startKey: startKey, rangeBytes: uint64(l.host.options.Sizes.ComparedRangeBytes),
	}.encode()
	entries := []*raftpb.Entry{{Type: entryTypeComparison.Enum(), Data: data}}
	l.step(g, &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &g.ReplicaID, Entries: entries})
}

// applyComparison compares the leader's checksums with g's, and computes the next ones.
func (h *Host) applyComparison(batch *pebble.Batch, g *group, index uint64, data []byte) error {
	entry, err := decodeComparisonEntry(data)
	if err != nil {
		return err
	}
	c := &g.comparison
	h.compareChecksums(g, c.result.Load().stateChecksums, entry)
	pending := &comparisonResult{
		stateChecksums: stateChecksums{index: index, writeChecksum: c.writeChecksum},
		startKey:       entry.startKey,
		nextKey:        entry.startKey,
		isPending:      true,
	}
	c.result.Store(pending)
	c.writeChecksum = emptyChecksum
	err = h.startRangeScan(batch, g, pending, entry.rangeBytes)
	if err != nil {
		return err
	}
	return c.saveRecord(batch, g.GroupID, entry.startKey)
}

func areChecksumsDifferent(a, b uint64) bool {
	return (a != b) && (a != unknownChecksum) && (b != unknownChecksum)
}

func (h *Host) compareChecksums(g *group, own stateChecksums, entry comparisonEntry) {
	expected := entry.expected
	if own.index != expected.index {
		return
	}
	haveWritesDiverged := areChecksumsDifferent(own.writeChecksum, expected.writeChecksum)
	haveRowsDiverged := areChecksumsDifferent(own.rowChecksum, expected.rowChecksum)
	if !haveWritesDiverged && !haveRowsDiverged {
		return
	}
	g.comparison.divergence.Store(&Divergence{LeaderReplicaID: entry.leaderReplicaID, Index: own.index})
	h.options.Logger.Error("this replica's state has diverged from its leader's",
		"group_id", g.GroupID, "leader_node_id", getNodeID(entry.leaderReplicaID), "index", own.index,
		"writes_differ", haveWritesDiverged, "rows_differ", haveRowsDiverged,
		"range_end_key", fmt.Sprintf("%x", entry.startKey))
}
