package metadata_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestExpiredPartOfRunUploadGivesAttemptExpired(t *testing.T) {
	const (
		stageTimeout = 5 * time.Second
		linkDelay    = 5 * time.Millisecond
	)
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
		options.Settings.StageTimeout.Duration = stageTimeout
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		store := f.NewObjectClient("publisher")
		upload, err := store.OpenRunUpload(t.Context(), bucketName, "run/")
		require.NoError(t, err)
		f.Network.SetDefaultDelay(linkDelay)
		content := make([]byte, 10_000)
		expiryCount := 0
		// Each step starts the partition one linkDelay later, until the call ends before it.
		for step, duration := 0, stageTimeout; duration >= stageTimeout; step++ {
			partitionTimer := time.AfterFunc(time.Duration(2*step+1)*linkDelay/2, func() {
				f.Network.Isolate("publisher")
				time.AfterFunc(3*stageTimeout, f.Network.Heal)
			})
			startTime := time.Now()
			_, err = upload.StageParts(t.Context(), objectio.PartsRequest{
				Key: fmt.Sprint("run/", step), Source: bytes.NewReader(content), Size: int64(len(content)),
				Observer: &bytes.Buffer{},
			})
			duration = time.Since(startTime)
			partitionTimer.Stop()
			require.NotErrorIs(t, err, client.ErrInvalidPart, "step %d", step)
			if errors.Is(err, client.ErrAttemptExpired) {
				expiryCount++
			}
			time.Sleep(3 * stageTimeout)
		}
		require.Positive(t, expiryCount)
	})
}
