package raftlog

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func makeOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: "log", StoreID: 7, SegmentBytes: 16 << 10}
}

func openLog(t *testing.T, fs vfs.FS) *Log {
	require.NoError(t, filesystem.CreateDirectory(fs, "log"))
	log, err := Open(makeOptions(fs))
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	return log
}

func syncLog(t *testing.T, log *Log) {
	frame := log.Seal()
	require.NoError(t, log.Write(frame))
	log.Finish(frame)
}

func makeEntry(index, term uint64, data string) *raftpb.Entry {
	return new(EntryStorage).Initialize(index, term, raftpb.EntryNormal, []byte(data))
}

// groupModel is what a group must hold: every entry since its last reset, truncated or not.
type groupModel struct {
	replicaID uint64
	hardState HardState
	entries   map[uint64]string
	// The entries after appliedIndex must be in the log.
	appliedIndex, lastIndex uint64
}

type logModel map[protocol.GroupID]groupModel

func (m logModel) clone() logModel {
	cloned := logModel{}
	for groupID, group := range m {
		group.entries = maps.Clone(group.entries)
		cloned[groupID] = group
	}
	return cloned
}

func formatEntry(entry *raftpb.Entry) string {
	return fmt.Sprintf("%d:%s", entry.GetTerm(), entry.Data)
}

func requireModel(t *testing.T, model logModel, log *Log) {
	require.Len(t, log.Groups(), len(model))
	for groupID, expected := range model {
		group := log.Groups()[groupID]
		require.Equal(t, expected.replicaID, group.ReplicaID)
		require.Equal(t, expected.hardState, group.HardState())
		if len(group.locations) == 0 {
			require.Equal(t, expected.appliedIndex, expected.lastIndex)
			continue
		}
		require.LessOrEqual(t, group.truncatedIndex, expected.appliedIndex)
		require.Equal(t, expected.lastIndex, group.GetLastIndex())
		entries, err := group.Entries(group.truncatedIndex+1, expected.lastIndex+1, math.MaxUint64)
		require.NoError(t, err)
		for _, entry := range entries {
			require.True(
				t, expected.entries[entry.GetIndex()] == formatEntry(entry), "entry %d of group %d", entry.GetIndex(),
				groupID,
			)
		}
	}
}

// changeRandomly makes one change to both log and model.
func changeRandomly(t *testing.T, random *rand.Rand, log *Log, model logModel) {
	groupID := protocol.GroupID(random.Uint32N(3))
	group := log.Groups()[groupID]
	expected := model[groupID]
	action := random.IntN(40)
	switch {
	case group == nil:
		expected = groupModel{replicaID: random.Uint64(), entries: map[uint64]string{}}
		log.AddGroup(Replica{groupID, expected.replicaID}, nil)
	case action == 0:
		log.RemoveGroup(group)
		delete(model, groupID)
		return
		// a conflicting snapshot
	case action == 1 && len(group.locations) > 0 && expected.appliedIndex < expected.lastIndex:
		expected.hardState.Term++
		expected.appliedIndex, expected.lastIndex, expected.entries = expected.appliedIndex+
			1, expected.appliedIndex+1, map[uint64]string{}
		expected.hardState.Commit = expected.appliedIndex
		group.Save(expected.hardState, nil)
		require.NoError(t, group.Reconcile(expected.appliedIndex, expected.hardState.Term))
	case action < 5 && expected.appliedIndex < expected.lastIndex:
		require.NoError(t, group.Relocate(expected.appliedIndex+1))
	case action < 10:
		group.EvictEntries(math.MaxUint64)
	case action < 20:
		expected.appliedIndex = expected.lastIndex
	default: // an append that may overwrite a suffix
		expected.hardState.Term++
		expected.lastIndex -= random.Uint64N(expected.lastIndex - expected.appliedIndex + 1)
		var entries []*raftpb.Entry
		for range 1 + random.IntN(4) {
			expected.lastIndex++
			entries = append(
				entries,
				makeEntry(
					expected.lastIndex, expected.hardState.Term, strings.Repeat("x", random.IntN(3)*random.IntN(1500)),
				),
			)
			expected.entries[expected.lastIndex] = formatEntry(entries[len(entries)-1])
		}
		group.Save(expected.hardState, entries)
	}
	model[groupID] = expected
}

func dropAppliedSegments(log *Log, model logModel) {
	for {
		_, isFull := log.GetOldestSegmentAge()
		if !isFull {
			return
		}
		for groupID, group := range log.Groups() {
			if group.GetLastIndexInOldestSegment() > model[groupID].appliedIndex {
				return
			}
		}
		log.DropOldestSegment()
	}
}

// TestCrashAtEveryWrite cuts the power before each file operation. Recovery must
// yield exactly the last synced frame's state or that of the frame in flight.
func TestCrashAtEveryWrite(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		memory := vfs.NewCrashableMem()
		var clones []*vfs.MemFS
		renameCount := 0
		log := openLog(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRename {
				renameCount++
			}
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				clones = append(
					clones, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}),
				)
			}
			return nil
		})))
		model := logModel{}
		models := []logModel{{}} // models is indexed by sync count
		for range 100 {
			for range 1 + random.IntN(5) {
				changeRandomly(t, random, log, model)
			}
			dropAppliedSegments(log, model)
			requireModel(t, model, log)
			models = append(models, model.clone())
			syncLog(t, log)
			minCount := log.SyncCount() - 1
			for _, clone := range clones {
				recovered := openLog(t, clone)
				require.GreaterOrEqual(t, recovered.SyncCount(), minCount, "seed %d", seed)
				requireModel(t, models[recovered.SyncCount()], recovered)
				// The torn tail must not look like corruption after further writes.
				syncLog(t, recovered)
				requireModel(t, models[recovered.SyncCount()-1], openLog(t, clone.CrashClone(vfs.CrashCloneCfg{})))
			}
			clones = nil
			requireModel(t, model, openLog(t, memory.CrashClone(vfs.CrashCloneCfg{})))
		}
		require.Positive(t, renameCount, "seed %d recycled no segment", seed)
	}
}

// writeFrames writes frameCount frames with one entry each, and returns where each one starts.
func writeFrames(t *testing.T, log *Log, frameCount uint64) (positions []uint64) {
	group := log.AddGroup(Replica{1, 1}, nil)
	for index := uint64(1); index <= frameCount; index++ {
		group.Save(HardState{Term: 1}, []*raftpb.Entry{makeEntry(index, 1, strings.Repeat("x", 3000))})
		positions = append(positions, makePosition(log.open.segmentNumber, log.open.offset))
		syncLog(t, log)
	}
	return positions
}

func flipByte(t *testing.T, fs vfs.FS, position uint64) {
	file, err := fs.OpenReadWrite("log/"+formatSegmentName(uint32(position>>32)), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data := []byte{0}
	offset := int64(uint32(position))
	_, readErr := file.ReadAt(data, offset)
	_, writeErr := file.WriteAt([]byte{data[0] ^ 1}, offset)
	require.NoError(t, errors.Join(readErr, writeErr, file.Close()))
}

func TestCorruptionIsNotATornTail(t *testing.T) {
	memory := vfs.NewCrashableMem()
	positions := writeFrames(t, openLog(t, memory), 15)
	for frameIndex, position := range positions {
		for _, offset := range []uint64{0, 2, 7, 14, 19, 22, 1000} {
			damaged := memory.CrashClone(vfs.CrashCloneCfg{})
			flipByte(t, damaged, position+offset)
			log, err := Open(makeOptions(damaged))
			if frameIndex < len(positions)-1 {
				require.ErrorIs(t, err, ErrCorrupt, "frame %d, offset %d", frameIndex, offset)
				continue
			}
			// Only the peers' witnessed counts can tell this from a torn write.
			require.NoError(t, err)
			require.EqualValues(t, len(positions)-1, log.SyncCount())
		}
	}
	for _, number := range []uint32{1, 2} {
		damaged := memory.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, damaged.Remove("log/"+formatSegmentName(number)))
		_, err := Open(makeOptions(damaged))
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestEvictedEntryIsVerified(t *testing.T) {
	memory := vfs.NewMem()
	log := openLog(t, memory)
	positions := writeFrames(t, log, 3)
	log.Groups()[1].EvictEntries(3)
	require.Zero(t, log.CachedBytes())
	flipByte(t, memory, positions[1]+1000)
	_, err := log.Groups()[1].Entries(1, 4, math.MaxUint64)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestUnknownVersionIsRefused(t *testing.T) {
	memory := vfs.NewMem()
	log := openLog(t, memory)
	frame := log.Seal()
	frame.header.version++
	require.NoError(t, log.Write(frame))
	_, err := Open(makeOptions(memory))
	require.ErrorContains(t, err, "format version 2")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func FuzzReplayFrame(f *testing.F) {
	descriptor := codec.AppendUints(nil, recordGroup, 1, 1, 0)
	f.Add(slices.Concat(
		descriptor, codec.AppendUints(nil, recordEntries, 1, 5, 1, 1, 0, 1, 9, recordHardState, 1, 1, 1, 1),
	))
	f.Add(slices.Concat(descriptor, codec.AppendUints(nil, recordReset, 1, recordRemoval, 1, 1, recordWitness, 2, 2)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		log := &Log{groups: map[protocol.GroupID]*Group{}, removed: map[Replica]bool{}, witness: map[uint64]uint64{}}
		if log.replayFrame(storedFrame{payload: payload}) != nil {
			return
		}
		for _, group := range log.groups {
			for _, location := range group.locations {
				require.LessOrEqual(t, location.position+uint64(location.dataBytes), uint64(len(payload)))
			}
		}
	})
}
