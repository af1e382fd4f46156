package client_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const shortReadLease = time.Second

func setShortReadLease(options *simcluster.Options) {
	options.Settings.ReadLease.Duration = shortReadLease
}

func TestGetRestartsOnlyIfExpiredVersionWasNotObserved(t *testing.T) {
	runInConfiguredCluster(t, setShortReadLease, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(8 << 20)
		oldInfo := f.putData("key", data[:smallSize])
		f.putData("deleted", data[:smallSize])
		f.putData("large", data)
		newData := data[1 : smallSize/2]
		store := f.newClient("reader")
		var gets sync.WaitGroup
		defer gets.Wait()

		pipeReader, pipeWriter := io.Pipe()
		gets.Go(func() {
			_, err := store.GetTo(f.ctx, bucket, "large", pipeWriter, client.GetOptions{})
			pipeWriter.CloseWithError(err)
		})
		_, err := pipeReader.Read(make([]byte, 1))
		require.NoError(t, err)

		for _, node := range f.listStorageNodes() {
			f.Network.Block("reader", node.Config.Name)
		}
		startGet := func(key string, options client.GetOptions, expected []byte, expectedErr error) {
			gets.Go(func() {
				var output bytes.Buffer
				var announcedLength int64
				options.OnStart = func(length int64) { announcedLength += length }
				_, err := store.GetTo(f.ctx, bucket, key, &output, options)
				assert.ErrorIs(t, err, expectedErr)
				assert.True(t, bytes.Equal(expected, output.Bytes()), "content differs with options %+v", options)
				assert.EqualValues(t, len(expected), announcedLength)
			})
		}
		startGet("key", client.GetOptions{}, newData, nil)
		startGet("key", client.GetOptions{Range: &client.Range{Suffix: 10}}, newData[len(newData)-10:], nil)
		startGet("key", client.GetOptions{Range: &client.Range{Offset: smallSize - 1}}, nil, client.ErrInvalidRange)
		startGet("key", client.GetOptions{IfVersion: oldInfo.Version}, nil, client.ErrReadLeaseExpired)
		startGet("deleted", client.GetOptions{}, nil, client.ErrNotFound)
		path := filepath.Join(t.TempDir(), "output")
		var fileInfo client.ObjectInfo
		var fileErr error
		gets.Go(func() { fileInfo, fileErr = store.GetFile(f.ctx, bucket, "key", path, client.GetOptions{}) })
		reader, err := store.Get(f.ctx, bucket, "key", client.GetOptions{})
		require.NoError(t, err)

		time.Sleep(100 * time.Millisecond)
		f.Network.Isolate("reader")
		newInfo := f.putData("key", newData)
		f.putData("large", newData)
		_, err = f.store.Delete(f.ctx, bucket, "deleted", client.DeleteOptions{})
		require.NoError(t, err)
		time.Sleep(15 * shortReadLease)
		f.Network.Heal()

		_, err = io.ReadAll(pipeReader)
		require.ErrorIs(t, err, client.ErrReadLeaseExpired, "a get that has delivered a byte")
		_, err = io.ReadAll(reader)
		require.ErrorIs(t, err, client.ErrReadLeaseExpired, "a Reader that was opened before the overwrite")
		gets.Wait()
		require.NoError(t, fileErr)
		require.Equal(t, newInfo.Version, fileInfo.Version)
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		requireBytes(t, newData, actual)
	})
}

func TestGetRepeatsLookupWhoseLeaseExpiredInTransit(t *testing.T) {
	runInConfiguredCluster(t, setShortReadLease, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(smallSize)
		f.putData("key", data)
		store := f.newClient("reader")
		_, err := store.Stat(f.ctx, bucket, "key")
		require.NoError(t, err)
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.Block(node.Config.Name, "reader")
		}
		var reader *client.Reader
		var get sync.WaitGroup
		get.Go(func() { reader, err = store.Get(f.ctx, bucket, "key", client.GetOptions{}) })
		time.Sleep(10 * time.Millisecond)
		f.Network.Isolate("reader")
		f.putData("key", data[1:])
		time.Sleep(shortReadLease)
		f.Network.Heal()
		get.Wait()
		require.NoError(t, err)
		requireRemainder(t, reader, data[1:])
	})
}
