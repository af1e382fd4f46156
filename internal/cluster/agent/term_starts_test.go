package agent

import (
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestTermStartsOfRevision3AreImportedOnce(t *testing.T) {
	const genesisID, shardID = 7, 12
	start := &protocol.TermStart{GroupId: shardID, Term: 3, Index: 40, PreviousTerm: 2}
	for name, test := range map[string]struct {
		index        *protocol.TermStartIndex
		isIncomplete bool
	}{
		"complete":     {&protocol.TermStartIndex{GenesisId: genesisID, SavedGroupIds: []protocol.GroupID{12}}, false},
		"missing file": {&protocol.TermStartIndex{GenesisId: genesisID, SavedGroupIds: []protocol.GroupID{1}}, true},
		"earlier loss": {
			&protocol.TermStartIndex{GenesisId: genesisID, IncompleteGroupIds: []protocol.GroupID{1}}, true,
		},
		"new directory": {&protocol.TermStartIndex{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := filesystem.NewMemory()
				readAfterRestart := func() *protocol.SavedTermStarts {
					restarted, _ := startNode(t, simnet.New(), disk.CrashClone())
					request := &protocol.TermStarts{GenesisId: genesisID, GroupId: shardID}
					response, err := restarted.handleMergeTermStarts(t.Context(), nil, request)
					require.NoError(t, err)
					return response.(*protocol.SavedTermStarts)
				}
				agent, _ := startNode(t, simnet.New(), disk)
				file := &protocol.TermStarts{GenesisId: genesisID, Starts: []*protocol.TermStart{start}}
				require.NoError(t, agent.saveFile("term-starts-12", file))
				require.NoError(t, agent.saveFile("term-start-index", test.index))
				expected := &protocol.SavedTermStarts{
					Starts: file.Starts, IsIncomplete: test.isIncomplete, MayBeOldCopy: true,
				}
				require.True(t, expected.EqualVT(readAfterRestart()))
				require.NoError(t, agent.mergeTermStarts(t.Context(), genesisID, nil, false))
				require.True(t, expected.EqualVT(readAfterRestart()))

				require.NoError(t, disk.Remove(disk.PathJoin(testDirectory, termStartsFileName)))
				require.NoError(t, filesystem.SyncDirectory(disk, testDirectory))
				require.True(t, readAfterRestart().IsIncomplete)
			})
		})
	}
}

// Before revision 4, a server may run v0.4.0 again, which reads and writes only its own files.
func TestTermStartsSurviveARollbackToRevision3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const genesisID, shardID = 7, 12
		first := &protocol.TermStart{GroupId: shardID, Term: 3, Index: 40, PreviousTerm: 2}
		second := &protocol.TermStart{GroupId: shardID, Term: 4, Index: 50, PreviousTerm: 3}
		disk := filesystem.NewMemory()
		agent, _ := startNode(t, simnet.New(), disk)
		shards := []*protocol.TermStarts{{GroupId: shardID, Starts: []*protocol.TermStart{first}}}
		require.NoError(t, agent.mergeTermStarts(t.Context(), genesisID, shards, true))

		index := new(protocol.TermStartIndex)
		hasIndex, err := agent.loadFile(termStartIndexFileName, index)
		require.NoError(t, err)
		assert.True(t, hasIndex && (index.GenesisId == 0), "v0.4.0 would report that it has lost no term start")
		index.SavedGroupIds = []protocol.GroupID{shardID}
		require.NoError(t, agent.saveFile(termStartIndexFileName, index))
		file := &protocol.TermStarts{GenesisId: genesisID, Starts: []*protocol.TermStart{second}}
		require.NoError(t, agent.saveFile("term-starts-12", file))

		expected := &protocol.SavedTermStarts{Starts: []*protocol.TermStart{second, first}, MayBeOldCopy: true}
		for range 2 {
			disk = disk.CrashClone()
			agent, _ = startNode(t, simnet.New(), disk)
			request := &protocol.TermStarts{GenesisId: genesisID, GroupId: shardID}
			response, err := agent.handleMergeTermStarts(t.Context(), nil, request)
			require.NoError(t, err)
			require.True(t, expected.EqualVT(response.(*protocol.SavedTermStarts)), "response: %v", response)
			require.NoError(t, agent.mergeTermStarts(t.Context(), genesisID, nil, false))
		}
	})
}

// buildTermStarts returns termCount starts for each of shardCount shards.
func buildTermStarts(shardCount, termCount int) (shards []*protocol.TermStarts) {
	for shardID := range protocol.ShardID(shardCount) {
		shard := &protocol.TermStarts{GroupId: shardID}
		for term := range uint64(termCount) {
			start := &protocol.TermStart{GroupId: shardID, Term: term + 2, Index: term<<20 + 1, PreviousTerm: term + 1}
			shard.Starts = append(shard.Starts, start)
		}
		shards = append(shards, shard)
	}
	return shards
}

func TestFullDiskHoldsElectionsOfEveryShardAndReportsMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := filesystem.NewMemory()
		agent, router := startNode(t, simnet.New(), disk)
		clusterMap := newTestMap(1)
		clusterMap.Settings.ShardCount = protocol.MaxShardCount
		router.Install(clusterMap)
		saveStarts := func(termCount int) error {
			return agent.mergeTermStarts(t.Context(), 0, buildTermStarts(protocol.MaxShardCount, termCount), false)
		}
		require.NoError(t, saveStarts(0))
		disk.SetCapacity(disk.GetAllocatedBytes("/"))
		require.NoError(t, saveStarts(10))

		require.ErrorIs(t, saveStarts(100), syscall.ENOSPC)
		for range 2 {
			require.ErrorIs(t, agent.checkTermStartFile(), syscall.ENOSPC)
		}
		disk.SetCapacity(1 << 30)
		require.NoError(t, agent.checkTermStartFile())
	})
}
