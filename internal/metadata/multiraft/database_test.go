package multiraft

import (
	"encoding/binary"
	"errors"
	"path"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

const testStatePath = "data/raft/" + stateDirectoryName

// damageDatabaseFiles replaces the contents of each file whose name matches pattern. nil contents remove the file.
func damageDatabaseFiles(t *testing.T, memory vfs.FS, pattern string, damage func([]byte) []byte) {
	names, err := memory.List(testStatePath)
	require.NoError(t, err)
	for _, name := range names {
		isMatch, err := path.Match(pattern, name)
		require.NoError(t, err)
		if !isMatch {
			continue
		}
		filePath := testStatePath + "/" + name
		contents, err := filesystem.ReadFile(memory, filePath)
		require.NoError(t, errors.Join(err, memory.Remove(filePath)))
		contents = damage(contents)
		if contents != nil {
			require.NoError(t, filesystem.ReplaceFile(memory, filePath, contents))
		}
	}
}

func TestOpenReportsDamagedDatabaseAsCorrupt(t *testing.T) {
	removeFile := func([]byte) []byte { return nil }
	flipBitInSecondRecord := func(manifest []byte) []byte {
		const recordHeaderBytes = 7
		manifest[2*recordHeaderBytes+int(binary.LittleEndian.Uint16(manifest[4:]))] ^= 1
		return manifest
	}
	for name, test := range map[string]struct {
		pattern string
		damage  func([]byte) []byte
	}{
		"damaged manifest":      {"MANIFEST-*", flipBitInSecondRecord},
		"truncated table":       {"*.sst", func(table []byte) []byte { return table[:len(table)/2] }},
		"missing table":         {"*.sst", removeFile},
		"missing format marker": {"marker.format-version.*", removeFile},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, 1, 1, 1)
				c.commitEntries(3, 10)
				c.restartCleanly(1)
				c.waitForLeaders()
				c.commitEntries(3, 10)
				require.NoError(t, c.nodes[0].host.Swap(nil).Close())
				damageDatabaseFiles(t, c.nodes[0].memory, test.pattern, test.damage)
				host, err := c.openHost(1)
				c.nodes[0].host.Store(host)
				require.ErrorIs(t, err, ErrCorrupt)
			})
		})
	}
}

// Without filesystem.GuardManifest, Pebble panics in the compaction.
func TestCompactionAfterFailedManifestWriteDoesNotPanic(t *testing.T) {
	memory := filesystem.NewMemory()
	host, err := Open(Options{FS: memory, Directory: "raft", Sizes: GetSmallSizes()})
	require.NoError(t, err)
	db := host.DB()
	for _, keys := range []string{"abc", "xyz"} {
		for _, key := range []byte(keys) {
			require.NoError(t, db.Set([]byte{key}, nil, pebble.NoSync))
		}
		require.NoError(t, host.flushDatabase())
	}
	memory.SetFaultHook(func(operation filesystem.Operation, name string) error {
		if (operation == filesystem.OperationWrite) && strings.Contains(name, "MANIFEST-") {
			return syscall.EIO
		}
		return nil
	})
	_ = db.Excise(t.Context(), pebble.KeyRange{Start: []byte("b"), End: []byte("c")})
	_ = db.Compact(t.Context(), []byte("x"), []byte("zz"), false)
	require.ErrorIs(t, host.Err(), syscall.EIO)
	require.NoError(t, host.Close())
}

// Pebble continues after Fatalf with a violated invariant, so nothing that it does later may become durable.
func TestFlushAfterFatalfDoesNotReachTheManifest(t *testing.T) {
	options := Options{FS: filesystem.NewMemory(), Directory: "raft", Sizes: GetSmallSizes()}
	host, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, host.DB().Set([]byte("before"), nil, pebble.NoSync))
	require.NoError(t, host.flushDatabase())
	require.NoError(t, host.DB().Set([]byte("after"), nil, pebble.NoSync))
	host.databaseOptions.Logger.Fatalf("already being compacted")
	require.ErrorContains(t, host.Err(), "already being compacted")
	require.NoError(t, host.DB().Flush())
	require.NoError(t, host.Close())

	db, err := pebble.Open("raft/"+stateDirectoryName, &pebble.Options{FS: options.FS, ReadOnly: true})
	require.NoError(t, err)
	defer db.Close()
	for key, expectedErr := range map[string]error{"before": nil, "after": pebble.ErrNotFound} {
		_, closer, err := db.Get([]byte(key))
		if err == nil {
			require.NoError(t, closer.Close())
		}
		require.ErrorIs(t, err, expectedErr, key)
	}
}
