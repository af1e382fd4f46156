package metadata_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// flipBitInTables damages each table of a stopped server that holds content.
func flipBitInTables(t *testing.T, node *simcluster.Node, content []byte) {
	const directory = simcluster.DataDirectory + "/store/raft/state/"
	fileSystem := node.GetFileSystem()
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	damagedCount := 0
	for _, name := range names {
		table, err := filesystem.ReadFile(fileSystem, directory+name)
		require.NoError(t, err)
		offset := bytes.Index(table, content)
		if strings.HasSuffix(name, ".sst") && (offset >= 0) {
			table[offset] ^= 1
			require.NoError(t, filesystem.ReplaceFile(fileSystem, directory+name, table))
			damagedCount++
		}
	}
	require.Positive(t, damagedCount)
}

func TestBitErrorsOnTwoServersCostNoStore(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects()
		keys := []string{"inline-0", "inline-0"}
		for index := 1; f.computeShardID(keys[0]) == f.computeShardID(keys[1]); index++ {
			keys[1] = fmt.Sprint("inline-", index)
		}
		f.putObject(keys[0], 200)
		f.putObject(keys[1], 300)
		time.Sleep(time.Second)
		nodes := f.listMetadataNodes()
		for _, node := range nodes {
			require.NoError(t, node.Shutdown())
		}
		for index, key := range keys {
			flipBitInTables(t, nodes[index], f.contents[key][100:164])
		}
		f.startNodes(nodes...)

		// The state comparison reads every row. A server that has exited is restarted, as by systemd.
		for range 30 {
			time.Sleep(2 * time.Second)
			for _, node := range nodes {
				if node.GetRunning() == nil {
					f.startNodes(node)
				}
			}
		}
		f.requireContents()
		require.False(t, hasQuarantine(nodes[0]) || hasQuarantine(nodes[1]))

		// The restored replicas are a majority.
		f.WaitUntilReady()
		nodes[2].PowerOff()
		f.requireContents()
		f.putObjects()
	})
}

// listStoredKeys returns the keys of the objects whose contents are in a table in any directory of node's Raft store.
func (f *fixture) listStoredKeys(node *simcluster.Node) (keys []string) {
	const directory = simcluster.DataDirectory + "/store/raft/"
	fileSystem := node.GetFileSystem()
	databaseNames, err := fileSystem.List(directory)
	require.NoError(f.t, err)
	var tables []byte
	for _, databaseName := range databaseNames {
		names, _ := fileSystem.List(directory + databaseName) // It may be a file.
		for _, name := range names {
			if strings.HasSuffix(name, ".sst") {
				table, err := filesystem.ReadFile(fileSystem, directory+databaseName+"/"+name)
				require.NoError(f.t, err)
				tables = append(tables, table...)
			}
		}
	}
	for key, content := range f.contents {
		if bytes.Contains(tables, content) {
			keys = append(keys, key)
		}
	}
	return keys
}

func TestBitErrorsInEveryReplicaOfShardDestroyNoRow(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putDistinctInlineObjects()
		time.Sleep(time.Second)
		const damagedKey = "inline-50"
		nodes := f.listMetadataNodes()
		for _, node := range nodes {
			require.NoError(t, node.Shutdown())
			flipBitInTables(t, node, f.contents[damagedKey])
		}
		delete(f.contents, damagedKey)
		expectedKeys := f.listStoredKeys(nodes[0])
		require.Len(t, expectedKeys, len(f.contents))
		f.startNodes(nodes...)
		exitCount := 0
		for range 60 {
			time.Sleep(2 * time.Second)
			for _, node := range nodes {
				if (node.GetRunning() == nil) || (node.GetRunning().Err() != nil) {
					exitCount++
					node.Kill()
					f.startNodes(node)
				}
			}
		}
		require.Equal(t, len(nodes), exitCount)
		for _, node := range nodes {
			require.NoError(t, node.Shutdown())
			require.ElementsMatch(t, expectedKeys, f.listStoredKeys(node))
		}
	})
}
