package client_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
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
