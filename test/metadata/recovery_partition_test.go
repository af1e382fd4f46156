package metadata_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// More than m storage servers are isolated with the replaced majority, and so never get the recovered map.
func TestIsolatedGenerationDeletesNothingOnItsOwnStorageServers(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureShortTimers(options)
		options.StorageCount = 8
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 30)
		time.Sleep(time.Second)
		metadataNames := listHostNames(f.listMetadataNodes()...)
		storageNames := listHostNames(f.ListNodes(config.RoleStorage)...)
		staleStore := f.NewClient("stale")
		f.separateHosts(
			slices.Concat(metadataNames[:2], storageNames[:3], []string{"stale"}),
			slices.Concat(metadataNames[2:], storageNames[3:], []string{operatorHost, "client"}),
		)
		require.NoError(t, f.recoverGroups(nil))
		for key := range f.contents {
			_, err := staleStore.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		time.Sleep(time.Minute)
		// The audit of a restarted storage server asks for verdicts.
		for _, name := range storageNames[:3] {
			f.GetNode(name).Kill()
			f.startNodes(f.GetNode(name))
		}
		time.Sleep(3 * time.Minute)

		f.Network.Heal()
		f.waitForHealthyStatus()
		f.requireContents()
	})
}
