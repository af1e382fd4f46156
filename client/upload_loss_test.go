package client_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const shortRepairDelay = 20 * time.Second

// manyPartUpload has so many stripes that one has a fragment on each of any three storage servers.
type manyPartUpload struct {
	*fixture
	id       string
	contents [][]byte
	parts    []client.PartInfo
	options  client.CompleteOptions
}

func (f *fixture) stageManyParts() *manyPartUpload {
	info, err := f.store.CreateUpload(f.ctx, bucket, "key", client.UploadOptions{})
	require.NoError(f.t, err)
	upload := &manyPartUpload{fixture: f, id: info.UploadID}
	upload.options.IdempotencyKey = "completion"
	for index := range 60 {
		upload.contents = append(upload.contents, testutil.GenerateBytes(256<<10))
		upload.parts = append(upload.parts, f.stagePartOf("key", upload.id, index+1, upload.contents[index]))
	}
	return upload
}

func (u *manyPartUpload) completeUpload() error {
	ctx, cancel := context.WithTimeout(u.ctx, 10*time.Second)
	defer cancel()
	_, err := u.store.CompleteUpload(ctx, bucket, "key", u.id, u.parts, u.options)
	return err
}

func (u *manyPartUpload) requireReadableObject() {
	reader, err := u.store.Get(u.ctx, bucket, "key", client.GetOptions{})
	require.NoError(u.t, err)
	defer reader.Close()
	var content bytes.Buffer
	_, err = reader.WriteTo(&content)
	require.NoError(u.t, err)
	require.True(u.t, bytes.Equal(slices.Concat(u.contents...), content.Bytes()))
}

// replaceStorageDisks empties the first m + 1 storage servers at once.
func (f *fixture) replaceStorageDisks() {
	nodes := f.listStorageNodes()[:3]
	// All stop first: repair could otherwise rebuild the first disk's fragments before the last disk is emptied.
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		node.ReplaceDisk(filesystem.NewMemory())
		require.NoError(f.t, node.Start())
	}
	time.Sleep(time.Minute)
}

func TestCompletionDiscardsLostPartsAndAcceptsTheirReplacements(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		upload := f.stageManyParts()
		f.replaceStorageDisks()
		require.ErrorIs(t, upload.completeUpload(), client.ErrInvalidPart)
		_, err := f.store.Stat(f.ctx, bucket, "key")
		require.ErrorIs(t, err, client.ErrNotFound)

		_, keptParts, err := f.store.ListAllParts(f.ctx, bucket, "key", upload.id)
		require.NoError(t, err)
		require.NotEmpty(t, keptParts)
		require.Less(t, len(keptParts), len(upload.parts))
		for index, part := range upload.parts {
			if !slices.ContainsFunc(keptParts, func(kept client.PartInfo) bool { return kept.ID == part.ID }) {
				upload.parts[index] = f.stagePartOf("key", upload.id, part.Number, upload.contents[index])
			}
		}
		require.NoError(t, upload.completeUpload())
		upload.requireReadableObject()
	})
}

func TestCompletionKeepsPartsDuringAnOutage(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		upload := f.stageManyParts()
		nodes := f.listStorageNodes()[:3]
		for _, node := range nodes {
			node.Kill()
		}
		time.Sleep(30 * time.Second)
		require.ErrorIs(t, upload.completeUpload(), client.ErrUnavailable)
		require.NoError(t, nodes[0].Start())
		require.NoError(t, upload.completeUpload())
		upload.requireReadableObject()
	})
}

// loseStorageServers stops three storage servers until the map shows them as lost.
func (f *fixture) loseStorageServers() []*simcluster.Node {
	nodes := f.listStorageNodes()[:3]
	for _, node := range nodes {
		node.Kill()
	}
	time.Sleep(shortRepairDelay + 30*time.Second)
	return nodes
}

func configureShortRepairDelay(options *simcluster.Options) {
	options.StorageCount = 9
	options.Settings.RepairDelay.Duration = shortRepairDelay
}

func TestCompletionKeepsPartsOnLostServers(t *testing.T) {
	runInConfiguredCluster(t, configureShortRepairDelay, func(t *testing.T, f *fixture) {
		upload := f.stageManyParts()
		nodes := f.loseStorageServers()
		require.ErrorIs(t, upload.completeUpload(), client.ErrUnavailable)
		require.NoError(t, nodes[0].Start())
		require.NoError(t, upload.completeUpload())
		upload.requireReadableObject()
	})
}

// The next put of the key may resume this upload, so its parts must not wait for the servers.
func TestCommitOfAPutDiscardsPartsOnLostServers(t *testing.T) {
	runInConfiguredCluster(t, configureShortRepairDelay, func(t *testing.T, f *fixture) {
		// Each stripe then has a fragment on each of the first six servers.
		for _, node := range f.listStorageNodes()[6:] {
			f.Network.Block("client", node.Config.Name)
		}
		source := bytes.NewReader(make([]byte, objectio.MinResumableBytes))
		staged, err := f.store.Stage(f.ctx, bucket, "key", source, client.PutOptions{})
		require.NoError(t, err)
		f.loseStorageServers()
		_, err = staged.Commit(f.ctx, client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrAttemptExpired)
	})
}

func TestRepeatedCompletionKeepsItsOutcomeAfterALoss(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		upload := f.stageManyParts()
		require.NoError(t, upload.completeUpload())
		f.replaceStorageDisks()
		require.NoError(t, upload.completeUpload())
	})
}
