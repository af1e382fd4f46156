package metadata_test

import (
	"fmt"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func failTermStartSaves(nodes []*simcluster.Node) {
	for _, node := range nodes {
		node.GetFileSystem().SetFaultHook(func(_ filesystem.Operation, path string) error {
			if strings.Contains(path, "term-starts-") {
				return syscall.EIO
			}
			return nil
		})
	}
}

func (f *fixture) clearStorageFaults() {
	for _, node := range f.ListNodes(config.RoleStorage) {
		node.GetFileSystem().SetFaultHook(nil)
	}
}

// abortWriteWithHalfOfStorage aborts a put that only the stopped survivor has logged. Only holders save the starts.
func (f *fixture) abortWriteWithHalfOfStorage() (survivor *simcluster.Node, holders []*simcluster.Node) {
	survivor, others := f.stopFollowers()
	writeID := f.putWithoutQuorum()
	survivor.PowerOff()
	nodes := f.ListNodes(config.RoleStorage)
	failTermStartSaves(nodes[len(nodes)/2:])
	f.runElections(others, 1)
	outcome, err := f.store.Resolve(f.t.Context(), bucketName, abortedKey, writeID)
	require.NoError(f.t, err)
	require.Equal(f.t, client.OutcomeAborted, outcome.Kind)
	return survivor, nodes[:len(nodes)/2]
}

func (f *fixture) loseAllMetadataExcept(survivor *simcluster.Node) {
	f.emptyNodes(f.listOtherMetadataNodes(survivor)...)
	f.startNodes(survivor)
	time.Sleep(5 * time.Second)
}

// drainAndStopNodes also works while a metadata server is down.
func (f *fixture) drainAndStopNodes(nodes []*simcluster.Node) {
	for _, node := range nodes {
		require.NoError(f.t, admin.DrainNode(f.t.Context(), f.router, node.Config.Name))
	}
	for _, node := range nodes {
		f.WaitUntil(30*time.Minute, func() error {
			if !f.refreshView().IsNodeRemoved(node.Config.Name) {
				return fmt.Errorf("the drain of %q has not finished", node.Config.Name)
			}
			return nil
		})
	}
	powerOffNodes(nodes)
}

func (f *fixture) getTermStartsPath(node *simcluster.Node) string {
	return path.Join(node.Config.DataDirectory, "agent", fmt.Sprint("term-starts-", f.computeShardID(abortedKey)))
}

func TestRecoveryCommitsNoAbortedWriteAfterStorageDrain(t *testing.T) {
	configure := func(options *simcluster.Options) { options.StorageCount = 12 }
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithHalfOfStorage()
		// The next leader has no record of the save. The drains must outlast the faults of the remaining servers.
		f.runElections(f.listOtherMetadataNodes(survivor), 1)
		timer := time.AfterFunc(5*time.Minute, f.clearStorageFaults)
		defer timer.Stop()
		f.drainAndStopNodes(holders)
		f.loseAllMetadataExcept(survivor)
		f.clearStorageFaults()
		f.requireRecoveryWithoutAbortedKey()
	})
}

func TestRecoveryCommitsNoAbortedWriteAfterStorageExpansion(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithHalfOfStorage()
		f.clearStorageFaults()
		for range 3 {
			f.AddNode(config.RoleStorage)
		}
		time.Sleep(5 * time.Second)
		powerOffNodes(holders)
		f.loseAllMetadataExcept(survivor)
		require.NoError(t, f.recoverGroups(nil))
		_, err := f.store.Stat(t.Context(), bucketName, abortedKey)
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}

// The holders restart without the file, as after an upgrade from a release that saves none.
func TestRecoveryCommitsNoAbortedWriteAfterStorageRestartWithoutTermStarts(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithHalfOfStorage()
		f.clearStorageFaults()
		powerOffNodes(holders)
		for _, holder := range holders {
			require.NoError(t, holder.GetFileSystem().Remove(f.getTermStartsPath(holder)))
		}
		f.startNodes(holders...)
		time.Sleep(5 * time.Second)
		f.loseAllMetadataExcept(survivor)
		f.requireRecoveryWithoutAbortedKey()
	})
}

func TestRecoveryCountsNoCorruptTermStartsTowardQuorum(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithHalfOfStorage()
		f.loseAllMetadataExcept(survivor)
		f.clearStorageFaults()
		powerOffNodes(holders[1:])
		filePath := f.getTermStartsPath(holders[0])
		require.NoError(t, filesystem.ReplaceFile(holders[0].GetFileSystem(), filePath, []byte("corrupt")))
		require.ErrorContains(t, f.recoverGroups(nil), filePath)

		f.startNodes(holders...)
		f.requireRecoveryWithoutAbortedKey()
	})
}

func TestRecoveryCountsNoLostTermStartsTowardQuorum(t *testing.T) {
	for name, loseTermStarts := range map[string]func(*fixture, *simcluster.Node){
		"missing file": func(f *fixture, holder *simcluster.Node) {
			require.NoError(f.t, holder.GetFileSystem().Remove(f.getTermStartsPath(holder)))
		},
		"missing directory": func(f *fixture, holder *simcluster.Node) {
			holder.PowerOff()
			require.NoError(f.t, holder.GetFileSystem().RemoveAll(path.Dir(f.getTermStartsPath(holder))))
			f.startNodes(holder)
		},
		"corrupt file that a deposed leader replaces": func(f *fixture, holder *simcluster.Node) {
			err := filesystem.ReplaceFile(holder.GetFileSystem(), f.getTermStartsPath(holder), []byte("corrupt"))
			require.NoError(f.t, err)
			shardID := f.computeShardID(abortedKey)
			request := rpc.Request{Method: protocol.Method_MERGE_TERM_STARTS, Message: &protocol.TermStarts{
				GenesisId: f.router.View().GenesisID(), GroupId: shardID,
				Starts: []*protocol.TermStart{{GroupId: shardID, Term: 1, Index: 1}},
			}}
			payload, err := f.NewNodeRouter(operatorHost).Pool().Call(f.t.Context(), holder.Config.Address, request)
			require.NoError(f.t, err)
			payload.Release()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				survivor, holders := f.abortWriteWithHalfOfStorage()
				f.loseAllMetadataExcept(survivor)
				f.clearStorageFaults()
				powerOffNodes(holders[1:])
				loseTermStarts(f, holders[0])
				require.ErrorContains(t, f.recoverGroups(nil), "have lost term starts")

				f.startNodes(holders[1:]...)
				f.requireRecoveryWithoutAbortedKey()
			})
		})
	}
}

func TestRecoveryRefusesWithoutAnyHolderOfTermStarts(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithHalfOfStorage()
		f.loseAllMetadataExcept(survivor)
		f.clearStorageFaults()
		powerOffNodes(holders)
		require.ErrorContains(t, f.recoverGroups(nil), "a recovery needs a majority")

		for _, holder := range holders {
			require.NoError(t, holder.GetFileSystem().Remove(f.getTermStartsPath(holder)))
		}
		f.startNodes(holders...)
		require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")

		options := f.newRecoveryOptions(nil)
		options.AcceptsUnverifiedWrites = true
		require.NoError(t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
		f.contents[abortedKey] = []byte("aborted")
		f.requireContents()
	})
}
