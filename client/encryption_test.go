package client_test

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// repeatMarker returns size bytes in which every fragment would contain marker.
func repeatMarker(marker string, size int) []byte {
	return bytes.Repeat([]byte(marker), size/len(marker)+1)[:size]
}

func (f *fixture) isOnStorageDisk(marker string) bool {
	for _, node := range f.listStorageNodes() {
		if node.ContainsBytes([]byte(marker)) {
			return true
		}
	}
	return false
}

func useObjectLayout1(options *simcluster.Options) {
	options.Settings.ObjectLayout = protocol.ObjectLayout1
}

func (f *fixture) raiseObjectLayout() { f.setObjectLayout(protocol.ObjectLayout2) }

func (f *fixture) setObjectLayout(layout uint32) {
	_, err := admin.UpdateSettings(f.ctx, f.NewRouter("operator"), func(settings *protocol.Settings) {
		settings.ObjectLayout = layout
	})
	require.NoError(f.t, err)
}

func (f *fixture) stagePartOf(key, uploadID string, number int, data []byte) client.PartInfo {
	staged, err := f.store.StagePart(f.ctx, bucket, key, uploadID, number, bytes.NewReader(data), client.PartOptions{})
	require.NoError(f.t, err)
	part, err := staged.Finish(f.ctx, client.CommitOptions{})
	require.NoError(f.t, err)
	return part
}

func TestNoWritePathLeavesPlaintextOnStorageDisks(t *testing.T) {
	const marker = "patient=Doe,Jane;"
	runInCluster(t, func(t *testing.T, f *fixture) {
		small, large := repeatMarker(marker, 5000), repeatMarker(marker, objectio.MinResumableBytes)
		f.putData("small", small)
		f.requireContent("small", small)
		for _, size := range []int{smallSize + 1, objectio.BaseTransferBytes, stripeSize + 1} {
			_, err := f.store.Put(f.ctx, bucket, "stream", newStream(large[:size]), client.PutOptions{})
			require.NoError(t, err)
			f.requireContent("stream", large[:size])
		}

		upload, err := f.store.CreateUpload(f.ctx, bucket, "parts", client.UploadOptions{})
		require.NoError(t, err)
		parts := []client.PartInfo{f.stagePartOf("parts", upload.UploadID, 1, small)}
		_, err = f.store.CompleteUpload(f.ctx, bucket, "parts", upload.UploadID, parts, client.CompleteOptions{})
		require.NoError(t, err)
		f.requireContent("parts", small)

		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "small"), small, 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "resumable"), large, 0o600))
		_, err = f.store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
		require.NoError(t, err)
		f.requireContent("run/resumable", large)

		require.False(t, f.isOnStorageDisk(marker))
	})
}

func TestEqualContentHasOtherKeysAndTheSameIdentity(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(3*smallSize + 1)
		putImmutable := func(content []byte, writeID client.WriteID) (client.ObjectInfo, error) {
			options := client.PutOptions{IsImmutable: true, Identity: client.Identity{WriteID: writeID}}
			return f.store.Put(f.ctx, bucket, "key", bytes.NewReader(content), options)
		}
		router := f.NewRouter("observer")
		first, err := putImmutable(data, f.store.NewWriteID())
		require.NoError(t, err)
		firstKey := f.LookUpSpans(router, bucket, "key")[0].Span.Key

		retried, err := putImmutable(data, first.WriteID)
		require.NoError(t, err)
		require.Equal(t, first.Version, retried.Version)
		f.requireContent("key", data)

		second, err := putImmutable(data, f.store.NewWriteID())
		require.NoError(t, err)
		require.Greater(t, second.Version, first.Version)
		require.Equal(t, first.ETag, second.ETag)
		require.NotEqual(t, firstKey, f.LookUpSpans(router, bucket, "key")[0].Span.Key)
		expectedChecksum, err := objectio.ComputeChecksum(f.ctx, bytes.NewReader(data))
		require.NoError(t, err)
		require.EqualValues(t, expectedChecksum, second.Checksum)

		data[0] ^= 1
		_, err = putImmutable(data, f.store.NewWriteID())
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
	})
}

func TestUploadSpansTheChangeOfObjectLayout(t *testing.T) {
	runInConfiguredCluster(t, useObjectLayout1, func(t *testing.T, f *fixture) {
		before, after := repeatMarker("before the change;", 100_000), repeatMarker("after the change;", 200_000)
		upload, err := f.store.CreateUpload(f.ctx, bucket, "key", client.UploadOptions{})
		require.NoError(t, err)
		parts := []client.PartInfo{f.stagePartOf("key", upload.UploadID, 1, before)}
		f.raiseObjectLayout()
		require.NoError(t, admin.WaitForObjectLayout(f.ctx, f.NewRouter("operator")))
		f.store = f.newClient("later")
		parts = append(parts, f.stagePartOf("key", upload.UploadID, 2, after))
		_, err = f.store.CompleteUpload(f.ctx, bucket, "key", upload.UploadID, parts, client.CompleteOptions{})
		require.NoError(t, err)

		f.requireContent("key", append(before, after...))
		require.True(t, f.isOnStorageDisk("before the change;"))
		require.False(t, f.isOnStorageDisk("after the change;"))
	})
}

// layoutChangeReader is empty, and raises the object layout when it is read. The host "writer" gets the new map only
// half a second after the read.
type layoutChangeReader struct{ *fixture }

func (r layoutChangeReader) Read([]byte) (int, error) {
	for _, node := range r.ListNodes(config.RoleMetadata) {
		r.Network.Block(node.Config.Name, "writer")
	}
	_, err := admin.UpdateSettings(r.ctx, r.NewRouter("operator"), func(settings *protocol.Settings) {
		settings.ObjectLayout = protocol.ObjectLayout2
	})
	time.Sleep(2 * time.Second)
	time.AfterFunc(500*time.Millisecond, r.Network.Heal)
	return 0, cmp.Or(err, io.EOF)
}

func TestRunningPutEncryptsAfterTheChangeOfObjectLayout(t *testing.T) {
	const marker = "after the change;"
	for name, earlierSize := range map[string]int{"one stripe": 1000, "upload": stripeSize + 1000} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, useObjectLayout1, func(t *testing.T, f *fixture) {
				before, after := make([]byte, earlierSize), repeatMarker(marker, 300_000)
				source := io.MultiReader(bytes.NewReader(before), layoutChangeReader{f}, bytes.NewReader(after))
				_, err := f.NewClient("writer").Put(f.ctx, bucket, "key", source, client.PutOptions{})
				require.NoError(t, err)
				f.requireContent("key", append(before, after...))
				require.False(t, f.isOnStorageDisk(marker))
			})
		})
	}
}

func TestShardRefusesNewPlaintextInObjectLayout2(t *testing.T) {
	runInConfiguredCluster(t, useObjectLayout1, func(t *testing.T, f *fixture) {
		stageObject := func(key string) *client.StagedObject {
			source := bytes.NewReader(make([]byte, 100_000))
			staged, err := f.store.Stage(f.ctx, bucket, key, source, client.PutOptions{})
			require.NoError(t, err)
			return staged
		}
		early, late := stageObject("early"), stageObject("late")
		committed, err := early.Commit(f.ctx, client.CommitOptions{})
		require.NoError(t, err)
		f.raiseObjectLayout()
		// The shard's leader enforces the layout once it has the new map, which takes up to one heartbeat.
		time.Sleep(time.Second)

		_, err = late.Commit(f.ctx, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrAttemptExpired)
		require.ErrorContains(t, err, "not encrypted")
		repeated, err := early.Commit(f.ctx, client.CommitOptions{})
		require.NoError(t, err)
		require.Equal(t, committed.Version, repeated.Version)
	})
}

// A client of v0.4.0 sends no accepts_spans.
func TestReaderWithoutSpansIsRefusedOnlyForEncryptedBytes(t *testing.T) {
	runInConfiguredCluster(t, useObjectLayout1, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(smallSize)
		f.putData("plaintext", data)
		f.raiseObjectLayout()
		require.NoError(t, admin.WaitForObjectLayout(f.ctx, f.NewRouter("operator")))
		f.store = f.newClient("later")
		version := f.putData("encrypted", data).Version

		router := f.NewRouter("old-client")
		view, err := router.Refresh(f.ctx)
		require.NoError(t, err)
		bucketID := view.BucketByName(bucket).Id
		getShardID := func(key string) protocol.ShardID {
			return protocol.ComputeShardID(bucketID, key, view.Settings().ShardCount)
		}
		lookUp := func(key string, length uint64) (*protocol.LookupResponse, error) {
			request := &protocol.LookupRequest{BucketId: bucketID, Key: key, Length: length}
			return router.CallLookup(f.ctx, getShardID(key), request, nil, nil)
		}
		response, err := lookUp("plaintext", 1)
		require.NoError(t, err)
		require.Len(t, response.Stripes, 1)
		_, err = lookUp("encrypted", 0)
		require.NoError(t, err)
		_, err = lookUp("encrypted", 1)
		testutil.RequireCode(t, protocol.Code_INVALID_ARGUMENT, err)
		require.ErrorContains(t, err, "upgrade the client")

		extend := &protocol.Command_ExtendRead{ExtendRead: &protocol.ExtendRead{Version: version, Length: 1}}
		command := &protocol.Command{BucketId: bucketID, Key: "encrypted", Operation: extend}
		request := &protocol.ProposeRequest{ShardId: getShardID("encrypted"), Command: command}
		call := rpc.Request{Method: protocol.Method_PROPOSE, Message: request, Response: &protocol.CommandResult{}}
		require.ErrorContains(t, router.CallGroup(f.ctx, request.ShardId, call), "upgrade the client")
	})
}
