package metadata_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func generateKey(random *rand.Rand, minLength, maxLength int) (key string) {
	alphabet := []string{"a", "b", "/", "/", "-", "\x00", "é", "\U0010ffff"}
	for range minLength + random.IntN(maxLength-minLength+1) {
		key += alphabet[random.IntN(len(alphabet))]
	}
	return key
}

func listModel(contents map[string][]byte, options client.ListOptions) (entries []string) {
	for _, key := range slices.Sorted(maps.Keys(contents)) {
		suffix, hasPrefix := strings.CutPrefix(key, options.Prefix)
		name, _, hasDelimiter := strings.Cut(suffix, options.Delimiter)
		if hasDelimiter && options.Delimiter != "" {
			key = options.Prefix + name + options.Delimiter
		}
		if hasPrefix && key > options.StartAfter {
			entries = append(entries, key)
		}
	}
	return slices.Compact(entries)
}

func TestListingMatchesModel(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) {
		options.Settings.ShardCount = 16
	}, func(t *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		for round := range 150 {
			for range 3 {
				f.putObject(generateKey(random, 1, 5), random.IntN(100))
			}
			deletedKey := generateKey(random, 1, 3)
			_, err := f.store.Delete(t.Context(), bucketName, deletedKey, client.DeleteOptions{})
			require.NoError(t, err)
			delete(f.contents, deletedKey)
			if round == 100 {
				f.GetLeader(0).PowerOff()
			}

			options := client.ListOptions{
				Prefix: generateKey(random, 0, 1), Delimiter: generateKey(random, 0, 2),
				StartAfter: generateKey(random, 0, 2), Limit: 1 + random.IntN(40),
			}
			var keys []string
			for entry, err := range f.store.List(t.Context(), bucketName, options) {
				require.NoError(t, err)
				if !entry.IsPrefix {
					require.Len(t, f.contents[entry.Key], int(entry.Size))
				}
				keys = append(keys, entry.Key)
			}
			require.Equal(t, listModel(f.contents, options), keys, "options %#v", options)
		}
	})
}

func TestListingFailsWhileOneShardIsUnreachable(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ReplicaCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.Network.Isolate(f.GetLeader(0).Config.Name)
		_, err := f.store.ListPage(f.newContext(20*time.Second), bucketName, client.ListOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)

		f.Network.Heal()
		page, err := f.store.ListPage(t.Context(), bucketName, client.ListOptions{})
		require.NoError(t, err)
		require.Len(t, page.Entries, len(f.contents))
	})
}

func TestUploadsAreListedInOrderAcrossShards(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		var expected, listed []string
		for _, key := range strings.Split("a a b c d d d e f g h i j k", " ") {
			time.Sleep(time.Millisecond) // Upload IDs sort by time.
			upload, err := f.store.CreateUpload(t.Context(), bucketName, key, client.UploadOptions{})
			require.NoError(t, err)
			expected = append(expected, key+upload.UploadID)
		}
		for options, isTruncated := (client.ListUploadsOptions{Limit: 2}), true; isTruncated; {
			page, err := f.store.ListUploads(t.Context(), bucketName, options)
			require.NoError(t, err)
			for _, upload := range page.Uploads {
				listed = append(listed, upload.Key+upload.UploadID)
				options.AfterKey = upload.Key
				options.AfterUploadID = upload.UploadID
			}
			isTruncated = page.IsTruncated
		}
		require.Equal(t, expected, listed)
	})
}

func TestListingStopsSteppingOverDeletedRows(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 2 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		const keyCount = 2000
		for index := range keyCount {
			key := fmt.Sprintf("key-%04d", index)
			f.putObject(key, 1)
			if index != keyCount/2 {
				_, err := f.store.Delete(t.Context(), bucketName, key, client.DeleteOptions{})
				require.NoError(t, err)
			}
		}
		countSkippedRows := func() (count float64) {
			for _, node := range f.listMetadataNodes() {
				count += f.readMetric(node, "cpstore_metadata_listing_skipped_rows_total")
			}
			return count
		}
		measureListing := func() (skippedRowCount int) {
			previousCount := countSkippedRows()
			var keys []string
			for entry, err := range f.store.List(t.Context(), bucketName, client.ListOptions{}) {
				require.NoError(t, err)
				keys = append(keys, entry.Key)
			}
			require.Equal(t, []string{"key-1000"}, keys)
			return int(countSkippedRows() - previousCount)
		}
		require.GreaterOrEqual(t, measureListing(), keyCount-1)
		for range 120 {
			measureListing()
		}
		time.Sleep(15 * time.Second)
		require.Zero(t, measureListing())
	})
}
