package client_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func newFenceMember(directory string, fence *protocol.FenceManifest) *protocol.FenceMember {
	return &protocol.FenceMember{Key: directory + "/" + client.ManifestName, Fence: fence}
}

func TestFenceTakesALogEntryOnlyForAKeyWithAnIntent(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		var members []*protocol.FenceMember
		for index := range 2*protocol.MaxReadFenceCount + 1 {
			members = append(members, newFenceMember(fmt.Sprint(index), &protocol.FenceManifest{Subdirectory: "a/"}))
		}
		stored := f.putData(members[1].Key, []byte("content"))
		require.NoError(t, proposeIntent(f.ctx, f.store.GetObjectClient(), members[2].Key))
		store, recorder := f.newRecordedClient("remover", admin.Grant{Bucket: bucket, CanWrite: true})
		for _, step := range []struct {
			keepsIntent, hasIntent bool
			entryCount             int
		}{{true, true, 1}, {false, false, 1}, {true, false, 0}} {
			members[2].Fence = &protocol.FenceManifest{KeepsIntent: step.keepsIntent}
			fences, err := store.GetObjectClient().FenceBatch(f.ctx, bucket, members)
			require.NoError(t, err)
			expected := make([]protocol.FenceResult, len(members))
			expected[1].Version, expected[1].ModifiedUnixMs = stored.Version, stored.ModifiedAt.UnixMilli()
			expected[2].HasIntent = step.hasIntent
			for index, fence := range fences {
				require.True(t, expected[index].EqualVT(fence), "fence %d is %v", index, fence)
			}
			require.Equal(t, step.entryCount, countRequests(recorder.takeRequests(), "FenceManifest", "FenceBatch"))
		}
	})
}

func TestFenceWithoutAnEntryNeedsTheSameGrant(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		fenceDirectory := func(store *client.Client, directory, subdirectory string) error {
			member := newFenceMember(directory, &protocol.FenceManifest{Subdirectory: subdirectory})
			_, err := store.GetObjectClient().FenceBatch(f.ctx, bucket, []*protocol.FenceMember{member})
			return err
		}
		creator := f.newClientWithGrants("creator", admin.Grant{Bucket: bucket, Prefix: "site/a/", CanCreate: true})
		require.NoError(t, fenceDirectory(creator, "site", "a/"))
		require.ErrorIs(t, fenceDirectory(creator, "site", "b/"), client.ErrPermissionDenied)
		require.ErrorIs(t, fenceDirectory(creator, "other", ""), client.ErrPermissionDenied)
		reader := f.newClientWithGrants("reader", admin.Grant{Bucket: bucket, CanRead: true})
		require.ErrorIs(t, fenceDirectory(reader, "site", ""), client.ErrPermissionDenied)
	})
}
