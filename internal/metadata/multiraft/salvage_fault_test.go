package multiraft

import (
	"bytes"
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	salvagedGroupCount = 3
	damagedGroupID     = 1
	salvagedRowBytes   = 4000
	// tableOperationStride selects among the operations on tables, which are the same for each table.
	tableOperationStride = 29
)

// salvageFixture is a closed store whose tables are in several levels, and whose Raft log has no entries.
type salvageFixture struct {
	t      *testing.T
	memory *filesystem.Memory
	// values holds the expected rows of each group, in order.
	values [salvagedGroupCount][]string
	// retainedValues holds the intact rows of the damaged replica.
	retainedValues []string
}

func openSalvageHost(fileSystem vfs.FS) (*Host, error) {
	sizes := GetSmallSizes()
	sizes.MemTableBytes = 32 << 10
	return Open(Options{FS: fileSystem, Directory: "data/raft", NewStateMachine: newSequenceMachine, Sizes: sizes})
}

func newSalvageFixture(t *testing.T, rowCount int) *salvageFixture {
	f := &salvageFixture{t: t, memory: filesystem.NewMemory()}
	host, err := openSalvageHost(f.memory)
	require.NoError(t, err)
	writeRow := func(groupID protocol.GroupID, index int) {
		value := make([]byte, salvagedRowBytes)
		rand.Read(value)
		f.values[groupID][index] = string(value)
		require.NoError(t, host.db.Set(makeRowKey(KeyPrefix(groupID), uint64(index+1)), value, pebble.NoSync))
	}
	for groupID := range protocol.GroupID(salvagedGroupCount) {
		require.NoError(t, host.BootstrapGroup(groupID, protocol.NewReplicaID(1, 1), makeReplicaIDs(1, 2, 3)))
		f.values[groupID] = make([]string, rowCount)
		for index := range rowCount {
			writeRow(groupID, index)
		}
	}
	endKey := getGroupSpan(salvagedGroupCount).Start
	require.NoError(t, host.db.Compact(t.Context(), getGroupSpan(0).Start, endKey, false))
	// The newest table overwrites and deletes rows of every group.
	for groupID := range protocol.GroupID(salvagedGroupCount) {
		writeRow(groupID, rowCount-2)
		require.NoError(t, host.db.Delete(makeRowKey(KeyPrefix(groupID), uint64(rowCount)), pebble.NoSync))
		f.values[groupID] = f.values[groupID][:rowCount-1]
	}
	require.NoError(t, host.flushDatabase())
	require.NoError(t, host.Close())
	return f
}

// damageTable damages a row near the end of damagedGroupID, and schedules the salvage.
func (f *salvageFixture) damageTable() {
	values := f.values[damagedGroupID]
	marker := []byte(values[len(values)-5])
	damageDatabaseFiles(f.t, f.memory, "*.sst", func(table []byte) []byte {
		return bytes.ReplaceAll(table, marker, make([]byte, len(marker)))
	})
	require.NoError(f.t, ScheduleSalvage(f.memory, "data/raft"))
	f.retainedValues = slices.Delete(values, len(values)-5, len(values)-4)
	f.values[damagedGroupID] = nil
}

// requireRows opens memory, and requires that each replica has all its rows, or else none and is damaged.
func (f *salvageFixture) requireRows(memory *filesystem.Memory) {
	host, err := openSalvageHost(memory)
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, host.Close()) }()
	for groupID := range protocol.GroupID(salvagedGroupCount) {
		values := readHistory(f.t, host, groupID)
		require.True(f.t, slices.Equal(f.values[groupID], values), "group %d has %d rows", groupID, len(values))
		require.Equal(f.t, values == nil, host.getGroup(groupID).damage != nil)
	}
	var tables []byte
	for _, directory := range listRetainedDirectories(f.t, memory) {
		names, err := memory.List(directory)
		require.NoError(f.t, err)
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				table, err := filesystem.ReadFile(memory, directory+"/"+name)
				require.NoError(f.t, err)
				tables = append(tables, table...)
			}
		}
	}
	for index, value := range f.retainedValues {
		require.True(f.t, bytes.Contains(tables, []byte(value)), "row %d of the damaged replica is lost", index)
	}
}

// failEachOperation opens a clone of the store once for each file operation, which fails. The process then ends, with
// or without a power loss, and the next start must find all rows.
func (f *salvageFixture) failEachOperation() {
	stride := int64(1)
	if testing.Short() {
		stride = 11
	}
	for failedIndex, hasFailed := int64(1), true; hasFailed; failedIndex += stride {
		memory := f.memory.Clone()
		var operationCount, tableOperationCount atomic.Int64
		host, err := openSalvageHost(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isCounted := (operation.Kind.ReadOrWrite() == errorfs.OpIsWrite) || (operation.Kind == errorfs.OpStat)
			if isCounted && strings.Contains(operation.Path, ".sst") {
				isCounted = tableOperationCount.Add(1)%tableOperationStride == 0
			}
			if isCounted && (operationCount.Add(1) == failedIndex) {
				return syscall.EIO
			}
			return nil
		})))
		if err == nil {
			err = host.Close()
		}
		require.NotErrorIs(f.t, err, ErrCorrupt, "operation %d", failedIndex)
		hasFailed = operationCount.Load() >= failedIndex
		f.requireRows(memory.PartialCrashClone(mathrand.New(mathrand.NewPCG(uint64(failedIndex), 0)), 0.5))
		f.requireRows(memory)
	}
}

func TestFailedOperationAtOpenLosesNoRow(t *testing.T) {
	newSalvageFixture(t, 10).failEachOperation()
}

func TestFailedOperationDuringSalvageLosesNoRow(t *testing.T) {
	f := newSalvageFixture(t, 80)
	f.damageTable()
	f.failEachOperation()
}

func TestSalvageNeedsLessSpaceThanOneReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 800
		f := newSalvageFixture(t, rowCount)
		f.damageTable()
		usage, err := f.memory.GetDiskUsage("data")
		require.NoError(t, err)
		f.memory.SetCapacity(int64(usage.UsedBytes) + 64<<10)
		_, err = openSalvageHost(f.memory)
		require.ErrorIs(t, err, syscall.ENOSPC)

		f.memory.SetCapacity(int64(usage.UsedBytes) + rowCount*salvagedRowBytes/2)
		f.requireRows(f.memory)
	})
}

func TestUnfinishedCopyIsRefusedWithoutItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSalvageFixture(t, 80)
		f.damageTable()
		f.memory.SetFaultHook(func(operation filesystem.Operation, path string) error {
			if (operation == filesystem.OperationRename) && strings.Contains(path, damagedDirectoryName) {
				return syscall.EIO
			}
			return nil
		})
		_, err := openSalvageHost(f.memory)
		require.ErrorIs(t, err, syscall.EIO)
		require.NoError(t, f.memory.RemoveAll("data/raft/"+damagedDirectoryName))
		_, err = openSalvageHost(f.memory)
		require.ErrorIs(t, err, ErrCorrupt)
	})
}

// Pebble takes a damaged record for the end of the manifest.
func TestNoPrefixOfSalvagedManifestHasPartOfAReplica(t *testing.T) {
	f := newSalvageFixture(t, 80)
	f.damageTable()
	f.requireRows(f.memory)
	for length, isTruncated := 0, true; isTruncated; length += 50 {
		memory := f.memory.Clone()
		isTruncated = false
		damageDatabaseFiles(t, memory, "MANIFEST-*", func(manifest []byte) []byte {
			isTruncated = isTruncated || (length < len(manifest))
			return manifest[:min(length, len(manifest))]
		})
		host, err := openSalvageHost(memory)
		if err != nil {
			continue
		}
		for groupID := range protocol.GroupID(salvagedGroupCount) {
			// The Raft log reveals the loss of all rows.
			require.Contains(t, []int{0, len(f.values[groupID])}, len(readHistory(t, host, groupID)))
		}
		require.NoError(t, host.Close())
	}
}

// The table fails only after the first tables of its replica have been copied and emptied.
func TestTransientReadErrorDuringCopyDestroysNoRow(t *testing.T) {
	const rowCount = 300
	f := newSalvageFixture(t, rowCount)
	require.NoError(t, ScheduleSalvage(f.memory, "data/raft"))
	f.retainedValues = f.values[damagedGroupID]
	f.values[damagedGroupID] = nil
	emptiedPath := f.findSourceTable(f.retainedValues[rowCount/4])
	failingPath := f.findSourceTable(f.retainedValues[rowCount*3/4])
	host, err := openSalvageHost(errorfs.Wrap(f.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind != errorfs.OpFileReadAt) || (operation.Path != failingPath) {
			return nil
		}
		info, err := f.memory.Stat(emptiedPath)
		if (err == nil) && (info.Size() == 0) {
			return syscall.EIO
		}
		return err
	})))
	require.NoError(t, err)
	require.NoError(t, host.Close())
	f.requireRows(f.memory.CrashClone())
}

// findSourceTable returns the path of the table in damagedDirectoryName that contains value.
func (f *salvageFixture) findSourceTable(value string) string {
	const directory = "data/raft/" + damagedDirectoryName
	names, err := f.memory.List(directory)
	require.NoError(f.t, err)
	index := slices.IndexFunc(names, func(name string) bool {
		contents, err := filesystem.ReadFile(f.memory, directory+"/"+name)
		require.NoError(f.t, err)
		return bytes.Contains(contents, []byte(value))
	})
	require.GreaterOrEqual(f.t, index, 0)
	return directory + "/" + names[index]
}
