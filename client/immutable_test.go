package client_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func (f *fixture) requireImmutable(key string) {
	f.t.Helper()
	_, err := f.store.Put(f.ctx, bucket, key, strings.NewReader("other"), client.PutOptions{})
	require.ErrorIs(f.t, err, client.ErrPreconditionFailed, key)
	require.ErrorContains(f.t, err, "immutable")
}

// copyObject returns a mutable copy, as an S3 tool would write it.
func (f *fixture) copyObject(sourceKey, destinationKey string) client.ObjectInfo {
	reader, err := f.store.Get(f.ctx, bucket, sourceKey, client.GetOptions{})
	require.NoError(f.t, err)
	defer reader.Close()
	options := client.PutOptions{Size: reader.Info().Size, SystemMetadata: reader.Info().SystemMetadata}
	info, err := f.store.Put(f.ctx, bucket, destinationKey, reader, options)
	require.NoError(f.t, err)
	return info
}

func TestPublishProtectsObjectsThatItFinds(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, generateSmallRun())
		_, err := f.publishRun(directory, "run")
		require.NoError(t, err)
		paths := []string{"log", "lane/reads", client.ManifestName}
		for prefix, existingPaths := range map[string][]string{"resumed": paths[:1], "repeated": paths} {
			var copies []client.ObjectInfo
			for _, path := range existingPaths {
				copies = append(copies, f.copyObject("run/"+path, prefix+"/"+path))
			}
			_, err = f.publishRun(directory, prefix)
			require.NoError(t, err)
			for _, path := range paths {
				f.requireImmutable(prefix + "/" + path)
			}
			for _, copied := range copies {
				info, err := f.store.Stat(f.ctx, bucket, copied.Key)
				require.NoError(t, err)
				require.Equal(t, copied.Version, info.Version)
			}
		}
	})
}

func TestPublishRestoresObjectInWriteOnceBucket(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeRun(t, generateSmallRun())
		require.NoError(t, f.store.CreateBucket(f.ctx, "archive", client.BucketOptions{IsWriteOnce: true}))
		_, err := f.store.Publish(f.ctx, directory, "archive", "run", client.PublishOptions{})
		require.NoError(t, err)
		_, err = f.store.Delete(f.ctx, "archive", "run/log", client.DeleteOptions{})
		require.NoError(t, err)
		restored, err := f.store.Publish(f.ctx, directory, "archive", "run", client.PublishOptions{})
		require.NoError(t, err)
		require.Equal(t, 1, restored.TransferredCount)

		_, err = f.store.DeletePrefix(f.ctx, "archive", "run", client.DeletePrefixOptions{})
		require.NoError(t, err)
		_, err = f.store.Publish(f.ctx, directory, "archive", "run", client.PublishOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorContains(t, err, "new prefix")
		_, err = f.store.Stat(f.ctx, "archive", "run/log")
		require.ErrorIs(t, err, client.ErrNotFound, "the refusal must precede every upload")
	})
}

func TestMakeImmutableRefusesReplacedVersion(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		replaced := f.putData("key", []byte("first"))
		second := f.putData("key", []byte("second"))
		var failure *client.Error
		require.ErrorAs(t, f.store.MakeImmutable(f.ctx, bucket, "key", replaced.Version), &failure)
		require.ErrorIs(t, failure, client.ErrPreconditionFailed)
		require.Equal(t, second.Version, failure.CurrentVersion)
		current := f.putData("key", []byte("third"))
		require.NoError(t, f.store.MakeImmutable(f.ctx, bucket, "key", current.Version))
		f.requireImmutable("key")
	})
}
