package multiraft

import (
	"crypto/rand"
	"encoding/binary"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func TestCompactionOfALargeGroupFitsTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, rowBytes = 16_000, 4000
		memory := filesystem.NewMemory()
		sizes := GetSmallSizes()
		sizes.MemTableBytes = 256 << 10
		host, err := Open(Options{
			FS: memory, Directory: "raft", ClusterID: "test", NewStateMachine: newSequenceMachine, Sizes: sizes,
		})
		require.NoError(t, err)
		defer host.Close()
		makeKey := func(index int) []byte { return binary.BigEndian.AppendUint32(getGroupSpan(0).Start, uint32(index)) }
		value := make([]byte, rowBytes)
		for index := range rowCount {
			rand.Read(value)
			require.NoError(t, host.db.Set(makeKey(index), value, pebble.NoSync))
		}
		getUsedBytes := func() int64 {
			usage, _ := memory.GetDiskUsage("raft")
			return int64(usage.UsedBytes)
		}
		compactAll := func() {
			host.compactInSteps(wholeKeySpace, func() bool {
				synctest.Wait() // Pebble deletes a compaction's input in the background.
				return true
			})
		}
		compactAll()
		initialBytes := getUsedBytes()

		var mutex sync.Mutex
		var peakBytes int64
		memory.SetFaultHook(func(operation filesystem.Operation, _ string) error {
			if operation == filesystem.OperationSync {
				mutex.Lock()
				defer mutex.Unlock()
				peakBytes = max(peakBytes, getUsedBytes())
			}
			return nil
		})
		for index := 0; index < rowCount; index += 20 {
			require.NoError(t, host.db.Delete(makeKey(index), pebble.NoSync))
		}
		compactAll()
		require.Greater(t, peakBytes, initialBytes)
		require.Less(t, peakBytes-initialBytes, compactionMemTableCount*sizes.MemTableBytes)
		require.Less(t, getUsedBytes(), initialBytes-rowCount*rowBytes/25)
		t.Log("extra bytes:", peakBytes-initialBytes)
	})
}
