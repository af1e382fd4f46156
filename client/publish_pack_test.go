package client_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func useOneShard(options *simcluster.Options) { options.Settings.ShardCount = 1 }

// generateTiles returns files named by their index, which are empty, inline, or spans of one or two chunks.
func generateTiles(count int) fstest.MapFS {
	sizes := []int{5000, 0, 256, 257, protocol.ChunkBytes, protocol.ChunkBytes + 1}
	run := fstest.MapFS{}
	for index := range count {
		run[fmt.Sprint(index)] = &fstest.MapFile{Data: testutil.GenerateBytes(sizes[index%len(sizes)])}
	}
	return run
}

// countEntries returns the number of log entries that have committed the files of a run in one shard.
func countEntries(run client.RunInfo) int {
	versions := map[uint64]bool{}
	for _, file := range run.Manifest.Files {
		versions[file.Version] = true
	}
	return len(versions)
}

func TestSmallFilesShareAnEntryAndStayOrdinaryObjects(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		files := generateTiles(12)
		options := client.PublishOptions{Digests: client.DigestSelection{MD5: true, SHA256: true}}
		run, err := f.store.Publish(f.ctx, writeRun(t, files), bucket, "run", options)
		require.NoError(t, err)
		require.Equal(t, 1, countEntries(run))
		require.Equal(t, len(files), run.TransferredCount)
		f.requireDownload("run", files)
		f.requireDigestMetadata(files)

		info, err := f.store.Stat(f.ctx, bucket, "run/5")
		require.NoError(t, err)
		require.True(t, info.IsImmutable)
		require.Equal(t, f.putData("single", files["5"].Data).ETag, info.ETag)
		outcome, err := f.store.Resolve(f.ctx, bucket, "run/5", info.WriteID)
		require.NoError(t, err)
		require.Equal(t, info.Version, outcome.Version)
	})
}

func TestPublishInLayout1UsesNoPack(t *testing.T) {
	for name, usesMinRevision := range map[string]bool{"revision 3": true, "revision 4": false} {
		t.Run(name, func(t *testing.T) {
			configure := func(options *simcluster.Options) {
				useOneShard(options)
				options.Settings.ObjectLayout = protocol.ObjectLayout1
				if usesMinRevision {
					simcluster.UseMinRevision(options)
				}
			}
			runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
				files := generateTiles(12)
				directory := writeRun(t, files)
				for _, expectedCount := range []int{len(files), 0} {
					run, err := f.publishRun(directory, "run")
					require.NoError(t, err)
					require.Equal(t, expectedCount, run.TransferredCount)
					require.Equal(t, len(files), countEntries(run))
				}
				f.requireDownload("run", files)
			})
		})
	}
}

func TestPublishOfTinyFilesRespectsTheLimitsOfARequest(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		directory := writeUniformRun(t, protocol.MaxBatchMembers+100, 1)
		for range 2 {
			run, err := f.publishRun(directory, "r")
			require.NoError(t, err)
			require.Less(t, countEntries(run), 20)
		}
	})
}

func TestInterruptedPublishUploadsOnlyTheRemainingPacks(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		files := generateTiles(30)
		directory := writeRun(t, files)
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		options := client.PublishOptions{Concurrency: 10, Progress: func(progress client.Progress) {
			if progress.DoneFileCount == 1 {
				cancel()
			}
		}}
		_, err := f.store.Publish(ctx, directory, bucket, "run", options)
		require.ErrorIs(t, err, context.Canceled)

		var final client.Progress
		options = client.PublishOptions{Progress: func(progress client.Progress) { final = progress }}
		run, err := f.store.Publish(f.ctx, directory, bucket, "run", options)
		require.NoError(t, err)
		require.Equal(t, 20, run.TransferredCount)
		require.Equal(t, 2, countEntries(run))
		require.Equal(t, len(files), final.DoneFileCount)
		require.Equal(t, run.TotalBytes, final.DoneBytes)
		f.requireDownload("run", files)
	})
}

// publishWithPackPause calls pause after the lookups of the first pack, while its fragments are sent.
func (f *fixture) publishWithPackPause(directory string, pause func()) (client.RunInfo, error) {
	for _, node := range f.listStorageNodes() {
		f.Network.Block("publisher", node.Config.Name)
	}
	var pauser sync.WaitGroup
	defer pauser.Wait()
	pauser.Go(func() {
		time.Sleep(time.Second)
		pause()
		f.Network.Heal()
	})
	return f.newClient("publisher").Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
}

func TestMemberThatLosesItsKeyIsCompared(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		files := generateTiles(12)
		directory := writeRun(t, files)
		var other client.ObjectInfo
		_, err := f.publishWithPackPause(directory, func() {
			f.putData("run/0", files["0"].Data)
			other = f.putData("run/4", []byte("other"))
		})
		var conflict *client.PublishConflictError
		require.ErrorAs(t, err, &conflict)
		require.Equal(t, []client.ConflictingObject{{Key: "run/4", Version: other.Version}}, conflict.Objects)
		f.requireContent("run/4", []byte("other"))

		require.NoError(t, f.deleteKey("run/4"))
		run, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		require.Equal(t, 1, run.TransferredCount)
		f.requireDownload("run", files)
		info, err := f.store.Stat(f.ctx, bucket, "run/0")
		require.NoError(t, err)
		require.True(t, info.IsImmutable)
	})
}

func TestFileThatChangesBeforeItsPackIsNotStored(t *testing.T) {
	changes := map[string]func(path string) error{
		"shorter": func(path string) error { return os.Truncate(path, 10) },
		"longer":  func(path string) error { return os.Truncate(path, 1<<19) },
		"removed": os.Remove,
	}
	for name, change := range changes {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
				directory := writeRun(t, generateTiles(12))
				changeOnce := sync.OnceFunc(func() { assert.NoError(t, change(filepath.Join(directory, "4"))) })
				options := client.PublishOptions{Progress: func(client.Progress) { changeOnce() }}
				_, err := f.store.Publish(f.ctx, directory, bucket, "run", options)
				require.ErrorIs(t, err, client.ErrFileChanged)
				f.requireAbsent("run/4")
			})
		})
	}
}

func TestPackIsStagedAgainAfterItsAttemptHasExpired(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useOneShard(options)
		options.Settings.StageTimeout = config.Duration{Duration: 5 * time.Second}
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		files := fstest.MapFS{"first": {Data: testutil.GenerateBytes(smallSize)}, "second": {Data: []byte("inline")}}
		delayCommit := sync.OnceFunc(func() {
			f.Network.Isolate("publisher")
			time.AfterFunc(20*time.Second, f.Network.Heal)
		})
		run, err := f.publishWithInterception(t, files, protocol.Method_PROPOSE, "inline", delayCommit)
		require.NoError(t, err)
		require.Equal(t, 1, countEntries(run))
		f.requireDownload("run", files)
	})
}

func TestPartOfARunUploadIsStagedAgainAfterItHasExpired(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.StageTimeout.Duration = 5 * time.Second }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		creator := f.newClientWithGrants("creator", admin.Grant{Bucket: bucket, CanCreate: true})
		files := fstest.MapFS{"reads": {Data: testutil.GenerateBytes(1 << 20)}}
		isolateOnce := sync.OnceFunc(func() {
			f.Network.Isolate("creator")
			time.AfterFunc(20*time.Second, f.Network.Heal)
		})
		// The bytes of a stripe are reported before its part is finished.
		options := client.PublishOptions{Progress: func(progress client.Progress) {
			if progress.DoneBytes > 0 {
				isolateOnce()
			}
		}}
		_, err := creator.Publish(f.ctx, writeRun(t, files), bucket, "run", options)
		require.NoError(t, err)
		f.requireDownload("run", files)
	})
}

func TestFileThatChangesBeforeItsPackIsStagedAgainIsNotStored(t *testing.T) {
	configure := func(options *simcluster.Options) {
		useOneShard(options)
		options.Settings.StageTimeout = config.Duration{Duration: 5 * time.Second}
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		files := fstest.MapFS{"first": {Data: testutil.GenerateBytes(smallSize)}, "second": {Data: []byte("inline")}}
		directory := writeRun(t, files)
		publisher := f.newInterceptedClient(protocol.Method_PROPOSE, "inline", sync.OnceFunc(func() {
			assert.NoError(t, os.WriteFile(filepath.Join(directory, "first"), make([]byte, smallSize), 0o644))
			f.Network.Isolate("intercepted")
			time.AfterFunc(20*time.Second, f.Network.Heal)
		}))
		_, err := publisher.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
		require.ErrorIs(t, err, client.ErrFileChanged)
		f.requireAbsent("run/first")
	})
}

// The lookup finds the write-once key unused. Before the commit, a multipart object with the same bytes comes and goes.
func TestMemberThatNeedsAComparisonIsPutByItself(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.DeleteBucket(f.ctx, bucket))
		require.NoError(t, f.store.CreateBucket(f.ctx, bucket, client.BucketOptions{IsWriteOnce: true}))
		files := generateTiles(12)
		run, err := f.publishWithPackPause(writeRun(t, files), func() {
			f.putImmutableInParts("run/4", files["4"].Data)
			assert.NoError(t, f.deleteKey("run/4"))
		})
		require.NoError(t, err)
		require.Equal(t, 2, countEntries(run))
		f.requireDownload("run", files)
	})
}
