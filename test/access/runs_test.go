package access

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

func TestNarrowGrantBreaksNoRun(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{"lane1/a": {}, "lane2/a": {}}))
	otherDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(otherDirectory, fstest.MapFS{"a": {Data: []byte("other")}}))
	runWithAndWithoutTLS(t, func(f *fixture) {
		owner := f.newClient(f.user)
		require.NoError(f, getError(owner.Publish(f.Context(), directory, "runs", "42", client.PublishOptions{})))
		store := f.newClientWithGrants(admin.Grant{Bucket: "runs", Prefix: "42/lane1", CanRead: true, CanWrite: true})
		deletePrefix := func(prefix string) error {
			return getError(store.DeletePrefix(f.Context(), "runs", prefix, client.DeletePrefixOptions{}))
		}
		publishOther := func() error {
			return getError(store.Publish(f.Context(), otherDirectory, "runs", "42/lane1", client.PublishOptions{}))
		}
		f.requireAccess(false, deletePrefix("42"))
		_, err := store.UndeletePrefix(f.Context(), "runs", "42", client.UndeletePrefixOptions{})
		f.requireAccess(false, err)
		require.ErrorContains(f, deletePrefix("42/lane1"), `may hold files of the run of "42/manifest.json"`)
		require.ErrorContains(f, publishOther(), `may belong to the published run of "42/manifest.json"`)
		require.NoError(f, getError(owner.Stat(f.Context(), "runs", "42/lane1/a")))

		require.NoError(f, getError(owner.Delete(f.Context(), "runs", "42/manifest.json", client.DeleteOptions{})))
		require.ErrorAs(f, publishOther(), new(*client.PublishConflictError))
		f.requireAccess(false, deletePrefix("42"))
		require.NoError(f, deletePrefix("42/lane1"))
		require.NoError(f, publishOther())
	})
}
