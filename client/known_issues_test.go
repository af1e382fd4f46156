//go:build known

package client_test

import (
	"io"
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

func TestKnownIssueGetOnSlowLinkFetchesRedundantFragments(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const objectBytes = 32 << 20
		f.putData("key", make([]byte, objectBytes))
		sumSentBytes := func() (total int) {
			for _, node := range f.listStorageNodes() {
				total += f.Network.Host(node.Config.Name).GetSentBytes()
			}
			return total
		}
		for _, node := range f.listStorageNodes() {
			f.Network.SetBandwidth(node.Config.Name, "reader", 128<<10)
		}
		initialBytes := sumSentBytes()
		_, err := f.NewClient("reader").GetTo(f.ctx, bucket, "key", io.Discard, client.GetOptions{})
		require.NoError(t, err)
		ratio := float64(sumSentBytes()-initialBytes) / objectBytes
		t.Logf("the storage servers have sent %.2f times the object's size", ratio)
		testutil.RequireKnownIssue(t, ratio > 1.25, "hedges have fetched fragments that the get did not need")
	})
}
