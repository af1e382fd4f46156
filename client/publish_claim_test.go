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
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const writeOnceBucket = "archive"

// writeNumberedRun returns a directory whose files from firstIndex to 39 hold content.
func writeNumberedRun(t *testing.T, firstIndex int, content string) string {
	run := fstest.MapFS{}
	for index := firstIndex; index < 40; index++ {
		run[fmt.Sprintf("file-%02d", index)] = &fstest.MapFile{Data: []byte(content)}
	}
	return writeRun(t, run)
}

func TestOneOfRacingPublishersWinsWriteOncePrefix(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		// The first publisher pauses after one file, while the second has only the later ones.
		first, second := writeNumberedRun(t, 0, "first"), writeNumberedRun(t, 20, "other")
		var secondErr error
		var publishers sync.WaitGroup
		startSecond := sync.OnceFunc(func() {
			publishers.Go(func() {
				_, secondErr = f.store.Publish(f.ctx, second, writeOnceBucket, "run", client.PublishOptions{})
			})
			time.Sleep(10 * time.Second)
		})
		options := client.PublishOptions{Concurrency: 1, Progress: func(progress client.Progress) {
			if progress.DoneFileCount == 1 {
				startSecond()
			}
		}}
		_, err := f.store.Publish(f.ctx, first, writeOnceBucket, "run", options)
		publishers.Wait()
		require.NoError(t, err)
		require.ErrorIs(t, secondErr, client.ErrPreconditionFailed)
	})
}

func TestConflictingPublisherLeavesWriteOncePrefixResumable(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		first, second := writeNumberedRun(t, 0, "first"), writeNumberedRun(t, 0, "other")
		_, err := f.store.Put(f.ctx, writeOnceBucket, "run/file-20", newStream([]byte("first")), client.PutOptions{})
		require.NoError(t, err)
		_, err = f.store.Publish(f.ctx, second, writeOnceBucket, "run", client.PublishOptions{Concurrency: 1})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)

		// Neither the failed publisher nor an interrupted call for the same directory causes a wait.
		startTime := time.Now()
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		options := client.PublishOptions{Progress: func(client.Progress) { cancel() }}
		_, err = f.store.Publish(ctx, first, writeOnceBucket, "run", options)
		require.ErrorIs(t, err, context.Canceled)
		_, err = f.store.Publish(f.ctx, first, writeOnceBucket, "run", client.PublishOptions{})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 30*time.Second)
	})
}

func TestClaimOfInterruptedPublisherTimesOut(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		options := client.PublishOptions{Progress: func(client.Progress) { cancel() }}
		_, err := f.store.Publish(ctx, writeNumberedRun(t, 0, "first"), writeOnceBucket, "run", options)
		require.ErrorIs(t, err, context.Canceled)
		copied := writeNumberedRun(t, 0, "first")
		_, err = f.store.Publish(f.ctx, copied, writeOnceBucket, "run", client.PublishOptions{})
		require.NoError(t, err)
	})
}

func TestPublisherUploadsNothingAfterConflictWithDeletedKey(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		_, err := f.store.Put(f.ctx, writeOnceBucket, "run/file-20", newStream([]byte("first")), client.PutOptions{})
		require.NoError(t, err)
		f.deletePrefix(writeOnceBucket, "run")
		options := client.PublishOptions{Concurrency: 1}
		_, err = f.store.Publish(f.ctx, writeNumberedRun(t, 0, "other"), writeOnceBucket, "run", options)
		require.ErrorIs(t, err, client.ErrPreconditionFailed)

		startTime := time.Now()
		var latest client.Progress
		options.Progress = func(progress client.Progress) {
			assert.GreaterOrEqual(t, progress.DoneBytes, latest.DoneBytes)
			latest = progress
		}
		_, err = f.store.Publish(f.ctx, writeNumberedRun(t, 0, "first"), writeOnceBucket, "run", options)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 10*time.Second, "the failed publisher must release its claim")
		expected := client.Progress{DoneBytes: 200, TotalBytes: 200, DoneFileCount: 40, TotalFileCount: 40}
		require.Equal(t, expected, latest)
		require.NoError(t, f.verifyStoredRun(writeOnceBucket, "run"))
	})
}

func TestOneOfRacingPublishersWinsNestedWriteOncePrefixes(t *testing.T) {
	// The key of each map is the prefix. The first publisher pauses after the file a.
	firstFiles := map[string]fstest.MapFS{
		"run": newRunFiles("lane/a", "first", "lane/b", "first"), "run/lane": newRunFiles("a", "first", "b", "first"),
	}
	secondFiles := map[string]fstest.MapFS{"run": newRunFiles("lane/b", "other"), "run/lane": newRunFiles("b", "other")}
	for firstPrefix, secondPrefix := range map[string]string{"run": "run/lane", "run/lane": "run"} {
		t.Run(firstPrefix, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				bucketOptions := client.BucketOptions{IsWriteOnce: true}
				require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, bucketOptions))
				first := writeRun(t, firstFiles[firstPrefix])
				second := writeRun(t, secondFiles[secondPrefix])
				var secondErr error
				var publishers sync.WaitGroup
				startSecond := sync.OnceFunc(func() {
					publishers.Go(func() {
						var options client.PublishOptions
						_, secondErr = f.store.Publish(f.ctx, second, writeOnceBucket, secondPrefix, options)
					})
					time.Sleep(10 * time.Second)
					// A sibling of the nested prefix waits for neither.
					f.publishFiles(writeOnceBucket, "run/other", newRunFiles("a", "sibling"))
				})
				options := client.PublishOptions{Concurrency: 1, Progress: func(progress client.Progress) {
					if progress.DoneFileCount == 1 {
						startSecond()
					}
				}}
				_, err := f.store.Publish(f.ctx, first, writeOnceBucket, firstPrefix, options)
				publishers.Wait()
				require.NoError(t, err)
				require.ErrorIs(t, secondErr, client.ErrPreconditionFailed)
			})
		})
	}
}

func TestSecondPublisherOfNestedDirectoryKeepsClaimOfFirst(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		nested := writeRun(t, newRunFiles("a", "first", "b", "first"))
		enclosing := writeRun(t, newRunFiles("lane/b", "other"))
		var enclosingErr, secondErr error
		var publishers sync.WaitGroup
		startOthers := sync.OnceFunc(func() {
			publishers.Go(func() {
				_, enclosingErr = f.store.Publish(f.ctx, enclosing, writeOnceBucket, "run", client.PublishOptions{})
			})
			time.Sleep(3 * time.Second)
			publishers.Go(func() {
				_, secondErr = f.store.Publish(f.ctx, nested, writeOnceBucket, "run/lane", client.PublishOptions{})
			})
			time.Sleep(5 * time.Second)
		})
		options := client.PublishOptions{Concurrency: 1, Progress: func(progress client.Progress) {
			if progress.DoneFileCount == 1 {
				startOthers()
			}
		}}
		_, err := f.store.Publish(f.ctx, nested, writeOnceBucket, "run/lane", options)
		publishers.Wait()
		require.NoError(t, err)
		require.NoError(t, secondErr)
		require.ErrorIs(t, enclosingErr, client.ErrPreconditionFailed)
	})
}

func TestWaitingNestedPublisherDoesNotProlongAbandonedClaim(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		nested := writeRun(t, newRunFiles("a", "same"))
		enclosing := writeRun(t, newRunFiles("lane/a", "same"))
		interruptedContext, interrupt := context.WithCancel(f.ctx)
		defer interrupt()
		options := client.PublishOptions{Progress: func(client.Progress) { interrupt() }}
		_, err := f.store.Publish(interruptedContext, nested, writeOnceBucket, "run/lane", options)
		require.ErrorIs(t, err, context.Canceled)

		ctx, cancel := context.WithTimeout(f.ctx, 6*time.Minute)
		defer cancel()
		var publisher sync.WaitGroup
		publisher.Go(func() {
			_, err := f.store.Publish(ctx, enclosing, writeOnceBucket, "run", client.PublishOptions{})
			assert.NoError(t, err)
		})
		time.Sleep(3 * time.Second)
		_, err = f.store.Publish(ctx, nested, writeOnceBucket, "run/lane", client.PublishOptions{})
		publisher.Wait()
		require.NoError(t, err)
	})
}

func TestSimultaneousNestedPublishersDoNotWaitForStageTimeout(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		directories := map[string]string{
			"": writeRun(t, newRunFiles("lane/a", "same")), "/lane": writeRun(t, newRunFiles("a", "same")),
		}
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		var publishers sync.WaitGroup
		for index := range 20 {
			for suffix, directory := range directories {
				publishers.Go(func() {
					prefix := fmt.Sprint(index, suffix)
					_, err := f.store.Publish(ctx, directory, writeOnceBucket, prefix, client.PublishOptions{})
					assert.NoError(t, err)
				})
			}
		}
		publishers.Wait()
	})
}

// Some second publisher finds no manifest, and opens its intent after the first has committed.
func TestPublisherThatConfirmsAnotherManifestLeavesNoClaim(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.SetDelay("client", node.Config.Name, 10*time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		publishRun := func(directory, prefix string) {
			_, err := f.store.Publish(ctx, directory, writeOnceBucket, prefix, client.PublishOptions{})
			assert.NoError(t, err)
		}
		nested, enclosing := writeRun(t, newRunFiles("a", "same")), writeRun(t, newRunFiles("lane/a", "same"))
		var publishers sync.WaitGroup
		for index := range 30 {
			publishers.Go(func() { publishRun(nested, fmt.Sprint(index, "/lane")) })
			publishers.Go(func() {
				time.Sleep(time.Duration(index) * 5 * time.Millisecond)
				publishRun(nested, fmt.Sprint(index, "/lane"))
			})
		}
		publishers.Wait()
		for index := range 30 {
			publishRun(enclosing, fmt.Sprint(index))
		}
	})
}

func TestOneOfRacingPublishersWins(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		// A publisher starts with its largest file, so the first stores a, and the second b.
		first := writeRun(t, newRunFiles("a", "larger", "b", "first"))
		second := writeRun(t, newRunFiles("a", "other", "b", "larger"))
		var secondErr error
		var publishers sync.WaitGroup
		startSecond := sync.OnceFunc(func() {
			publishers.Go(func() {
				_, secondErr = f.store.Publish(f.ctx, second, bucket, "run", client.PublishOptions{Concurrency: 1})
			})
			time.Sleep(time.Minute)
		})
		options := client.PublishOptions{Concurrency: 1, Progress: func(progress client.Progress) {
			if progress.DoneFileCount == 1 {
				startSecond()
			}
		}}
		_, firstErr := f.store.Publish(f.ctx, first, bucket, "run", options)
		publishers.Wait()
		require.NoError(t, firstErr)
		require.ErrorIs(t, secondErr, client.ErrPreconditionFailed)
	})
}

func TestLoopOfConflictingPublishersDoesNotInterruptRunningOne(t *testing.T) {
	for prefix, path := range map[string]string{"run": "lane/reads", "run/lane": "reads"} {
		t.Run(prefix, func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				conflicting := writeRun(t, newRunFiles(path, "other"))
				commitCount := 0
				publishConflicting := func() {
					commitCount++
					_, err := f.store.Publish(
						f.newContext(200*time.Millisecond), conflicting, bucket, prefix, client.PublishOptions{},
					)
					assert.ErrorIs(t, err, context.DeadlineExceeded)
				}
				files := newRunFiles("lane/reads", "first")
				_, err := f.publishWithInterception(
					t, files, protocol.Method_PROPOSE, "format_version", publishConflicting,
				)
				require.NoError(t, err)
				require.Equal(t, 1, commitCount)
			})
		})
	}
}

func (f *fixture) newContext(timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(f.ctx, timeout)
	f.t.Cleanup(cancel)
	return ctx
}

// abandonClaim interrupts a publish, which leaves a claim, and no object.
func (f *fixture) abandonClaim(directory, bucketName, prefix string) {
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	options := client.PublishOptions{Progress: func(client.Progress) { cancel() }}
	_, err := f.store.Publish(ctx, directory, bucketName, prefix, options)
	require.ErrorIs(f.t, err, context.Canceled)
}

func TestInterruptedPublisherDelaysOtherFilesOnlyBriefly(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for interruptedPrefix, prefix := range map[string]string{"a": "a", "b": "b/lane", "c/lane": "c"} {
			f.abandonClaim(writeRun(t, newRunFiles("lane/reads", "first")), bucket, interruptedPrefix)
			other := writeRun(t, newRunFiles("lane/reads", "other"))
			_, err := f.store.Publish(f.newContext(20*time.Second), other, bucket, prefix, client.PublishOptions{})
			require.NoError(t, err, prefix)
		}
	})
}

// The directory has one host, path and inode for both publishers, as on cloned machines.
func TestClaimBelongsToTheFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, writeOnceBucket, client.BucketOptions{IsWriteOnce: true}))
		publishRun := func(directory, prefix string) error {
			ctx := f.newContext(time.Minute)
			_, err := f.store.Publish(ctx, directory, writeOnceBucket, prefix, client.PublishOptions{})
			return err
		}
		directory := writeRun(t, newRunFiles("reads", "first"))
		f.abandonClaim(directory, writeOnceBucket, "moved")
		f.abandonClaim(directory, writeOnceBucket, "cloned")
		movedDirectory := filepath.Join(t.TempDir(), "mount")
		require.NoError(t, os.Rename(directory, movedDirectory))
		require.NoError(t, publishRun(movedDirectory, "moved"))

		require.NoError(t, os.Rename(movedDirectory, directory))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "reads"), []byte("other"), 0o600))
		require.ErrorIs(t, publishRun(directory, "cloned"), context.DeadlineExceeded)
	})
}
