package client_test

import (
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// runAtEachRevision also runs test at Revision3, where an undelete moves a version.
func runAtEachRevision(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	t.Run("latest", func(t *testing.T) { runInCluster(t, test) })
	t.Run("minimum", func(t *testing.T) { runInConfiguredCluster(t, simcluster.UseMinRevision, test) })
}

// listDuringUndeletes returns the IDs that entries lists for key. After each entry, it may overwrite the key and
// undelete some of versionIDs, each of them at most once.
func (f *fixture) listDuringUndeletes(
	entries iter.Seq2[client.VersionEntry, error], key string, versionIDs []client.VersionID, random *rand.Rand,
) (listedIDs []client.VersionID) {
	undeleteOrder := random.Perm(len(versionIDs))
	for entry, err := range entries {
		require.NoError(f.t, err)
		if entry.Key != key {
			continue
		}
		listedIDs = append(listedIDs, entry.VersionID)
		undeleteCount := min(random.IntN(5), len(undeleteOrder))
		for _, index := range undeleteOrder[:undeleteCount] {
			f.putData(key, nil)
			_, err := f.store.Undelete(f.ctx, bucket, key, client.UndeleteOptions{VersionID: versionIDs[index]})
			require.NoError(f.t, err)
		}
		undeleteOrder = undeleteOrder[undeleteCount:]
	}
	return listedIDs
}

func TestVersionListingShowsEachVersionOnceDuringUndeletes(t *testing.T) {
	runAtEachRevision(t, func(t *testing.T, f *fixture) {
		const keyCount = 24
		for index := range keyCount {
			f.putData(strconv.Itoa(index), nil)
		}
		f.setVersioning(client.VersioningEnabled)
		for index := range keyCount {
			key := strconv.Itoa(index)
			versionIDs := []client.VersionID{client.NullVersionID}
			for range 7 {
				versionIDs = append(versionIDs, f.putData(key, nil).VersionID)
			}
			pageSize := 1 + index%3
			entries := f.store.ListKeyVersions(f.ctx, bucket, key, pageSize)
			if index%2 == 0 {
				options := client.ListVersionsOptions{ListOptions: client.ListOptions{Limit: pageSize}}
				entries = f.store.ListVersions(f.ctx, bucket, options)
			}
			listedIDs := f.listDuringUndeletes(entries, key, versionIDs, rand.New(rand.NewPCG(uint64(index), 0)))
			require.ElementsMatch(t, versionIDs, listedIDs, "key %s", key)
		}
	})
}

func TestVersionListingShowsOverwrittenNullVersionOnce(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("first", nil)
		f.putData("second", nil)
		var keys []string
		options := client.ListVersionsOptions{ListOptions: client.ListOptions{Limit: 1}}
		for entry, err := range f.store.ListVersions(f.ctx, bucket, options) {
			require.NoError(t, err)
			require.False(t, slices.Contains(keys, entry.Key))
			keys = append(keys, entry.Key)
			f.putData(entry.Key, nil)
		}
		require.Equal(t, []string{"first", "second"}, keys)
	})
}

func TestVersionListingFindsUndeletedVersionBelowManyNewOnes(t *testing.T) {
	runAtEachRevision(t, func(t *testing.T, f *fixture) {
		f.setVersioning(client.VersioningEnabled)
		oldID := f.putData("key", nil).VersionID
		newID := f.putData("key", nil).VersionID
		var listedIDs []client.VersionID
		for entry, err := range f.store.ListKeyVersions(f.ctx, bucket, "key", 1) {
			require.NoError(t, err)
			listedIDs = append(listedIDs, entry.VersionID)
			if len(listedIDs) > 1 {
				continue
			}
			_, err = f.store.Undelete(f.ctx, bucket, "key", client.UndeleteOptions{VersionID: oldID})
			require.NoError(t, err)
			for range client.MaxPageSize {
				f.putData("key", nil)
			}
		}
		require.Equal(t, []client.VersionID{newID, oldID}, listedIDs)
	})
}
