//go:build known

package client_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The stored state equals that of a published run which has lost its last file.
func TestKnownIssueWatchReportsEarlierCopyWithListedVersions(t *testing.T) {
	runInConfiguredCluster(t, simcluster.UseMinRevision, func(t *testing.T, f *fixture) {
		f.putManifest("copy/manifest.json", true, f.putFilesWithListedVersions("copy/")...)
		f.upgradeCluster()
		keys := f.readKeys(f.startWatcher(client.WatchOptions{RunsOnly: true}))
		testutil.RequireKnownIssue(t, slices.Contains(keys, "copy/manifest.json"), "the incomplete copy is reported")
	})
}

// The watcher's key sees the same objects as for a published run.
func TestKnownIssueWatchReportsEarlierCopyWithUnreadableFiles(t *testing.T) {
	runInConfiguredCluster(t, simcluster.UseMinRevision, func(t *testing.T, f *fixture) {
		f.putManifest("copy/manifest.json", true, formatFileEntry("absent", f.putData("source", nil), ""))
		f.upgradeCluster()
		grant := admin.Grant{Bucket: bucket, Prefix: "copy/manifest.json", CanRead: true}
		store := f.newClientWithGrants("watcher", grant)
		watcher, err := store.Watch(f.ctx, bucket, client.WatchOptions{RunsOnly: true})
		require.NoError(t, err)
		defer watcher.Close()
		isReported := slices.Contains(f.readKeys(watcher), "copy/manifest.json")
		testutil.RequireKnownIssue(t, isReported, "the incomplete copy is reported")
	})
}
