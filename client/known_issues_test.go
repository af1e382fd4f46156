//go:build known

package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueRacingPublishersBothFail(t *testing.T) {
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
			time.Sleep(10 * time.Second)
		})
		options := client.PublishOptions{Concurrency: 1, Progress: func(progress client.Progress) {
			if progress.DoneFileCount == 1 {
				startSecond()
			}
		}}
		_, firstErr := f.store.Publish(f.ctx, first, bucket, "run", options)
		publishers.Wait()
		for _, err := range []error{firstErr, secondErr} {
			if err != nil {
				require.ErrorIs(t, err, client.ErrPreconditionFailed)
			}
		}
		testutil.RequireKnownIssue(t, (firstErr != nil) && (secondErr != nil), "both publishers failed")
	})
}

func TestKnownIssueRefusedPublisherFailsRunningPublisher(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		conflicting := writeRun(t, newRunFiles("reads", "other"))
		files := newRunFiles("reads", "first")
		_, err := f.publishWithInterception(t, files, protocol.Method_PROPOSE, "format_version", func() {
			_, err := f.publishRun(conflicting, "run")
			assert.ErrorIs(t, err, client.ErrPreconditionFailed)
		})
		if err != nil {
			require.ErrorIs(t, err, client.ErrUnavailable)
			require.ErrorContains(t, err, "conflicting publish")
			f.publishFiles(bucket, "run", files)
		}
		testutil.RequireKnownIssue(t, err != nil, "the running publisher failed")
	})
}
