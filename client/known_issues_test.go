//go:build known

package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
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
