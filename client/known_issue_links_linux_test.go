//go:build known

package client_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueLinkInFollowedDirectoryDangles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const linkedPath = "a/b/report/input/reads"
		source := filepath.Join(writeRun(t, fstest.MapFS{
			"results/data/reads": {Data: []byte("reads")},
			"results/a/b/report": {Mode: fs.ModeSymlink, Data: []byte("../../../work/report")},
			"work/report/input":  {Mode: fs.ModeSymlink, Data: []byte("../../results/data")},
		}), "results")
		require.FileExists(t, filepath.Join(source, linkedPath))
		_, err := f.store.Publish(f.ctx, source, bucket, "run", client.PublishOptions{FollowsLinks: true})
		require.NoError(t, err)

		destination := filepath.Join(t.TempDir(), "run")
		_, err = f.store.Download(f.ctx, bucket, "run", destination, client.DownloadOptions{})
		require.NoError(t, err)
		require.FileExists(t, filepath.Join(destination, "data/reads"))
		_, err = os.Stat(filepath.Join(destination, linkedPath))
		testutil.RequireKnownIssue(t, errors.Is(err, fs.ErrNotExist), "a link of the downloaded run dangles")
	})
}
