package client_test

import (
	"context"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestLargestIntentFitsInACommand(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		paths := make([]string, protocol.MaxDirectoryHashCount)
		for index := range paths {
			paths[index] = fmt.Sprintf("%d/0", index)
		}
		intent := &protocol.OpenIntent{
			Directories: protocol.NewDirectorySet(paths), SourceId: 1, HolderId: 1, ClaimTimeoutMs: math.MaxUint32,
		}
		require.Len(t, intent.Directories.Hashes, protocol.MaxDirectoryHashCount)
		key := strings.Repeat("k", client.MaxKeyBytes-len("/"+client.ManifestName)) + "/" + client.ManifestName
		objects := f.store.GetObjectClient()
		require.NoError(t, objects.RunWithKey(f.ctx, "open intent of", bucket, key, func(target objectio.Target) error {
			command := &protocol.Command{Operation: &protocol.Command_OpenIntent{OpenIntent: intent}}
			_, err := objects.ProposeCommand(f.ctx, target, command, objectio.ErrUnavailable)
			return err
		}))
	})
}

// 1,100 such keys exceed the bytes of each kind of batch, and the entries of a page.
func TestBatchesOfTheLongestKeysFitTheirLimits(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		prefix := strings.Repeat("k", client.MaxKeyBytes-len("/"+client.ManifestName))
		keys := make([]string, 1100)
		for index := range keys {
			keys[index] = fmt.Sprintf("%s/%0*d", prefix, len(client.ManifestName), index)
		}
		upload := f.stageEmptyMembers(prefix+"/", keys)
		require.NoError(t, upload.DropMembers(f.ctx, func(key string) bool { return key >= keys[100] }))
		commits := make([]objectio.MemberCommit, len(keys)-100)
		for index, key := range keys[100:] {
			content, isStaged := upload.GetContent(key)
			require.True(t, isStaged)
			commits[index] = objectio.MemberCommit{Key: key, Content: content}
		}
		_, err := upload.CommitMembers(f.ctx, commits)
		require.NoError(t, err)
		err = f.store.GetObjectClient().StatBatch(f.ctx, bucket, keys, false, func(int, objectio.KeyState) {})
		require.NoError(t, err)
		deleted, err := f.store.DeletePrefix(f.ctx, bucket, prefix, client.DeletePrefixOptions{})
		require.NoError(t, err)
		require.Equal(t, len(commits), deleted.ObjectCount)
	})
}

// stageEmptyMembers returns a second handle of the run upload, which has listed them.
func (f *fixture) stageEmptyMembers(prefix string, keys []string) *objectio.RunUpload {
	entries := make([]objectio.PackEntry, len(keys))
	for index, key := range keys {
		entries[index] = objectio.PackEntry{Key: key, Index: index}
	}
	objects := f.NewObjectClient("publisher")
	upload, err := objects.OpenRunUpload(f.ctx, bucket, prefix)
	require.NoError(f.t, err)
	plans, err := objects.PlanPacks(f.ctx, bucket, entries)
	require.NoError(f.t, err)
	readMember := func(context.Context, objectio.PackEntry, []byte, *objectio.PutOptions) (objectio.Checksum, error) {
		return objectio.Checksum{1}, nil
	}
	for _, plan := range plans {
		require.NoError(f.t, upload.StagePlan(f.ctx, plan, 0, readMember, func([]objectio.PackEntry) {}))
	}
	resumed, err := objects.OpenRunUpload(f.ctx, bucket, prefix)
	require.NoError(f.t, err)
	require.NoError(f.t, resumed.LoadMembers(f.ctx, keys))
	return resumed
}
