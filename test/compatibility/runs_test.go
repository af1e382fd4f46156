package compatibility

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	runFileCount = 8
	// runObjectCount includes the manifest.
	runObjectCount = runFileCount + 1
	// stagedPrefix is that of the open run upload.
	stagedPrefix = "staged/"
)

// runBucket holds what v0.5.0 has added to the formats: packs, a re-coding rule and a run upload.
// Its run "kept" is current, and its run "removed" is retained. It also has mirroredKey.
type runBucket struct {
	Name  string
	Usage client.Usage
}

func formatRunFileName(index int) string { return fmt.Sprint("file-", index) }

func generateRunFile(index int) []byte { return generateContent(formatRunFileName(index), index*1500) }

// createRunDirectory returns a directory of inline and packed files.
func createRunDirectory(t *testing.T) string {
	directory := t.TempDir()
	for index := range runFileCount {
		path := filepath.Join(directory, formatRunFileName(index))
		require.NoError(t, os.WriteFile(path, generateRunFile(index), 0o600))
	}
	return directory
}

func writeRunBucket(t *testing.T, cluster *simcluster.Cluster, name string) *runBucket {
	ctx := t.Context()
	store := cluster.NewClient("writer")
	require.NoError(t, store.CreateBucket(ctx, name, client.BucketOptions{}))
	update := client.BucketUpdate{Retention: new(24 * time.Hour), RecodeAfter: new(48 * time.Hour)}
	require.NoError(t, store.UpdateBucket(ctx, name, update))
	directory := createRunDirectory(t)
	for _, prefix := range []string{"kept", "removed"} {
		_, err := store.Publish(ctx, directory, name, prefix, client.PublishOptions{})
		require.NoError(t, err)
	}
	_, err := store.DeletePrefix(ctx, name, "removed/", client.DeletePrefixOptions{})
	require.NoError(t, err)

	(&phaseWriter{t: t, store: store}).putObject(name, mirroredKey, 5_000)

	stageFiles(t, cluster, name)

	usage, err := store.GetUsage(ctx, name, "")
	require.NoError(t, err)
	require.EqualValues(t, runObjectCount, usage.RetainedCount)
	return &runBucket{Name: name, Usage: usage}
}

// verifyRunBucket restores the removed run and commits the staged files. It compares all with their source.
func verifyRunBucket(t *testing.T, cluster *simcluster.Cluster, expected *runBucket) (objectCount int) {
	ctx := t.Context()
	store := cluster.NewClient("reader")
	info, err := store.GetBucket(ctx, expected.Name)
	require.NoError(t, err)
	require.NotNil(t, info.Recoding)
	usage, err := store.GetUsage(ctx, expected.Name, "")
	require.NoError(t, err)
	require.Equal(t, expected.Usage, usage)

	_, err = store.UndeletePrefix(ctx, expected.Name, "removed/", client.UndeletePrefixOptions{})
	require.NoError(t, err)
	directory := createRunDirectory(t)
	for _, prefix := range []string{"kept", "removed"} {
		_, err = store.Verify(ctx, expected.Name, prefix, client.VerifyOptions{Directory: directory})
		require.NoError(t, err, prefix)
	}
	commitStagedFiles(t, cluster, expected.Name)
	return 2*runObjectCount + runFileCount + 1
}

func openRunUpload(t *testing.T, cluster *simcluster.Cluster, bucket string) (*objectio.Client, *objectio.RunUpload) {
	store, err := objectio.New(cluster.NewClientConfig("publisher"))
	require.NoError(t, err)
	upload, err := store.OpenRunUpload(t.Context(), bucket, stagedPrefix)
	require.NoError(t, err)
	return store, upload
}

// stageFiles leaves the files of createRunDirectory in an open run upload.
func stageFiles(t *testing.T, cluster *simcluster.Cluster, bucket string) {
	ctx := t.Context()
	store, upload := openRunUpload(t, cluster, bucket)
	defer store.Close()
	var entries []objectio.PackEntry
	for index := range runFileCount {
		key := stagedPrefix + formatRunFileName(index)
		entries = append(entries, objectio.PackEntry{Key: key, Size: len(generateRunFile(index)), Index: index})
	}
	plans, err := store.PlanPacks(ctx, bucket, entries)
	require.NoError(t, err)
	readMember := func(
		_ context.Context, entry objectio.PackEntry, content []byte, _ *objectio.PutOptions,
	) (objectio.Checksum, error) {
		copy(content, generateRunFile(entry.Index))
		return xxh3.Hash128(content).Bytes(), nil
	}
	for _, plan := range plans {
		require.NoError(t, upload.StagePlan(ctx, plan, runFileCount, readMember, func([]objectio.PackEntry) {}))
	}
}

func commitStagedFiles(t *testing.T, cluster *simcluster.Cluster, bucket string) {
	ctx := t.Context()
	store, upload := openRunUpload(t, cluster, bucket)
	defer store.Close()
	require.NoError(t, upload.LoadAllMembers(ctx))
	for index := range runFileCount {
		key := stagedPrefix + formatRunFileName(index)
		content, isStaged := upload.GetContent(key)
		require.True(t, isStaged, key)
		results, err := upload.CommitMembers(ctx, []objectio.MemberCommit{{Key: key, Content: content}})
		require.NoError(t, err)
		require.NoError(t, results[0].Err, key)
		reader, err := store.Get(ctx, bucket, key, objectio.GetOptions{})
		require.NoError(t, err)
		stored, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		require.Equal(t, generateRunFile(index), stored, key)
	}
	require.NoError(t, upload.Abort(ctx))
}
