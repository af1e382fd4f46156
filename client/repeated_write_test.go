package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestRepeatedPutReturnsOnlyStoredMetadata(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const versionedBucket = "versioned"
		versioned := client.BucketOptions{Versioning: client.VersioningEnabled}
		require.NoError(t, f.store.CreateBucket(f.ctx, versionedBucket, versioned))
		for _, bucketName := range []string{bucket, versionedBucket} {
			writeID := f.store.NewWriteID()
			putWithLabel := func(label string) client.ObjectInfo {
				labels := map[string]string{"sample": label}
				options := client.PutOptions{UserMetadata: labels, SystemMetadata: labels, Tags: labels}
				options.WriteID = writeID
				info, err := f.store.Put(f.ctx, bucketName, "key", strings.NewReader("data"), options)
				require.NoError(t, err)
				return info
			}
			expected := putWithLabel("first")
			require.Equal(t, "first", expected.UserMetadata["sample"])
			require.Equal(t, expected, putWithLabel("second"))

			_, err := f.store.Put(f.ctx, bucketName, "key", strings.NewReader("other"), client.PutOptions{
				UserMetadata: map[string]string{"sample": "other"},
			})
			require.NoError(t, err)
			if bucketName != versionedBucket {
				expected.UserMetadata = nil
				expected.SystemMetadata = nil
				expected.Tags = nil
			}
			require.Equal(t, expected, putWithLabel("third"))
		}
	})
}

func TestRepeatedCommitReturnsStoredETag(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		staged, err := f.store.Stage(f.ctx, bucket, "key", strings.NewReader("data"), client.PutOptions{})
		require.NoError(t, err)
		for _, etag := range []string{"first", "second"} {
			info, err := staged.Commit(f.ctx, client.CommitOptions{ETag: etag})
			require.NoError(t, err)
			require.Equal(t, "first", info.ETag)
		}
	})
}

func TestPutReturnsInheritedImmutability(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, options := range []client.PutOptions{{IsImmutable: true}, {}} {
			info, err := f.store.Put(f.ctx, bucket, "key", strings.NewReader("data"), options)
			require.NoError(t, err)
			require.True(t, info.IsImmutable)
		}
	})
}
