package client_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// largeFileBytes makes three parts, of which the last is short.
const largeFileBytes = 4*stripeSize + smallSize

// byteCounter counts the traffic of a client.
type byteCounter struct {
	dial                     func(ctx context.Context, address string) (net.Conn, error)
	sentBytes, receivedBytes atomic.Int64
}

type countedConnection struct {
	net.Conn
	counter *byteCounter
}

func (c *byteCounter) dialCounted(ctx context.Context, address string) (net.Conn, error) {
	conn, err := c.dial(ctx, address)
	return countedConnection{conn, c}, err
}

func (c countedConnection) Read(data []byte) (int, error) {
	readCount, err := c.Conn.Read(data)
	c.counter.receivedBytes.Add(int64(readCount))
	return readCount, err
}

func (c countedConnection) Write(data []byte) (int, error) {
	c.counter.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func (f *fixture) newCountedClient() (*client.Client, *byteCounter) {
	config := f.NewClientConfig("counted")
	counter := &byteCounter{dial: config.Dial}
	config.Dial = counter.dialCounted
	store, err := client.New(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	return store, counter
}

// cancelAfterBytes returns a context that ends once the returned function has seen byteCount bytes.
func (f *fixture) cancelAfterBytes(byteCount int64) (context.Context, func(client.Progress)) {
	ctx, cancel := context.WithCancel(f.ctx)
	return ctx, func(progress client.Progress) {
		if progress.DoneBytes >= byteCount {
			cancel()
		}
	}
}

// interruptPublish stops within the second part of the only file.
func (f *fixture) interruptPublish(directory string) {
	ctx, report := f.cancelAfterBytes(2*stripeSize + 4<<20)
	waitAndReport := func(progress client.Progress) {
		// The first part is finished concurrently.
		time.Sleep(10 * time.Millisecond)
		report(progress)
	}
	store := f.newClient("unpipelined", client.WithMemoryLimit(0))
	_, err := store.Publish(ctx, directory, bucket, "run", client.PublishOptions{Progress: waitAndReport})
	require.ErrorIs(f.t, err, context.Canceled)
	f.requireAbsent("run/reads")
}

func generateLargeRun() fstest.MapFS {
	return fstest.MapFS{"reads": {Data: testutil.GenerateBytes(largeFileBytes)}}
}

func TestPublishDoesNotResumeUploadOfOtherAccessKey(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateLargeRun()
		directory := writeRun(t, run)
		f.interruptPublish(directory)
		creator := f.newClientWithGrants("creator", admin.Grant{Bucket: bucket, CanCreate: true})
		_, err := creator.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
		require.NoError(t, err)
		f.requireDownload("run", run)
	})
}

func TestPublishResumesWithinAFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateLargeRun()
		data := run["reads"].Data
		directory := writeRun(t, run)
		f.interruptPublish(directory)
		store, counter := f.newCountedClient()
		options := client.PublishOptions{Digests: client.DigestSelection{SHA256: true}}
		published, err := store.Publish(f.ctx, directory, bucket, "run", options)
		require.NoError(t, err)
		const codedRemainderBytes = (largeFileBytes - 2*stripeSize) * 3 / 2
		require.InEpsilon(t, codedRemainderBytes, counter.sentBytes.Load(), 0.1)
		require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(data)), published.Manifest.Files[0].SHA256)

		info, err := f.store.Stat(f.ctx, bucket, "run/reads")
		require.NoError(t, err)
		require.Zero(t, info.PartCount)
		require.Equal(t, client.Checksum(xxh3.Hash128(data).Bytes()), info.Checksum)
		f.requireDownload("run", run)
		// The immutable object accepts its own bytes in other parts only if its CRC is right.
		f.putMultipart("run/reads", data)
	})
}

func TestPublishDoesNotResumeOtherContent(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		run := generateLargeRun()
		f.interruptPublish(writeRun(t, run))
		run["reads"].Data[stripeSize]++
		_, err := f.publishRun(writeRun(t, run), "run")
		require.NoError(t, err)
		f.requireDownload("run", run)
	})
}

func TestPublishersThatShareAnUploadBothSucceed(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		run := generateLargeRun()
		directory := writeRun(t, run)
		firstPartContext, report := f.cancelAfterBytes(3 * stripeSize)
		var group errgroup.Group
		group.Go(func() error {
			<-firstPartContext.Done()
			_, err := f.publishRun(directory, "run")
			return err
		})
		options := client.PublishOptions{Progress: func(progress client.Progress) {
			time.Sleep(10 * time.Millisecond)
			report(progress)
		}}
		_, err := f.newClient("slow", client.WithMemoryLimit(0)).Publish(f.ctx, directory, bucket, "run", options)
		require.NoError(t, err)
		require.NoError(t, group.Wait())
		f.requireDownload("run", run)
	})
}

func TestDownloadResumesWithinAFile(t *testing.T) {
	const fileBytes = 8 << 20
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := fstest.MapFS{"lane/reads": {Data: testutil.GenerateBytes(fileBytes)}}
		_, err := f.publishRun(writeRun(t, run), "run")
		require.NoError(t, err)
		outside := t.TempDir()
		for name, test := range map[string]struct {
			alter            func(path string) error
			maxReceivedBytes int64
		}{
			"intact":    {func(string) error { return nil }, fileBytes / 2},
			"complete":  {func(path string) error { return os.WriteFile(path, run["lane/reads"].Data, 0) }, 0},
			"unlisted":  {func(path string) error { return os.WriteFile(path+"2", nil, 0o600) }, fileBytes / 2},
			"corrupted": {func(path string) error { return os.WriteFile(path, make([]byte, 16), 0) }, 2 * fileBytes},
			"extended":  {func(path string) error { return os.Truncate(path, fileBytes+1) }, fileBytes},
			"link": {func(path string) error {
				return errors.Join(os.RemoveAll(filepath.Dir(path)), os.Symlink(outside, filepath.Dir(path)))
			}, fileBytes},
		} {
			for _, destinationName := range []string{".", "absent"} {
				parent := t.TempDir()
				destination := filepath.Join(parent, destinationName)
				ctx, report := f.cancelAfterBytes(fileBytes / 2)
				_, err = f.store.Download(ctx, bucket, "run", destination, client.DownloadOptions{Progress: report})
				require.ErrorIs(t, err, context.Canceled)
				partialPaths, err := filepath.Glob(parent + "/.*/lane/reads")
				require.NoError(t, err)
				require.Len(t, partialPaths, 1)
				require.NoError(t, test.alter(partialPaths[0]))

				store, counter := f.newCountedClient()
				var progress client.Progress
				options := client.DownloadOptions{Progress: func(latest client.Progress) { progress = latest }}
				_, err = store.Download(f.ctx, bucket, "run", destination, options)
				require.NoError(t, err, name)
				require.Less(t, counter.receivedBytes.Load(), test.maxReceivedBytes+fileBytes/16, name)
				require.EqualValues(t, fileBytes, progress.DoneBytes, name)
				requireRun(t, fstest.MapFS{filepath.Join(destinationName, "lane/reads"): run["lane/reads"]}, parent)
				require.NoDirExists(t, filepath.Dir(filepath.Dir(partialPaths[0])))
				requireRun(t, nil, outside)
			}
		}
	})
}
