package metadata_test

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func failTermStartSaves(nodes []*simcluster.Node) {
	for _, node := range nodes {
		node.GetFileSystem().SetFaultHook(func(_ filesystem.Operation, path string) error {
			if strings.Contains(path, "term-starts") {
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

// grouplessFS cannot create the file of recorded counts, so its node cannot be a member of the witness group.
type grouplessFS struct {
	filesystem.FS
	allowsGroup *atomic.Bool
}

func (g grouplessFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "recorded-counts") && !g.allowsGroup.Load() {
		return nil, syscall.EIO
	}
	return g.FS.Create(name, category)
}

// delayWitnessGroup keeps the cluster as it is during an upgrade from v0.4.0, until allowsGroup is set.
func delayWitnessGroup(allowsGroup *atomic.Bool) func(*simcluster.Options) {
	return func(options *simcluster.Options) {
		options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
			environment.FS = grouplessFS{environment.FS, allowsGroup}
		}
	}
}

// runWithAndWithoutGroup runs test once with a witness group, and once before that has formed.
func runWithAndWithoutGroup(t *testing.T, test func(*testing.T, *fixture)) {
	for _, hasGroup := range []bool{true, false} {
		t.Run(fmt.Sprint("hasGroup=", hasGroup), func(t *testing.T) {
			var allowsGroup atomic.Bool
			allowsGroup.Store(hasGroup)
			runSimulation(t, delayWitnessGroup(&allowsGroup), func(t *testing.T, f *fixture) {
				require.Equal(t, hasGroup, f.refreshView().HasWitnessGroup())
				test(t, f)
			})
		})
	}
}

// abortWriteWithBareQuorum aborts a put that only the stopped survivor has logged. Only holders save the starts.
func (f *fixture) abortWriteWithBareQuorum() (survivor *simcluster.Node, holders []*simcluster.Node) {
	holders = f.listWitnessNodes()[:f.router.View().ListWitnessSets()[0].GetQuorumSize(clustermap.BasicQuorum)]
	survivor, others := f.stopFollowers()
	writeID := f.putWithoutQuorum()
	survivor.PowerOff()
	isHolder := func(node *simcluster.Node) bool { return slices.Contains(holders, node) }
	failTermStartSaves(slices.DeleteFunc(f.ListNodes(config.RoleStorage), isHolder))
	f.runElections(others, 1)
	outcome, err := f.store.Resolve(f.t.Context(), bucketName, abortedKey, writeID)
	require.NoError(f.t, err)
	require.Equal(f.t, client.OutcomeAborted, outcome.Kind)
	return survivor, holders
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
	return path.Join(node.Config.DataDirectory, "agent", "term-starts")
}

// configureShortDrains lets a drain finish within a minute, unless the term starts delay it.
func configureShortDrains(options *simcluster.Options) {
	useSixteenStorageServers(options)
	configureShortTimers(options)
}

func TestRecoveryCommitsNoAbortedWriteAfterStorageDrain(t *testing.T) {
	runSimulation(t, configureShortDrains, func(_ *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithBareQuorum()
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

// No drain finishes before the group has formed and has the term starts.
func TestWitnessGroupInheritsEarlierTermStarts(t *testing.T) {
	var allowsGroup atomic.Bool
	configure := func(options *simcluster.Options) {
		configureShortDrains(options)
		delayWitnessGroup(&allowsGroup)(options)
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithBareQuorum()
		f.runElections(f.listOtherMetadataNodes(survivor), 1)
		f.clearStorageFaults()
		timer := time.AfterFunc(5*time.Minute, func() { allowsGroup.Store(true) })
		defer timer.Stop()
		f.drainAndStopNodes(holders)
		require.True(t, f.refreshView().HasWitnessGroup())
		f.loseAllMetadataExcept(survivor)
		f.requireRecoveryWithoutAbortedKey()
	})
}

// The group forms while the survivor is down, and finds no term starts, as after an abort under v0.3.0.
func TestRecoveryRefusesSurvivorThatHasBeenDownSinceTheGroupFormed(t *testing.T) {
	var allowsGroup atomic.Bool
	runSimulation(t, delayWitnessGroup(&allowsGroup), func(t *testing.T, f *fixture) {
		survivor, others := f.stopFollowers()
		oldDisks := map[*simcluster.Node]*filesystem.Memory{}
		for _, storageNode := range f.ListNodes(config.RoleStorage) {
			oldDisks[storageNode] = storageNode.GetFileSystem().Clone()
		}
		f.putWithoutQuorum()
		survivor.PowerOff()
		f.runElections(others, 1)
		allowsGroup.Store(true)
		time.Sleep(10 * time.Second)
		require.True(t, f.refreshView().HasWitnessGroup())
		f.loseAllMetadataExcept(survivor)
		// An election under v0.3.0 saved nothing.
		for storageNode, oldDisk := range oldDisks {
			storageNode.PowerOff()
			f.restoreTermStarts(storageNode, oldDisk)
		}
		require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")
	})
}

func TestRecoveryCommitsNoAbortedWriteAfterStorageExpansion(t *testing.T) {
	runSimulation(t, delayWitnessGroup(new(atomic.Bool)), func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithBareQuorum()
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

func TestRecoveryCommitsNoAbortedWriteAfterStorageRestartsWithoutTermStarts(t *testing.T) {
	runWithAndWithoutGroup(t, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithBareQuorum()
		f.clearStorageFaults()
		for _, holder := range holders {
			holder.PowerOff()
			require.NoError(t, holder.GetFileSystem().Remove(f.getTermStartsPath(holder)))
			f.startNodes(holder)
			time.Sleep(15 * time.Second)
		}
		f.loseAllMetadataExcept(survivor)
		f.requireRecoveryWithoutAbortedKey()
	})
}

// Only one damaged holder answers. The quorum of a group needs another, which is an old copy.
func TestRecoveryCountsNoLostTermStartsTowardQuorum(t *testing.T) {
	corruptFile := func(f *fixture, holder *simcluster.Node) {
		err := filesystem.ReplaceFile(holder.GetFileSystem(), f.getTermStartsPath(holder), []byte("corrupt"))
		require.NoError(f.t, err)
		f.startNodes(holder)
	}
	for name, restartWithoutTermStarts := range map[string]func(*fixture, *simcluster.Node){
		"corrupt file": corruptFile,
		"missing file": func(f *fixture, holder *simcluster.Node) {
			require.NoError(f.t, holder.GetFileSystem().Remove(f.getTermStartsPath(holder)))
			f.startNodes(holder)
		},
		"missing directory": func(f *fixture, holder *simcluster.Node) {
			require.NoError(f.t, holder.GetFileSystem().RemoveAll(path.Dir(f.getTermStartsPath(holder))))
			f.startNodes(holder)
		},
		"corrupt file that a deposed leader replaces": func(f *fixture, holder *simcluster.Node) {
			corruptFile(f, holder)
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
			runWithAndWithoutGroup(t, func(t *testing.T, f *fixture) {
				oldDisk := f.listWitnessNodes()[1].GetFileSystem().Clone()
				hasGroup := f.router.View().HasWitnessGroup()
				survivor, holders := f.abortWriteWithBareQuorum()
				f.loseAllMetadataExcept(survivor)
				f.clearStorageFaults()
				powerOffNodes(holders)
				restartWithoutTermStarts(f, holders[0])
				if hasGroup {
					f.restoreTermStarts(holders[1], oldDisk)
				}
				require.ErrorContains(t, f.recoverGroups(nil), "have lost term starts")

				f.startNodes(holders...)
				f.requireRecoveryWithoutAbortedKey()
			})
		})
	}
}

// restoreTermStarts starts a stopped server with the file from oldDisk.
func (f *fixture) restoreTermStarts(holder *simcluster.Node, oldDisk *filesystem.Memory) {
	contents, err := filesystem.ReadFile(oldDisk, f.getTermStartsPath(holder))
	require.NoError(f.t, err)
	require.NoError(f.t, filesystem.ReplaceFile(holder.GetFileSystem(), f.getTermStartsPath(holder), contents))
	f.startNodes(holder)
}

// As few holders answer as a recovery allows, and one of them is an old copy. With four servers that is the only one.
func TestOldCopyOfWitnessLetsNoAbortedWriteCommit(t *testing.T) {
	for _, storageCount := range []int{4, 6} {
		t.Run(fmt.Sprint("storageCount=", storageCount), func(t *testing.T) {
			configure := func(options *simcluster.Options) {
				options.StorageCount = storageCount
				options.Settings.DataFragments = uint32(storageCount - 2)
			}
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				oldDisk := f.listWitnessNodes()[0].GetFileSystem().Clone()
				survivor, holders := f.abortWriteWithBareQuorum()
				f.loseAllMetadataExcept(survivor)
				f.clearStorageFaults()
				holders[0].PowerOff()
				f.restoreTermStarts(holders[0], oldDisk)
				powerOffNodes(holders[len(holders)/2:])
				if storageCount == 4 {
					require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")
					f.startNodes(holders...)
				}
				f.requireRecoveryWithoutAbortedKey()
			})
		})
	}
}

// cloneWitnessDisks returns a function that restarts witnesses with their present term starts.
func (f *fixture) cloneWitnessDisks() (rollBack func(members []*simcluster.Node)) {
	oldDisks := map[*simcluster.Node]*filesystem.Memory{}
	for _, member := range f.listWitnessNodes() {
		oldDisks[member] = member.GetFileSystem().Clone()
	}
	return func(members []*simcluster.Node) {
		powerOffNodes(members)
		for _, member := range members {
			f.restoreTermStarts(member, oldDisks[member])
		}
	}
}

// One holder is down, and all others are old copies.
func TestSeveralOldCopiesOfWitnessesLetNoAbortedWriteCommit(t *testing.T) {
	t.Run("after the loss of the majority", func(t *testing.T) {
		runSimulation(t, nil, func(t *testing.T, f *fixture) {
			rollBack := f.cloneWitnessDisks()
			survivor, holders := f.abortWriteWithBareQuorum()
			f.loseAllMetadataExcept(survivor)
			f.clearStorageFaults()
			holders[0].PowerOff()
			rollBack(holders[1:])
			require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")
			f.startNodes(holders[0])
			f.requireRecoveryWithoutAbortedKey()
		})
	})
	t.Run("before a transfer", func(t *testing.T) {
		runSimulation(t, nil, func(t *testing.T, f *fixture) {
			rollBack := f.cloneWitnessDisks()
			survivor, holders := f.abortWriteWithBareQuorum()
			// A running leader would save its term starts again.
			others := f.listOtherMetadataNodes(survivor)
			powerOffNodes(others)
			f.clearStorageFaults()
			holders[0].PowerOff()
			rollBack(holders[1:])
			witnesses := witness.NewClient(f.NewNodeRouter(operatorHost))
			transfer, err := witnesses.TransferState(t.Context(), f.router.View())
			require.NoError(t, err)
			require.True(t, transfer.MayLackTermStarts)
		})
	})
}

// After its transfer, a restarted witness no longer counts as an old copy.
func TestRecoveryAcceptsSilentWitnessAfterEarlierRestarts(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		members := f.listWitnessNodes()
		powerOffNodes(members)
		f.startNodes(members...)
		time.Sleep(time.Minute)
		survivor, _ := f.stopFollowers()
		f.putWithoutQuorum()
		survivor.PowerOff()
		f.loseAllMetadataExcept(survivor)
		members[0].PowerOff()
		require.NoError(f.t, f.recoverGroups(nil))
	})
}

// After a power failure, one witness starts only after the first run of recover.
func TestRefusedRecoverySucceedsOnceTheSilentWitnessRuns(t *testing.T) {
	// A group of six would keep its silent member.
	configure := func(options *simcluster.Options) { options.StorageCount = 8 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		members := f.listWitnessNodes()
		survivor, _ := f.stopFollowers()
		f.putWithoutQuorum()
		survivor.PowerOff()
		powerOffNodes(members)
		f.startNodes(members[1:]...)
		f.loseAllMetadataExcept(survivor)
		require.ErrorContains(t, f.recoverGroups(nil), "start those that are down")
		time.Sleep(time.Minute) // A control group would replace the witness, and record a loss of term starts.
		f.startNodes(members[0])
		require.NoError(t, f.recoverGroups(nil))
	})
}

func TestRecoveryRefusesWithoutAnyHolderOfTermStarts(t *testing.T) {
	runWithAndWithoutGroup(t, func(t *testing.T, f *fixture) {
		survivor, holders := f.abortWriteWithBareQuorum()
		f.loseAllMetadataExcept(survivor)
		f.clearStorageFaults()
		powerOffNodes(holders)
		require.ErrorContains(t, f.recoverGroups(nil), "a recovery needs a ")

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

func TestTermStartsOfAllShardsShareOneSave(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useSixteenStorageServers(options)
		options.Settings.ShardCount = 16
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putObjects()
		// Its successors' terms begin on every replica, so none is saved before the first outcome.
		require.NoError(t, f.listOtherMetadataNodes(f.GetLeader(protocol.ControlGroupID))[0].Shutdown())
		time.Sleep(10 * time.Second)
		var saveCount atomic.Int64
		for _, storageNode := range f.ListNodes(config.RoleStorage) {
			storageNode.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
				if (operation == filesystem.OperationCreate) && strings.Contains(path, "term-starts") {
					saveCount.Add(1)
				}
				return nil
			})
		}
		for key := range f.contents {
			_, err := f.putContent(key, []byte("other"), client.PutOptions{Condition: client.Condition{IfAbsent: true}})
			require.ErrorIs(t, err, client.ErrPreconditionFailed)
		}
		require.Positive(t, saveCount.Load())
		require.LessOrEqual(t, saveCount.Load(), int64(2*8), "each of two servers saves once on each witness")
	})
}

// The save arrives as it would from lost servers that still run: after the assignment, and before the activation.
func TestRecoveryRefusesWriteThatIsAbortedAfterItsAssignment(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, _ := f.stopFollowers()
		f.putWithoutQuorum()
		survivor.PowerOff()
		f.loseAllMetadataExcept(survivor)
		shardID := f.computeShardID(abortedKey)
		result := make(chan error, 1)
		go func() { result <- f.recoverGroups(nil) }()
		router := f.NewNodeRouter("lost")
		f.WaitUntil(time.Minute, func() error {
			view, err := router.Refresh(f.newContext(time.Second))
			if (err == nil) && (view.Group(shardID).Recovery == nil) {
				return errors.New("the shard is not assigned")
			}
			return err
		})
		source := router.View().Group(shardID).Recovery
		start := &protocol.TermStart{
			GroupId: shardID, Term: source.SourceTerm + 1, Index: source.SourceIndex, PreviousTerm: source.SourceTerm,
		}
		starts := witness.TermStartSet{shardID: {start}}
		require.NoError(t, witness.NewClient(router).SaveTermStarts(t.Context(), starts))
		require.ErrorContains(t, <-result, "during this run")
		require.ErrorContains(t, f.recoverGroups(nil), "--accept-unverified-writes")
	})
}
