package client_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestUnmatchedIncludeNamesTheGlobsAsGiven(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		_, err := f.publishRun(writeRun(t, newRunFiles("lane1/reads.bam", "reads")), "run")
		require.NoError(t, err)
		globs := []string{"*.{cram,crai}"}

		destination := filepath.Join(t.TempDir(), "input")
		_, downloadErr := f.store.Download(f.ctx, bucket, "run", destination, client.DownloadOptions{Include: globs})
		_, verifyErr := f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{Include: globs})
		for _, err := range []error{downloadErr, verifyErr} {
			require.ErrorIs(t, err, client.ErrNotFound)
			require.ErrorContains(t, err, `no entry of the run matches ["*.{cram,crai}"]`)
		}
	})
}
