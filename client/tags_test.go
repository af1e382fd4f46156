package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

var approvedTags = map[string]string{"state": "approved"}

func (f *fixture) getTags(versionID client.VersionID) map[string]string {
	f.t.Helper()
	info, err := f.store.StatWithOptions(f.ctx, bucket, "key", client.StatOptions{VersionID: versionID})
	require.NoError(f.t, err)
	return info.Tags
}

// runAfterFirstRequest runs concurrent once the first request of call has reached its server, and returns call's error.
func (f *fixture) runAfterFirstRequest(call func() error, concurrent func(other *client.Client)) error {
	other := f.newClient("other")
	f.delayClientLinks()
	result := make(chan error, 1)
	go func() { result <- call() }()
	time.Sleep(3 * linkDelay / 2)
	concurrent(other)
	return <-result
}

func TestTagsSurviveConcurrentOverwrite(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		first := f.putData("key", nil)
		setTags := func() error { return f.store.SetTags(f.ctx, bucket, "key", approvedTags) }
		require.NoError(t, f.runAfterFirstRequest(setTags, func(other *client.Client) {
			_, err := other.Put(f.ctx, bucket, "key", newStream(nil), client.PutOptions{})
			require.NoError(t, err)
		}))
		require.Equal(t, approvedTags, f.getTags(first.VersionID))
		require.Empty(t, f.getTags(0))
	})
}

func TestVersionTagsSurviveConcurrentUndelete(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		versionID := f.putData("key", nil).VersionID
		require.NoError(t, f.deleteKey("key"))
		setTags := func() error { return f.store.SetVersionTags(f.ctx, bucket, "key", versionID, approvedTags) }
		require.NoError(t, f.runAfterFirstRequest(setTags, func(other *client.Client) {
			_, err := other.Undelete(f.ctx, bucket, "key", client.UndeleteOptions{})
			require.NoError(t, err)
		}))
		require.Equal(t, approvedTags, f.getTags(versionID))
	})
}
