//go:build known

package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestKnownIssueCopiedManifestOfLaterRunBlocksUndelete(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		copied := f.copyManifest("input", newRunFiles("reads", "input"))
		earlier := f.publishAndDelete("run", newRunFiles("reads", "earlier"))
		f.publishFiles(bucket, "run", newRunFiles("input/manifest.json", copied, "reads", "later"))
		_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", selectRun(earlier))
		require.Error(t, err, "the bug no longer shows")
		require.ErrorIs(t, err, client.ErrNotFound)
		require.ErrorContains(t, err, "input/reads")
	})
}
