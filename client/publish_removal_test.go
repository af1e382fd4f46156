package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"sync"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// interceptedConnection calls beforeRequest with each write that begins with a frame;
// see docs/internals/formats/wire.md.
type interceptedConnection struct {
	net.Conn
	beforeRequest func(method protocol.Method, data []byte)
}

func (c interceptedConnection) Write(data []byte) (int, error) {
	if len(data) >= 4 {
		c.beforeRequest(protocol.Method(binary.BigEndian.Uint16(data[2:])), data)
	}
	return c.Conn.Write(data)
}

// publishWithInterception calls intercept before each request of a method that contains text.
func (f *fixture) publishWithInterception(
	t *testing.T, files fstest.MapFS, method protocol.Method, text string, intercept func(),
) (client.RunInfo, error) {
	clientConfig := f.NewClientConfig("publisher")
	dial := clientConfig.Dial
	clientConfig.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		return interceptedConnection{connection, func(sentMethod protocol.Method, data []byte) {
			if (sentMethod == method) && bytes.Contains(data, []byte(text)) {
				intercept()
			}
		}}, err
	}
	publisher, err := client.New(clientConfig)
	require.NoError(t, err)
	defer publisher.Close()
	return publisher.Publish(f.ctx, writeRun(t, files), bucket, "run", client.PublishOptions{})
}

func TestRemovalOfAnUnlistedDirectoryDoesNotInterruptPublish(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		commitCount := 0
		_, err := f.publishWithInterception(t, newTwoFileRun(), protocol.Method_PROPOSE, "format_version", func() {
			commitCount++
			f.putData("run/Analysis/scratch/file", nil)
			f.deletePrefix(bucket, "run/Analysis/scratch")
		})
		require.NoError(t, err)
		require.Equal(t, 1, commitCount)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
	})
}

func TestRemovalOfAListedDirectoryMakesPublishUploadItAgain(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		remove := sync.OnceFunc(func() { f.deletePrefix(bucket, "run/Analysis") })
		run, err := f.publishWithInterception(t, newTwoFileRun(), protocol.Method_PROPOSE, "format_version", remove)
		require.NoError(t, err)
		require.Equal(t, 3, run.TransferredCount)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
	})
}

func TestPublishUploadsAFileThatIsDeletedAfterItsPutWasRefused(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("run/reads", []byte("reads"))
		remove := sync.OnceFunc(func() {
			_, err := f.store.Delete(f.ctx, bucket, "run/reads", client.DeleteOptions{})
			assert.NoError(t, err)
		})
		files := fstest.MapFS{"reads": {Data: []byte("reads")}}
		run, err := f.publishWithInterception(t, files, protocol.Method_LOOKUP, "run/reads", remove)
		require.NoError(t, err)
		require.Equal(t, 1, run.TransferredCount)
		require.NoError(t, f.verifyStoredRun(bucket, "run"))
	})
}

func TestDeletePrefixRefusesBelowAManifestOfALaterFormat(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("run/manifest.json", []byte(`{"format_version": 4, "entries": ["lane/reads"]}`))
		f.putData("run/lane/reads", nil)
		deleted, err := f.store.DeletePrefix(f.ctx, bucket, "run/lane", client.DeletePrefixOptions{})
		require.ErrorIs(t, err, client.ErrInvalidManifest)
		require.ErrorContains(t, err, `"run/manifest.json"`)
		require.ErrorContains(t, err, "format_version is 4")
		require.Zero(t, deleted)

		f.deletePrefix(bucket, "run")
		f.requireAbsent("run/lane/reads")
	})
}
