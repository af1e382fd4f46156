package metadata_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The copy has a run, of which one file was deleted and reclaimed later.
func TestPublishRewritesFileThatARecoveryLeftUnreadable(t *testing.T) {
	// The file must not share its stripe with the other one.
	requireRewriteAfterRecovery(t, client.PublishOptions{Concurrency: 1}, "42/reclaimed.bam")
}

func TestPublishRewritesPackThatARecoveryLeftUnreadable(t *testing.T) {
	requireRewriteAfterRecovery(t, client.PublishOptions{}, "42/intact.bam", "42/reclaimed.bam")
}

func requireRewriteAfterRecovery(t *testing.T, options client.PublishOptions, deletedKeys ...string) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		for _, name := range []string{"intact.bam", "reclaimed.bam"} {
			content := testutil.GenerateBytes(stripedSize)
			f.contents["42/"+name] = content
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
		publishRun := func() (transferredCount int) {
			run, err := f.store.Publish(t.Context(), directory, bucketName, "42", options)
			require.NoError(t, err)
			return run.TransferredCount
		}
		publishRun()
		source := f.copyMetadata()
		for _, key := range deletedKeys {
			_, err := f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		time.Sleep(30 * time.Second)
		f.restoreMetadata(source)
		f.WaitUntilReady()
		_, err := f.readObject(t.Context(), "42/reclaimed.bam")
		require.ErrorIs(t, err, client.ErrUnreadable)

		require.Equal(t, len(deletedKeys), publishRun())
		f.requireContents()
		require.Zero(t, publishRun())
	})
}

func TestPublishRewritesFilesThatARecoveryRestoresDuringTheCall(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		directory := t.TempDir()
		for _, name := range []string{"intact.bam", "reclaimed.bam"} {
			content := testutil.GenerateBytes(stripedSize)
			f.contents["42/"+name] = content
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
		}
		options := client.PublishOptions{Concurrency: 1}
		_, err := f.store.Publish(t.Context(), directory, bucketName, "42", options)
		require.NoError(t, err)
		source := f.copyMetadata()
		_, err = f.store.Delete(t.Context(), bucketName, "42/reclaimed.bam", client.DeleteOptions{})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)

		// The publisher reaches a storage server only after it has checked the intact file against its map.
		isUploading := make(chan struct{})
		reportUpload := sync.OnceFunc(func() { close(isUploading) })
		clientConfig := f.NewClientConfig("publisher")
		clientConfig.Timeout = 5 * time.Minute
		dial := clientConfig.Dial
		clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			if strings.HasPrefix(address, "storage") {
				reportUpload()
			}
			return dial(ctx, address)
		}
		store, err := client.New(clientConfig)
		require.NoError(t, err)
		defer store.Close()
		var publisher errgroup.Group
		publisher.Go(func() error {
			_, err := store.Publish(t.Context(), directory, bucketName, "42", options)
			return err
		})
		<-isUploading
		f.restoreMetadata(source)
		require.NoError(t, publisher.Wait())
		f.requireContents()
	})
}

func TestPublishWaitsOnceForAllFilesThatARecoveryLeftUnreadable(t *testing.T) {
	runSimulation(t, configureShortTimers, func(t *testing.T, f *fixture) {
		const fileCount = 100
		directory := t.TempDir()
		for index := range fileCount {
			name := "tile-" + strconv.Itoa(index)
			f.contents["42/"+name] = testutil.GenerateBytes(stripedSize)
			require.NoError(t, os.WriteFile(filepath.Join(directory, name), f.contents["42/"+name], 0o600))
		}
		_, err := f.store.Publish(t.Context(), directory, bucketName, "42", client.PublishOptions{})
		require.NoError(t, err)
		_, err = f.store.Delete(t.Context(), bucketName, "42/manifest.json", client.DeleteOptions{})
		require.NoError(t, err)
		source := f.copyMetadata()
		_, err = f.store.DeletePrefix(t.Context(), bucketName, "42", client.DeletePrefixOptions{})
		require.NoError(t, err)
		time.Sleep(30 * time.Second)
		f.restoreMetadata(source)
		f.WaitUntilReady()

		startTime := time.Now()
		run, err := f.store.Publish(t.Context(), directory, bucketName, "42", client.PublishOptions{})
		require.NoError(t, err)
		require.Equal(t, fileCount, run.TransferredCount)
		require.Less(t, time.Since(startTime), 2*client.DefaultTimeout)
		f.requireContents()
	})
}
