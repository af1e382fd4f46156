package access

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

func (f *fixture) connectWith(credential rpc.Credential) *client.Client {
	clientConfig := f.clientConfig
	clientConfig.AccessKey = credential.KeyID
	clientConfig.SecretKey = credential.Secret
	store, err := client.New(clientConfig)
	require.NoError(f, err)
	f.Cleanup(func() { _ = store.Close() })
	return store
}

// retainDeletedKey lets store set a retention of one hour, and put and delete key.
func (f *fixture) retainDeletedKey(store *client.Client, key string) client.VersionID {
	require.NoError(f, store.UpdateBucket(f.Context(), "runs", client.BucketUpdate{Retention: new(time.Hour)}))
	info, err := store.Put(f.Context(), "runs", key, strings.NewReader("content"), client.PutOptions{})
	require.NoError(f, err)
	_, err = store.Delete(f.Context(), "runs", key, client.DeleteOptions{})
	require.NoError(f, err)
	return info.VersionID
}

func TestOnlyAdministratorsRemoveRetainedVersions(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		ctx := f.Context()
		user := f.connectWith(f.user)
		versionID := f.retainDeletedKey(user, "key")
		shortening := client.BucketUpdate{Retention: new(time.Minute), MayShortenRetention: true}
		bypass := client.DeleteVersionOptions{BypassesRetention: true}

		require.ErrorIs(f, user.UpdateBucket(ctx, "runs", shortening), client.ErrPermissionDenied)
		_, err := user.DeleteVersion(ctx, "runs", "key", versionID, bypass)
		require.ErrorIs(f, err, client.ErrPermissionDenied)
		require.ErrorIs(f, user.DeleteBucket(ctx, "runs"), client.ErrBucketNotEmpty)
		for _, versioning := range []client.Versioning{client.VersioningSuspended, client.VersioningDisabled} {
			require.NoError(f, user.UpdateBucket(ctx, "runs", client.BucketUpdate{Versioning: &versioning}))
			require.NotEqual(f, client.NullVersionID, f.retainDeletedKey(user, "other"))
		}
		time.Sleep(5 * time.Second)
		_, err = user.Undelete(ctx, "runs", "key", client.UndeleteOptions{})
		require.NoError(f, err)

		administrator := f.connectWith(f.administrator)
		_, err = administrator.DeleteVersion(ctx, "runs", "key", versionID, client.DeleteVersionOptions{})
		require.ErrorIs(f, err, client.ErrPermissionDenied)
		_, err = administrator.DeleteVersion(ctx, "runs", "key", versionID, bypass)
		require.NoError(f, err)
		require.NoError(f, administrator.UpdateBucket(ctx, "runs", shortening))
	})
}

func TestCreateGrantOnlyReadsRetainedVersionsOfItsPrefix(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		ctx := f.Context()
		ownID := f.retainDeletedKey(f.connectWith(f.user), "own/key")
		otherID := f.retainDeletedKey(f.connectWith(f.user), "other/key")
		credential := f.createKey("instrument", false, admin.Grant{Bucket: "runs", Prefix: "own/", CanCreate: true})
		time.Sleep(revocationDelay)
		instrument := f.connectWith(credential)

		page, err := instrument.ListVersionsPage(ctx, "runs", client.ListVersionsOptions{})
		require.NoError(f, err)
		require.Len(f, page.Entries, 2)
		require.Equal(f, []string{"own/key", "own/key"}, []string{page.Entries[0].Key, page.Entries[1].Key})
		_, err = instrument.StatWithOptions(ctx, "runs", "own/key", client.StatOptions{VersionID: ownID})
		require.NoError(f, err)

		_, err = instrument.StatWithOptions(ctx, "runs", "other/key", client.StatOptions{VersionID: otherID})
		require.ErrorIs(f, err, client.ErrPermissionDenied)
		_, err = instrument.GetUsage(ctx, "runs", "")
		require.ErrorIs(f, err, client.ErrPermissionDenied)
		_, err = instrument.Undelete(ctx, "runs", "own/key", client.UndeleteOptions{})
		require.ErrorIs(f, err, client.ErrPermissionDenied)
		_, err = instrument.DeleteVersion(
			ctx, "runs", "own/key", page.Entries[0].VersionID, client.DeleteVersionOptions{},
		)
		require.ErrorIs(f, err, client.ErrPermissionDenied)
	})
}

// retainNullVersions leaves each key with a null version below a delete marker, and suspends versioning.
func (f *fixture) retainNullVersions(store *client.Client, keys ...string) {
	f.putKeys(store, keys...)
	update := client.BucketUpdate{Versioning: new(client.VersioningEnabled)}
	require.NoError(f, store.UpdateBucket(f.Context(), "runs", update))
	for _, key := range keys {
		require.NoError(f, getError(store.Delete(f.Context(), "runs", key, client.DeleteOptions{})))
	}
	update.Versioning = new(client.VersioningSuspended)
	require.NoError(f, store.UpdateBucket(f.Context(), "runs", update))
}

func TestCreateGrantReplacesNoRetainedNullVersion(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		f.retainNullVersions(f.newClient(f.user), "unconditional", "conditional")
		credential := f.createKey("instrument", false, admin.Grant{Bucket: "runs", CanCreate: true})
		time.Sleep(revocationDelay)
		instrument := f.connectWith(credential)
		for key, condition := range map[string]client.Condition{"unconditional": {}, "conditional": {IfAbsent: true}} {
			nullVersion := client.StatOptions{VersionID: client.NullVersionID}
			expected, err := instrument.StatWithOptions(f.Context(), "runs", key, nullVersion)
			require.NoError(f, err)
			require.NoError(f, getError(f.putObject(instrument, key, client.PutOptions{Condition: condition})))
			actual, err := instrument.StatWithOptions(f.Context(), "runs", key, nullVersion)
			require.NoError(f, err)
			require.Equal(f, expected.Version, actual.Version, key)
		}
	})
}
