package client_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) newClientWithGrants(name string, grants ...admin.Grant) *client.Client {
	key, err := admin.CreateKey(f.ctx, f.NewRouter("admin"), name, false, grants)
	require.NoError(f.t, err)
	config := f.NewClientConfig(name)
	config.AccessKey = key.ID
	config.SecretKey = key.Secret
	store, err := client.New(config)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = store.Close() })
	return store
}

// stageInParts uploads data as two parts.
func (f *fixture) stageInParts(store *client.Client, key string, data []byte) (uploadID string, _ []client.PartInfo) {
	upload, err := store.CreateUpload(f.ctx, bucket, key, client.UploadOptions{})
	require.NoError(f.t, err)
	var parts []client.PartInfo
	for index, content := range [][]byte{data[:len(data)/3], data[len(data)/3:]} {
		staged, err := store.StagePart(
			f.ctx, bucket, key, upload.UploadID, index+1, bytes.NewReader(content), client.PartOptions{})
		require.NoError(f.t, err)
		part, err := staged.Finish(f.ctx, client.CommitOptions{})
		require.NoError(f.t, err)
		parts = append(parts, part)
	}
	return upload.UploadID, parts
}

func (f *fixture) putImmutableInParts(key string, data []byte) {
	uploadID, parts := f.stageInParts(f.store, key, data)
	_, err := f.store.CompleteUpload(f.ctx, bucket, key, uploadID, parts, client.CompleteOptions{IsImmutable: true})
	require.NoError(f.t, err)
}

func TestComparisonAcceptsIdenticalBytesOfAnySize(t *testing.T) {
	runInCluster(t, func(_ *testing.T, f *fixture) {
		for key, size := range map[string]int{"inline": 10, "stripe": smallSize, "upload": 2*stripeSize + 1} {
			data := testutil.GenerateBytes(size)
			f.putImmutableInParts(key, data)
			f.putData(key, data)
			f.putImmutableInParts(key, data)
			f.requireContent(key, data)
		}
	})
}

func TestStagedStripesNeedOwnerOrReadGrant(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(2 * smallSize)
		_, err := f.store.Put(f.ctx, bucket, "key", bytes.NewReader(data), client.PutOptions{IsImmutable: true})
		require.NoError(t, err)
		// A storage server accepts a read grant on any prefix.
		writer := f.newClientWithGrants("writer",
			admin.Grant{Bucket: bucket, CanWrite: true}, admin.Grant{Bucket: bucket, Prefix: "other", CanRead: true})
		uploadID, parts := f.stageInParts(f.store, "key", data)
		_, err = writer.CompleteUpload(f.ctx, bucket, "key", uploadID, parts, client.CompleteOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		uploadID, parts = f.stageInParts(writer, "key", data)
		_, err = writer.CompleteUpload(f.ctx, bucket, "key", uploadID, parts, client.CompleteOptions{})
		require.NoError(t, err)
	})
}

func TestComparisonNeedsReadGrant(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(2 * smallSize)
		f.putImmutableInParts("key", data)
		writer := f.newClientWithGrants("writer", admin.Grant{Bucket: bucket, CanWrite: true})
		_, err := writer.Put(f.ctx, bucket, "key", bytes.NewReader(data), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, "without a read grant")
		f.putData("key", data)
	})
}

func TestInterruptedComparisonLeavesWriteUndecided(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(2 * smallSize)
		f.putImmutableInParts("key", data)
		staged := f.stageData("key", data)
		for _, node := range f.listStorageNodes() {
			node.Kill()
		}
		ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
		defer cancel()
		_, err := staged.Commit(ctx, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		outcome, err := f.store.Resolve(f.ctx, bucket, "key", staged.WriteID())
		require.NoError(t, err)
		require.Equal(t, client.OutcomeAborted, outcome.Kind)
	})
}
