package segment

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const testIndexPath = testDirectory + "/" + indexDirectory

// rewriteIndex commits the changes of fill to the index of a closed store.
func rewriteIndex(t *testing.T, memory *filesystem.Memory, fill func(x *index, batch *pebble.Batch) error) {
	store := openTestStore(t, memory)
	x := store.index
	store.StartCheckpoint()
	synctest.Wait()
	flushed, err := x.getDatabase().startCommit(func(batch *pebble.Batch) error { return fill(x, batch) })
	require.NoError(t, err)
	require.NoError(t, errors.Join(x.getDatabase().waitForFlush(flushed), store.Close()))
}

// requireIntactAfterRestarts lets the store reclaim space and write checkpoints between its openings.
func requireIntactAfterRestarts(t *testing.T, memory *filesystem.Memory, fragments ...Fragment) {
	for range 3 {
		store := openTestStore(t, memory)
		time.Sleep(2 * maxDeadSpaceAge)
		requireExactly(t, store, fragments...)
		require.NoError(t, store.Close())
	}
}

// requireIndexIsRefused makes the first try of Open, which discards a corrupt index.
func requireIndexIsRefused(t *testing.T, memory *filesystem.Memory, causePattern string) {
	options := newOptions(memory)
	options.Logger = slog.New(slog.DiscardHandler)
	options.ListIndexParents = func() []IndexParent { return nil }
	store, err := openStore(options, new(parentFailures), false)
	if err == nil {
		require.NoError(t, store.Close())
	}
	require.ErrorIs(t, err, ErrIndexCorrupt)
	require.Regexp(t, causePattern, err.Error())
}

func TestIndexWithoutLastSequenceNumberIsRebuilt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		fragments := newFragments(60, 5000)
		writeAndClose(t, memory, "", fragments...)
		// This flush begins a manifest whose first record lists the store's table. A compaction would replace it.
		options := &pebble.Options{FS: memory, DisableWAL: true, DisableAutomaticCompactions: true}
		db, err := pebble.Open(testIndexPath, options)
		require.NoError(t, err)
		require.NoError(t, errors.Join(db.Delete([]byte("absent"), pebble.NoSync), db.Flush(), db.Close()))
		description, err := pebble.Peek(testIndexPath, memory)
		require.NoError(t, err)
		manifest, err := filesystem.ReadFile(memory, description.ManifestFilename)
		require.NoError(t, err)
		const recordHeaderBytes = 7
		firstRecordBytes := int64(binary.LittleEndian.Uint16(manifest[4:]))
		flipBit(t, memory, description.ManifestFilename, 2*recordHeaderBytes+firstRecordBytes)

		requireIndexIsRefused(t, memory, "sequence number")
		requireIntactAfterRestarts(t, memory, fragments...)
	})
}

func TestIndexWithFragmentsAfterItsPositionIsRebuilt(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *filesystem.Memory, *pebble.Batch, location){
		"segment row shows it": func(t *testing.T, memory *filesystem.Memory, _ *pebble.Batch, first location) {
			// Without its header, no record accounts for the fragment's pages.
			flipBit(t, memory, testDirectory+"/segments/"+listSegmentNames(t, memory)[0], getOffset(first.headerPage))
		},
		"fragment row shows it": func(t *testing.T, _ *filesystem.Memory, batch *pebble.Batch, first location) {
			require.NoError(t, batch.Delete(encodeSegmentKey(first.segmentID), nil))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory := filesystem.NewMemory()
				fragments := newFragments(1, 5000)
				writeAndClose(t, memory, "", fragments...)
				rewriteIndex(t, memory, func(x *index, batch *pebble.Batch) error {
					first, err := x.get(fragments[0].ID)
					require.NoError(t, err)
					damage(t, memory, batch, first.location)
					state := x.state
					state.Position = newPosition(first.segmentID, 0)
					encoded, err := json.Marshal(state)
					return errors.Join(err, batch.Set([]byte{stateKeyPrefix}, encoded, nil))
				})
				summaryPath := testDirectory + "/" + summariesDirectory + "/" + listSegmentNames(t, memory)[0]
				require.NoError(t, memory.RemoveAll(summaryPath))
				allocatedBytes := getSegmentBytes(memory)
				requireIndexIsRefused(t, memory, "it covers the segment up to|but covers only")
				require.Equal(t, allocatedBytes, getSegmentBytes(memory))
			})
		})
	}
}

func listSegmentNames(t *testing.T, memory *filesystem.Memory) []string {
	names, err := memory.List(testDirectory + "/" + segmentsDirectory)
	require.NoError(t, err)
	return names
}

func encodeSegmentKey(segmentID uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{segmentKeyPrefix}, segmentID)
}

func TestIndexedFragmentInDeadSpaceIsNotPunched(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		fragments := newFragments(3, 5000)
		store := openTestStore(t, memory)
		writeEach(t, store, fragments...)
		live, err := store.index.get(fragments[1].ID)
		require.NoError(t, err)
		m := newMaintainer(store)
		m.addDeadSpace(tombstone{fragments[1].ID, live.location}, notLogged)
		require.Error(t, m.reclaimSegment(live.segmentID))
		require.ErrorIs(t, store.Err(), ErrIndexCorrupt)
		require.NoError(t, store.Close())
		requireIntactAfterRestarts(t, memory, fragments...)
	})
}

func TestSegmentWithWrongCountIsNotUnlinked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		fragments := newFragments(3, 5000)
		writeAndClose(t, memory, "", fragments...)
		rewriteIndex(t, memory, func(x *index, batch *pebble.Batch) error {
			last, err := x.get(fragments[2].ID)
			row := byteOrder.AppendUint64(byteOrder.AppendUint64(nil, 1), uint64(last.size))
			row = byteOrder.AppendUint32(row, last.getEndPage())
			return errors.Join(err, batch.Set(encodeSegmentKey(last.segmentID), row, nil))
		})
		store := openTestStore(t, memory)
		require.NoError(t, store.Delete(listIDs(fragments[0])))
		time.Sleep(2 * maxDeadSpaceAge)
		require.ErrorIs(t, store.Err(), ErrIndexCorrupt)
		require.NoError(t, store.Close())
		requireIntactAfterRestarts(t, memory, fragments[1:]...)
	})
}

func TestOutdatedDeleteLogPunchesNothingInReusedSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := filesystem.NewMemory()
		store := openTestStore(t, memory)
		deleted := newFragments(3, 9000)
		writeEach(t, store, deleted...)
		require.NoError(t, store.Delete(listIDs(deleted...)))
		logPath := store.getFilePath(deletesDirectory, 1)
		outdatedLog, err := filesystem.ReadFile(memory, logPath)
		require.NoError(t, err)
		firstNames := listSegmentNames(t, memory)
		require.NoError(t, store.Close())
		requireIntactAfterRestarts(t, memory)
		require.NoError(t, memory.RemoveAll(testIndexPath))

		fragments := newFragments(10, 3000)[3:]
		writeAndClose(t, memory, "", fragments...)
		require.Equal(t, firstNames, listSegmentNames(t, memory))
		require.NoError(t, filesystem.ReplaceFile(memory, logPath, outdatedLog))
		requireIntactAfterRestarts(t, memory, fragments...)
	})
}
