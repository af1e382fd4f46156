//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueRecoveryRefusesAfterTermStartEviction(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.loseMajorityWithEvictedTermStart()
		err := f.recoverGroups(nil)
		if err != nil {
			require.ErrorContains(t, err, "--accept-unverified-writes")
		}
		testutil.RequireKnownIssue(t, err != nil, "recover refuses the survivor")
	})
}

func TestKnownIssueLaggingSurvivorRevivesManifestOfDeletedRun(t *testing.T) {
	configure := func(options *simcluster.Options) { options.MetadataCount = 6 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		const key = "42/manifest.json"
		f.updateRetention(time.Hour)
		f.requirePublish(f.createRunDirectory(), bucketName, "42")
		time.Sleep(time.Second)
		nodes := f.listReplicaNodes(f.computeShardID(key))
		nodes[0].Kill()
		f.deleteKeysInReverseOrder()
		powerOffNodes(nodes[1:])
		f.startNodes(nodes[0])
		time.Sleep(10 * time.Second)
		require.NoError(t, f.recoverGroups(nil))
		page, err := f.store.ListPage(t.Context(), bucketName, client.ListOptions{})
		require.NoError(t, err)
		require.Less(t, len(page.Entries), 24)
		_, err = f.store.Stat(t.Context(), bucketName, key)
		if err != nil {
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		testutil.RequireKnownIssue(t, err == nil, "the manifest is served without its files")
	})
}
