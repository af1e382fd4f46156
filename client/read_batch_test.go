package client_test

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// publishTiles publishes generateTiles under "run", and returns the keys.
func (f *fixture) publishTiles(count int) (files fstest.MapFS, keys []string) {
	files = generateTiles(count)
	_, err := f.publishRun(writeRun(f.t, files), "run")
	require.NoError(f.t, err)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		keys = append(keys, "run/"+name)
	}
	return files, keys
}

// planReads looks keys up, and plans the reads of those that are readable in a batch.
func (f *fixture) planReads(keys []string) ([]objectio.KeyState, []objectio.BatchRead) {
	states, isVisited := make([]objectio.KeyState, len(keys)), make([]bool, len(keys))
	options := objectio.LookupBatchOptions{LocatesContent: true}
	objects := f.store.GetObjectClient()
	err := objects.LookUpBatch(f.ctx, bucket, keys, options, func(index int, state objectio.KeyState) {
		assert.False(f.t, isVisited[index], "key %q is visited twice", keys[index])
		states[index], isVisited[index] = state, true
	})
	require.NoError(f.t, err)
	var indexes []int
	for index := range states {
		if states[index].IsReadableInBatch() {
			indexes = append(indexes, index)
		}
	}
	return states, objectio.PlanBatchReads(states, indexes)
}

// executeReads returns the contents that the reads deliver, by key.
func (f *fixture) executeReads(keys []string, reads []objectio.BatchRead) map[string]string {
	contents := map[string]string{}
	for _, read := range reads {
		err := f.store.GetObjectClient().ReadBatch(f.ctx, read, func(index int, content []byte, isRead bool) error {
			if isRead {
				contents[keys[index]] = string(content)
			}
			return nil
		})
		require.NoError(f.t, err)
	}
	return contents
}

func requireContents(t *testing.T, files fstest.MapFS, contents map[string]string) {
	t.Helper()
	require.Len(t, contents, len(files))
	for name, file := range files {
		requireBytes(t, file.Data, []byte(contents["run/"+name]))
	}
}

func TestBatchedReadDeliversEachSmallObject(t *testing.T) {
	for name, configure := range map[string]func(*simcluster.Options){
		"packs":    func(*simcluster.Options) {},
		"layout 1": func(options *simcluster.Options) { options.Settings.ObjectLayout = protocol.ObjectLayout1 },
		"revision 3": func(options *simcluster.Options) {
			options.Settings.ObjectLayout = protocol.ObjectLayout1
			simcluster.UseMinRevision(options)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
				files, keys := f.publishTiles(60)
				large := f.putData("large", testutil.GenerateBytes(objectio.MaxMemberBytes))
				files["single"] = &fstest.MapFile{Data: testutil.GenerateBytes(smallSize)}
				f.putData("run/single", files["single"].Data)
				keys = append([]string{"large", "absent", "run/single"}, keys...)

				states, reads := f.planReads(keys)
				require.Equal(t, large.Version, states[0].Info.Version)
				require.Zero(t, states[1].Info.Version)
				requireContents(t, files, f.executeReads(keys, reads))
				if name == "packs" {
					require.Less(t, len(reads), 10, "the members of a pack must share a read")
				}
			})
		})
	}
}

func TestBatchedReadSkipsUnselectedNeighbours(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		f.publishTiles(10)
		// The spans of 0 and 3 are adjacent. Those of 4 and 5 lie between 3 and 6.
		_, reads := f.planReads([]string{"run/6", "run/0", "run/3"})
		require.Len(t, reads, 2)
		require.Equal(t, []int{1, 2}, reads[0].Indexes)
	})
}

func TestBatchedLookupFollowsANewLeader(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		files, keys := f.publishTiles(30)
		f.planReads(keys)
		// The leader still reaches the client, and does not know yet that it has lost its followers.
		deposed := f.getShardLeader(keys[0])
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.Block(node.Config.Name, deposed.Config.Name)
			f.Network.Block(deposed.Config.Name, node.Config.Name)
		}
		ctx, cancel := context.WithTimeout(f.ctx, 50*time.Millisecond)
		defer cancel()
		err := f.store.GetObjectClient().StatBatch(ctx, bucket, keys, false, func(index int, _ objectio.KeyState) {
			assert.NotZero(t, index, "a leader without a quorum has answered")
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		_, reads := f.planReads(keys)
		requireContents(t, files, f.executeReads(keys, reads))
	})
}

func TestBatchedReadEndsWithoutADeadlineIfDisksHang(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		files, keys := f.publishTiles(6)
		_, reads := f.planReads(keys)
		f.ctx = context.WithoutCancel(f.ctx)
		hangReads := func(node *simcluster.Node) (resume func()) {
			resumed := make(chan struct{})
			node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, _ string) error {
				if operation == filesystem.OperationRead {
					<-resumed
				}
				return nil
			})
			return sync.OnceFunc(func() { close(resumed) })
		}
		for _, node := range f.listStorageNodes() {
			resume := hangReads(node)
			contents := f.executeReads(keys, reads)
			resume()
			requireContents(t, files, contents)
		}

		for _, node := range f.listStorageNodes() {
			defer hangReads(node)()
		}
		startTime := time.Now()
		require.NotContains(t, f.executeReads(keys, reads), "run/4")
		require.Less(t, time.Since(startTime), time.Duration(len(reads))*client.DefaultTimeout+time.Second)
	})
}

func TestBatchedReadNeedsItsLease(t *testing.T) {
	const lease = 30 * time.Second
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = lease }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		files, keys := f.publishTiles(6)
		_, reads := f.planReads(keys)
		for _, key := range keys {
			_, err := f.store.Delete(f.ctx, bucket, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		time.Sleep(lease - time.Second)
		requireContents(t, files, f.executeReads(keys, reads))
		time.Sleep(time.Second)
		require.NotContains(t, f.executeReads(keys, reads), "run/4")
	})
}

func TestBatchedVerifyAndDownloadFindAReplacedFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		files, _ := f.publishTiles(12)
		_, err := f.store.Delete(f.ctx, bucket, "run/6", client.DeleteOptions{})
		require.NoError(t, err)
		f.putData("run/6", make([]byte, len(files["6"].Data)))
		for _, isQuick := range []bool{false, true} {
			_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{IsQuick: isQuick})
			require.ErrorIs(t, err, client.ErrVerificationFailed)
		}
		_, err = f.store.Download(f.ctx, bucket, "run", t.TempDir(), client.DownloadOptions{})
		require.ErrorIs(t, err, client.ErrVersionChanged)
	})
}

func TestFileThatABatchCannotReadIsNotTakenForVerified(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		f.publishTiles(12)
		f.killFragmentHolders("run/0")
		_, err := f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.ErrorIs(t, err, client.ErrUnreadable)
	})
}

// The run has several windows of lookups, and more pages than a removal keeps.
func TestRunOfManyPagesIsVerifiedAndRemoved(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 2 }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		const fileCount = 3500
		_, err := f.publishRun(writeUniformRun(t, fileCount, 1), "run")
		require.NoError(t, err)
		var progress client.Progress
		options := client.VerifyOptions{Progress: func(reported client.Progress) { progress = reported }}
		_, err = f.store.Verify(f.ctx, bucket, "run", options)
		require.NoError(t, err)
		require.Equal(t, fileCount, progress.DoneFileCount)

		deleted, err := f.store.DeletePrefix(f.ctx, bucket, "run", client.DeletePrefixOptions{})
		require.NoError(t, err)
		require.Equal(t, fileCount+1, deleted.ObjectCount)
		page, err := f.store.ListPage(f.ctx, bucket, client.ListOptions{})
		require.NoError(t, err)
		require.Empty(t, page.Entries)
	})
}

func TestBatchedReadsSucceedOnASlowLink(t *testing.T) {
	for name, fileSize := range map[string]int{"members": smallSize / 4, "inline": 4096} {
		t.Run(name, func(t *testing.T) {
			configure := func(options *simcluster.Options) {
				useOneShard(options)
				if name == "inline" {
					options.Settings.ObjectLayout = protocol.ObjectLayout1
				}
			}
			runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
				_, err := f.publishRun(writeUniformRun(t, 4<<20/fileSize, fileSize), "run")
				require.NoError(t, err)
				store := f.newSlowClient(rate.NewLimiter(60_000, slowLinkPacketBytes))
				_, err = store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
				require.NoError(t, err)
			})
		})
	}
}
