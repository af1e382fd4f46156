//go:build known

package client_test

import (
	"context"
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The mount has the default cache lifetime of 30 s, and the timestamp of a directory does not name the changed entry.
func TestKnownIssuePublishFailsBesideAnExcludedFileOnAShare(t *testing.T) {
	directory := writeRun(t, newRunFiles("reads", "ACGT"))
	mountPoint := mountWithoutIdentities(t, directory)
	runInCluster(t, func(t *testing.T, f *fixture) {
		ctx, cancel := context.WithCancel(f.ctx)
		var writer sync.WaitGroup
		defer writer.Wait()
		defer cancel()
		writer.Go(func() {
			for async.Sleep(ctx, 10*time.Second) == nil {
				assert.NoError(t, instrument.WaitForClockTick(directory))
				assert.NoError(t, os.WriteFile(directory+"/status.tmp", nil, 0o600))
				assert.NoError(t, os.Remove(directory+"/status.tmp"))
			}
		})
		_, err := f.store.Publish(f.ctx, mountPoint, bucket, "run", client.PublishOptions{Exclude: []string{"*.tmp"}})
		testutil.RequireKnownIssue(t, errors.Is(err, client.ErrFileChanged), "an unchanged run is refused")
	})
}
