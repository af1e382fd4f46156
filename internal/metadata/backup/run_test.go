package backup_test

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/base/statefile"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestBackupHoldsObjectsAndSecretsAndIsIncremental(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects(8, stripedSize)
		require.NoError(t, f.runBackup())
		f.requireCurrentBackup()
		snapshots := f.listShardSnapshots()

		f.putObjects(16, stripedSize)
		key, err := admin.CreateKey(t.Context(), f.router, "instrument", false, nil)
		require.NoError(t, err)
		startTime := time.Now().Truncate(time.Millisecond)
		require.NoError(t, f.runBackup())

		f.requireCurrentBackup()
		require.Equal(t, snapshots, f.listShardSnapshots())
		require.WithinRange(t, f.openBackup().GetTime(), startTime, time.Now())
		clusterMap, err := f.openBackup().ReadMap(t.Context())
		require.NoError(t, err)
		require.Equal(t, key.Secret, clustermap.New(clusterMap).Key(key.ID).GetSecret())
	})
}

func TestBackupTakesNewSnapshotsAfterLogTruncation(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		require.NoError(t, f.runBackup())
		earlierReader := f.openBackup()
		f.putObjects(200, inlineSize)
		time.Sleep(30 * time.Second)

		require.NoError(t, f.runBackup())

		require.NotContains(t, f.listShardSnapshots(), earlierReader.Groups[0].Snapshot)
		f.requireCurrentBackup()
		f.requireNoUnlistedFiles()
		require.Equal(t, f.versions, f.readVersions(earlierReader))
	})
}

func TestStatusAndMetricGiveTheAgeOfTheBackup(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		readAgeMetric := func() float64 {
			gatherer := f.GetLeader(protocol.ControlGroupID).GetRunning().Metrics()
			return testutil.ReadMetric(t, gatherer, "cpstore_cluster_backup_age_seconds")
		}
		time.Sleep(10 * time.Second)
		require.Equal(t, "none", f.getBackupStatus().String())
		require.Equal(t, math.Inf(1), readAgeMetric())

		require.NoError(t, f.runBackup())
		require.Equal(t, "0s old", f.getBackupStatus().String())
		for _, node := range f.ListNodes(config.RoleMetadata) {
			node.PowerOff()
			require.NoError(t, node.Start())
		}
		time.Sleep(time.Minute)

		require.Equal(t, "1m0s old", f.getBackupStatus().String())
		require.InDelta(t, 60, readAgeMetric(), 10)
	})
}

func TestPowerLossAtEveryOperationLeavesAResumableBackup(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		type crash struct {
			fileSystem *filesystem.Memory
			// savedVersions is what the last finished backup held, or nil.
			savedVersions map[string]uint64
		}
		var mutex sync.Mutex
		var crashes []crash
		var savedVersions map[string]uint64
		random := rand.New(rand.NewPCG(1, 2))
		recordCrash := func(operation filesystem.Operation, _ string) error {
			mutex.Lock()
			defer mutex.Unlock()
			if operation != filesystem.OperationRead {
				crashes = append(crashes, crash{f.fileSystem.PartialCrashClone(random, 0.3), savedVersions})
			}
			return nil
		}
		f.fileSystem.SetFaultHook(recordCrash)
		// The backups create the copies, extend them and, after a truncation of the log, replace them.
		for _, roundCount := range []int{1, 1, 8} {
			for range roundCount {
				f.putObjects(4, inlineSize)
				time.Sleep(4 * time.Second)
			}
			time.Sleep(time.Duration(roundCount) * 3 * time.Second)
			require.NoError(t, f.runBackup())
			savedVersions = maps.Clone(f.versions)
		}
		crashes = append(crashes, crash{f.fileSystem.CrashClone(), savedVersions})

		for _, crash := range crashes {
			f.fileSystem = crash.fileSystem
			if crash.savedVersions != nil {
				require.NoError(t, f.verifyBackup())
				for key, version := range f.readVersions(f.openBackup()) {
					require.GreaterOrEqual(t, version, crash.savedVersions[key])
				}
			}
			require.NoError(t, f.runBackup())
			require.NoError(t, f.verifyBackup())
			f.requireNoUnlistedFiles()
		}
	})
}

func TestFullDiskKeepsTheEarlierBackup(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects(8, inlineSize)
		require.NoError(t, f.runBackup())
		savedVersions := maps.Clone(f.versions)
		f.putObjects(8, inlineSize)

		f.fileSystem.SetCapacity(f.fileSystem.GetAllocatedBytes("/"))
		require.ErrorIs(t, f.runBackup(), syscall.ENOSPC)
		follower := f.startFollower()
		time.Sleep(10 * time.Second)
		require.ErrorIs(t, follower.stop(), syscall.ENOSPC)
		require.Equal(t, savedVersions, f.readVersions(f.openBackup()))

		f.fileSystem.SetCapacity(1 << 30)
		require.NoError(t, f.runBackup())
		f.requireCurrentBackup()
	})
}

func TestBackupResumesOnADiskThatItsUnlistedFilesHaveFilled(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		require.NoError(t, f.runBackup())
		f.putObjects(8, inlineSize)
		unfinishedPath := path.Join(directory, "shard-0000-0123456789abcdef.snapshot")
		require.NoError(t, filesystem.ReplaceFile(f.fileSystem, unfinishedPath, make([]byte, 1<<20)))
		f.fileSystem.SetCapacity(f.fileSystem.GetAllocatedBytes("/"))

		require.NoError(t, f.runBackup())

		f.requireCurrentBackup()
		f.requireNoUnlistedFiles()
	})
}

func TestUnreadableFileIsReplaced(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects(8, stripedSize)
		require.NoError(t, f.runBackup())
		failAccess := func(failingOperation filesystem.Operation, file backup.File) {
			f.fileSystem.SetFaultHook(func(operation filesystem.Operation, name string) error {
				if (operation == failingOperation) && (path.Base(name) == file.Name) {
					return syscall.EIO
				}
				return nil
			})
		}

		failAccess(filesystem.OperationRead, f.openBackup().Groups[1].Snapshot)
		require.ErrorIs(t, f.verifyBackup(), backup.ErrCorrupt)
		require.NoError(t, f.runBackup())
		f.requireCurrentBackup()

		for _, operation := range []filesystem.Operation{filesystem.OperationRead, filesystem.OperationWrite} {
			f.putObjects(8, stripedSize)
			require.NoError(t, f.runBackup())
			failAccess(operation, f.openBackup().Groups[1].Log)
			f.putObjects(8, stripedSize)
			follower := f.startFollower()
			time.Sleep(2 * catchUpTime)
			require.ErrorIs(t, follower.stop(), context.Canceled)
			f.requireCurrentBackup()
		}
	})
}

func (f *fixture) rewriteFile(name string, change func(contents []byte) []byte) {
	contents, err := filesystem.ReadFile(f.fileSystem, path.Join(directory, name))
	require.NoError(f.t, err)
	require.NoError(f.t, filesystem.ReplaceFile(f.fileSystem, path.Join(directory, name), change(contents)))
}

func TestDamageIsReportedAndTheNextBackupRepairsIt(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		flipByte := func(contents []byte) []byte {
			contents[len(contents)/2] ^= 1
			return contents
		}
		truncate := func(contents []byte) []byte { return contents[:len(contents)-1] }
		fillWithZeros := func(contents []byte) []byte { return make([]byte, len(contents)) }
		f.putObjects(8, stripedSize)
		require.NoError(t, f.runBackup())
		f.putObjects(8, stripedSize)
		require.NoError(t, f.runBackup())
		intact := f.fileSystem
		group := f.openBackup().Groups[1]

		for _, name := range []string{group.Snapshot.Name, group.Log.Name} {
			for _, change := range []func([]byte) []byte{flipByte, truncate, fillWithZeros, nil} {
				f.fileSystem = intact.Clone()
				if change == nil {
					require.NoError(t, f.fileSystem.Remove(path.Join(directory, name)))
				} else {
					f.rewriteFile(name, change)
				}
				err := f.verifyBackup()
				require.ErrorIs(t, err, backup.ErrCorrupt)
				require.ErrorContains(t, err, name)

				require.NoError(t, f.runBackup())
				f.requireCurrentBackup()
			}
		}
	})
}

func TestDamagedManifestFileIsToleratedReportedAndRepaired(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		for _, name := range []string{"backup.json", "backup.mirror.json"} {
			f.putObjects(8, stripedSize)
			require.NoError(t, f.runBackup())
			f.rewriteFile(name, bytes.ToUpper)

			require.Equal(t, f.versions, f.readVersions(f.openBackup()))
			err := f.verifyBackup()
			require.ErrorIs(t, err, backup.ErrCorrupt)
			require.ErrorContains(t, err, name)

			require.NoError(t, f.runBackup())
			f.requireCurrentBackup()
		}
	})
}

func TestMirrorThatAnEarlierReleaseHasOutdatedIsRefused(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects(8, stripedSize)
		require.NoError(t, f.runBackup())
		// v0.3.0 starts by removing every record file that the manifest does not list.
		listedNames := map[string]bool{}
		for _, group := range f.openBackup().Groups {
			listedNames[group.Snapshot.Name] = true
			listedNames[group.Log.Name] = true
		}
		recordFilePattern := regexp.MustCompile(`^(control|shard-\d{4})-[0-9a-f]{16}\.(snapshot|log)$`)
		names, err := f.fileSystem.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			if recordFilePattern.MatchString(name) && !listedNames[name] {
				require.NoError(t, f.fileSystem.Remove(path.Join(directory, name)))
			}
		}
		var intactContents []byte
		f.rewriteFile("backup.json", func(contents []byte) []byte {
			intactContents = contents
			return bytes.ToUpper(contents)
		})
		_, err = backup.Open(f.fileSystem, directory)
		require.ErrorContains(t, err, "v0.3.0 has used the directory")

		f.rewriteFile("backup.json", func([]byte) []byte { return intactContents })
		require.NoError(t, f.runBackup())
		f.rewriteFile("backup.json", bytes.ToUpper)
		require.Equal(t, f.versions, f.readVersions(f.openBackup()))
	})
}

func TestUnusableDirectoryIsRefusedAndUnchanged(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		_, err := backup.Open(f.fileSystem, directory)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, f.runBackup())
		intact := f.fileSystem
		editManifest := func(before, after string) func() {
			return func() {
				for _, name := range []string{"backup.json", "backup.mirror.json"} {
					f.rewriteFile(name, func(contents []byte) []byte {
						return bytes.Replace(contents, []byte(before), []byte(after), 1)
					})
				}
			}
		}
		for expectedText, prepare := range map[string]func(){
			"format version 2, expected 1": func() {
				require.NoError(
					t, statefile.Write(f.fileSystem, path.Join(directory, "backup.json"), 2, backup.Manifest{}),
				)
			},
			"checksum mismatch": editManifest(`"shard_count":2`, `"shard_count":3`),
			"its mirror is unusable too": func() {
				f.rewriteFile("backup.json", bytes.ToUpper)
				require.NoError(t, f.fileSystem.Remove(path.Join(directory, "backup.mirror.json")))
			},
			"but no backup.json": func() {
				require.NoError(t, f.fileSystem.Remove(path.Join(directory, "backup.json")))
			},
			"another backup is writing": func() {
				_, err := f.fileSystem.Lock(path.Join(directory, "backup.lock"))
				require.NoError(t, err)
			},
		} {
			f.fileSystem = intact.Clone()
			prepare()
			expectedNames, _ := f.fileSystem.List(directory)
			require.ErrorContains(t, f.runBackup(), expectedText)
			names, _ := f.fileSystem.List(directory)
			require.ElementsMatch(t, expectedNames, names)
		}
	})
}

func TestBackupRequiresAnAdministratorKey(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		grants := []admin.Grant{{Bucket: "*", CanRead: true, CanWrite: true}}
		key, err := admin.CreateKey(t.Context(), f.router, "pipeline", false, grants)
		require.NoError(t, err)
		f.router = f.newRouterWithKey(key.ID, key.Secret)

		testutil.RequireCode(t, protocol.Code_PERMISSION_DENIED, f.runBackup())
	})
}

func TestSnapshotRestartsWhenItsServerDies(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObjects(400, inlineSize)
		leader := f.GetLeader(0)
		killLeader := sync.OnceFunc(leader.Kill)
		f.fileSystem.SetFaultHook(func(operation filesystem.Operation, name string) error {
			if (operation == filesystem.OperationWrite) && strings.Contains(name, "shard-0000") {
				killLeader()
			}
			return nil
		})

		require.NoError(t, f.runBackup())

		require.Nil(t, leader.GetRunning())
		f.requireCurrentBackup()
		f.requireNoUnlistedFiles()
	})
}

func TestShardsWithoutALeaderDelayNoOthers(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 24
		options.Settings.ReplicaCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		controlLeader := f.GetLeader(protocol.ControlGroupID)
		nodes := f.ListNodes(config.RoleMetadata)
		lost := nodes[(slices.Index(nodes, controlLeader)+1)%len(nodes)]
		lost.PowerOff()
		time.Sleep(20 * time.Second)
		status, err := f.GetStatus()
		require.NoError(t, err)
		require.Greater(t, len(status.LeaderlessShardIDs), 4)

		require.ErrorContains(t, f.runBackup(), "back up shard-")
		require.Len(t, f.openBackup().Groups, 25-len(status.LeaderlessShardIDs))
		require.ErrorContains(t, f.verifyBackup(), "incomplete")

		f.startFollower()
		time.Sleep(time.Minute)
		for _, group := range f.openBackup().Groups {
			require.Less(t, time.Since(group.Time), 10*time.Second)
		}
		require.NoError(t, lost.Start())
		f.WaitUntil(time.Minute, f.verifyBackup)
	})
}
