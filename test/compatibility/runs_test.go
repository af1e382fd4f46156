package compatibility

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	runFileCount = 8
	// runObjectCount includes the manifest.
	runObjectCount = runFileCount + 1
)

// runBucket holds what v0.5.0 has added to the formats: packs and a re-coding rule.
// Its run "kept" is current, and its run "removed" is retained.
type runBucket struct {
	Name  string
	Usage client.Usage
}

// createRunDirectory returns a directory of inline and packed files.
func createRunDirectory(t *testing.T) string {
	directory := t.TempDir()
	for index := range runFileCount {
		name := fmt.Sprint("file-", index)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), generateContent(name, index*1500), 0o600))
	}
	return directory
}

func writeRunBucket(t *testing.T, store *client.Client, name string) *runBucket {
	ctx := t.Context()
	require.NoError(t, store.CreateBucket(ctx, name, client.BucketOptions{}))
	require.NoError(t, store.UpdateBucket(ctx, name, client.BucketUpdate{
		Retention: new(24 * time.Hour), RecodeAfter: new(48 * time.Hour),
	}))
	directory := createRunDirectory(t)
	for _, prefix := range []string{"kept", "removed"} {
		_, err := store.Publish(ctx, directory, name, prefix, client.PublishOptions{})
		require.NoError(t, err)
	}
	_, err := store.DeletePrefix(ctx, name, "removed/", client.DeletePrefixOptions{})
	require.NoError(t, err)
	usage, err := store.GetUsage(ctx, name, "")
	require.NoError(t, err)
	require.EqualValues(t, runObjectCount, usage.RetainedCount)
	return &runBucket{Name: name, Usage: usage}
}

// verifyRunBucket restores the removed run, and compares both with their source.
func verifyRunBucket(t *testing.T, cluster *simcluster.Cluster, expected *runBucket) {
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
}
