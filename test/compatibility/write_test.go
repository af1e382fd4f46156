package compatibility

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// writeFixture runs two phases. A graceful restart flushes the first; a power loss leaves the second in the logs.
func writeFixture(t *testing.T) []byte {
	cluster := startCluster(t, nil)
	phases := []phase{writePhase(t, cluster, "flushed")}
	for _, node := range cluster.ListNodes("") {
		require.NoError(t, node.Shutdown())
		require.NoError(t, node.Start())
		cluster.WaitUntilReady()
	}
	secondSite := startSecondSite(t, nil)
	mirrorRuns(t, cluster, secondSite, phases[0].Runs.Name)
	phases = append(phases, writePhase(t, cluster, "unflushed"))

	fileSystems := map[string]*filesystem.Memory{expectationsDirectory: filesystem.NewMemory()}
	for _, node := range secondSite.ListNodes("") {
		node.PowerOff()
		fileSystems[secondSitePrefix+node.Config.Name] = node.GetFileSystem()
	}
	for _, node := range cluster.ListNodes("") {
		node.PowerOff()
		fileSystems[node.Config.Name] = node.GetFileSystem()
	}
	expectations, err := json.MarshalIndent(phases, "", "\t")
	require.NoError(t, err)
	require.NoError(t, filesystem.ReplaceFile(fileSystems[expectationsDirectory], expectationsPath, expectations))
	return packFiles(t, fileSystems)
}

// phaseWriter fills the buckets of one phase.
type phaseWriter struct {
	phase
	t     *testing.T
	store *client.Client
}

func writePhase(t *testing.T, cluster *simcluster.Cluster, name string) phase {
	ctx := t.Context()
	w := &phaseWriter{
		phase: phase{Bucket: name, WriteOnceBucket: name + "-once"}, t: t, store: cluster.NewClient("writer"),
	}
	require.NoError(t, w.store.CreateBucket(ctx, w.Bucket, client.BucketOptions{}))
	require.NoError(t, w.store.CreateBucket(ctx, w.WriteOnceBucket, client.BucketOptions{IsWriteOnce: true}))
	key, err := admin.CreateKey(
		ctx, cluster.NewRouter("writer"), name, false, []admin.Grant{{Bucket: w.Bucket, CanRead: true}},
	)
	require.NoError(t, err)
	w.AccessKey = key.ID
	w.SecretKey = key.Secret

	for _, size := range []int{0, 100, 5_000, 150_000} {
		w.putObject(w.Bucket, fmt.Sprint("size-", size), size)
	}
	w.putObject(w.WriteOnceBucket, "final", 100)
	w.putObject(w.Bucket, "tagged", 5_000)
	require.NoError(t, w.store.SetTags(ctx, w.Bucket, "tagged", map[string]string{"stage": "aligned"}))
	w.putObject(w.Bucket, deletedKey, 5_000)
	_, err = w.store.Delete(ctx, w.Bucket, deletedKey, client.DeleteOptions{})
	require.NoError(t, err)

	// The deleted version leaves tombstones, and the replaced one is still garbage when the phase ends.
	time.Sleep(readLease * 3)
	w.putObject(w.Bucket, "replaced", 6_000)
	w.putObject(w.Bucket, "replaced", 7_000)

	uploadID, parts := w.uploadParts("multipart")
	_, err = w.store.CompleteUpload(ctx, w.Bucket, "multipart", uploadID, parts, client.CompleteOptions{})
	require.NoError(t, err)
	w.OpenUploadID, _ = w.uploadParts(openUploadKey)

	w.FailedWriteID = w.store.NewWriteID()
	options := client.PutOptions{
		Identity: client.Identity{WriteID: w.FailedWriteID}, Condition: client.Condition{IfExists: true},
	}
	_, err = w.store.Put(ctx, w.Bucket, deletedKey, bytes.NewReader([]byte("refused")), options)
	require.Error(t, err)

	w.Runs = writeRunBucket(t, cluster, name+"-runs")
	w.recordObject(w.WriteOnceBucket, "final")
	for entry, err := range w.store.List(ctx, w.Bucket, client.ListOptions{}) {
		require.NoError(t, err)
		w.recordObject(w.Bucket, entry.Key)
	}
	require.Len(t, w.Objects, 8)
	return w.phase
}

func (w *phaseWriter) putObject(bucket, key string, size int) {
	options := client.PutOptions{UserMetadata: map[string]string{"sample": key}}
	_, err := w.store.Put(w.t.Context(), bucket, key, bytes.NewReader(generateContent(key, size)), options)
	require.NoError(w.t, err)
}

func (w *phaseWriter) recordObject(bucket, key string) {
	info, err := w.store.Stat(w.t.Context(), bucket, key)
	require.NoError(w.t, err)
	w.Objects = append(w.Objects, describeObject(info))
}

// uploadParts stages the content of key, of uploadSize bytes, as two parts of a new upload.
func (w *phaseWriter) uploadParts(key string) (uploadID string, parts []client.PartInfo) {
	ctx := w.t.Context()
	content := generateContent(key, uploadSize)
	upload, err := w.store.CreateUpload(ctx, w.Bucket, key, client.UploadOptions{})
	require.NoError(w.t, err)
	for index, data := range [][]byte{content[:uploadSize-1000], content[uploadSize-1000:]} {
		staged, err := w.store.StagePart(
			ctx, w.Bucket, key, upload.UploadID, index+1, bytes.NewReader(data), client.PartOptions{},
		)
		require.NoError(w.t, err)
		part, err := staged.Finish(ctx, client.CommitOptions{})
		require.NoError(w.t, err)
		parts = append(parts, part)
	}
	return upload.UploadID, parts
}
