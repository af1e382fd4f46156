package client_test

import (
	"context"
	"net"
	"slices"
	"strconv"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const slowLinkPacketBytes = 4096

// slowConnection shares the bandwidth of uplink with other connections.
type slowConnection struct {
	net.Conn
	uplink *rate.Limiter
}

func (c slowConnection) Write(data []byte) (totalCount int, err error) {
	for packet := range slices.Chunk(data, slowLinkPacketBytes) {
		_ = c.uplink.WaitN(context.Background(), len(packet)) // A packet never exceeds the burst.
		writtenCount, err := c.Conn.Write(packet)
		totalCount += writtenCount
		if err != nil {
			return totalCount, err
		}
	}
	return totalCount, nil
}

func (c slowConnection) Read(data []byte) (int, error) {
	readCount, err := c.Conn.Read(data[:min(len(data), slowLinkPacketBytes)])
	_ = c.uplink.WaitN(context.Background(), readCount) // A packet never exceeds the burst.
	return readCount, err
}

func writeUniformRun(t *testing.T, fileCount, fileSize int) string {
	run := fstest.MapFS{}
	file := &fstest.MapFile{Data: testutil.GenerateBytes(fileSize)}
	for index := range fileCount {
		run[strconv.Itoa(index)] = file
	}
	return writeRun(t, run)
}

func (f *fixture) newSlowClient(uplink *rate.Limiter) *client.Client {
	config := f.NewClientConfig("instrument")
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		return slowConnection{conn, uplink}, err
	}
	store, err := client.New(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	return store
}

func (f *fixture) publishOverSlowLink(t *testing.T, fileCount, fileSize int, bytesPerSecond rate.Limit) {
	store := f.newSlowClient(rate.NewLimiter(bytesPerSecond, slowLinkPacketBytes))
	_, err := store.Publish(f.ctx, writeUniformRun(t, fileCount, fileSize), bucket, "run", client.PublishOptions{})
	require.NoError(t, err)
}

func TestPublishOfManyFilesSucceedsOnASlowLink(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) { f.publishOverSlowLink(t, 500, smallSize, 1<<20) })
}

func TestPublishOfLargeFilesSucceedsOnASlowLink(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) { f.publishOverSlowLink(t, 4, 48<<20, 5_500_000) })
}

func TestRunWithHighConcurrencySucceedsOnASlowLink(t *testing.T) {
	runSlowInCluster(t, func(t *testing.T, f *fixture) {
		const concurrency = 256
		store := f.newSlowClient(rate.NewLimiter(5_500_000, slowLinkPacketBytes))
		directory := writeUniformRun(t, concurrency+32, 1<<20)
		_, err := store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{Concurrency: concurrency})
		require.NoError(t, err)
		_, err = store.Download(f.ctx, bucket, "run", t.TempDir(), client.DownloadOptions{Concurrency: concurrency})
		require.NoError(t, err)
	})
}
