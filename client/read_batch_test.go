package client_test

import (
	"maps"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// publishTiles publishes generateTiles under "run", and returns the keys.
func (f *fixture) publishTiles(count int) (files fstest.MapFS, keys []string) {
	files = generateTiles(count)
	_, err := f.publishRun(writeRun(f.t, files), "run")
	require.NoError(f.t, err)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		keys = append(keys, "run/"+name)
	}
	return files, keys
}

// planReads looks keys up, and plans the reads of those that are readable in a batch.
func (f *fixture) planReads(keys []string) ([]objectio.KeyState, []objectio.BatchRead) {
	states := make([]objectio.KeyState, len(keys))
	options := objectio.LookupBatchOptions{LocatesContent: true}
	err := f.store.GetObjectClient().LookUpBatch(f.ctx, bucket, keys, options, func(index int, state objectio.KeyState) {
		states[index] = state
	})
	require.NoError(f.t, err)
	var indexes []int
	for index := range states {
		if states[index].IsReadableInBatch() {
			indexes = append(indexes, index)
		}
	}
	return states, objectio.PlanBatchReads(states, indexes)
}

// executeReads returns the contents that the reads deliver, by key.
func (f *fixture) executeReads(keys []string, reads []objectio.BatchRead) map[string]string {
	contents := map[string]string{}
	for _, read := range reads {
		err := f.store.GetObjectClient().ReadBatch(f.ctx, read, func(index int, content []byte, isRead bool) error {
			if isRead {
				contents[keys[index]] = string(content)
			}
			return nil
		})
		require.NoError(f.t, err)
	}
	return contents
}

func requireContents(t *testing.T, files fstest.MapFS, contents map[string]string) {
	t.Helper()
	require.Len(t, contents, len(files))
	for name, file := range files {
		requireBytes(t, file.Data, []byte(contents["run/"+name]))
	}
}

func TestBatchedReadDeliversEachSmallObject(t *testing.T) {
	for name, configure := range map[string]func(*simcluster.Options){
		"packs":    func(*simcluster.Options) {},
		"layout 1": func(options *simcluster.Options) { options.Settings.ObjectLayout = protocol.ObjectLayout1 },
		"revision 3": func(options *simcluster.Options) {
			options.Settings.ObjectLayout = protocol.ObjectLayout1
			simcluster.UseMinRevision(options)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
				files, keys := f.publishTiles(60)
				large := f.putData("large", testutil.GenerateBytes(objectio.MaxMemberBytes))
				files["single"] = &fstest.MapFile{Data: testutil.GenerateBytes(smallSize)}
				f.putData("run/single", files["single"].Data)
				keys = append([]string{"large", "absent", "run/single"}, keys...)

				states, reads := f.planReads(keys)
				require.Equal(t, large.Version, states[0].Info.Version)
				require.Zero(t, states[1].Info.Version)
				requireContents(t, files, f.executeReads(keys, reads))
				if name == "packs" {
					require.Less(t, len(reads), 10, "the members of a pack must share a read")
				}
			})
		})
	}
}

func TestBatchedReadSkipsUnselectedNeighbours(t *testing.T) {
	runInConfiguredCluster(t, useOneShard, func(t *testing.T, f *fixture) {
		f.publishTiles(10)
		// The spans of 0 and 3 are adjacent. Those of 4 and 5 lie between 3 and 6.
		_, reads := f.planReads([]string{"run/6", "run/0", "run/3"})
		require.Len(t, reads, 2)
		require.Equal(t, []int{1, 2}, reads[0].Indexes)
	})
}

func TestBatchedLookupFollowsANewLeader(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		files, keys := f.publishTiles(30)
		f.planReads(keys)
		// The deposed leader still reaches the client, and has the earlier version.
		deposed := f.getShardLeader(keys[0])
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.Block(node.Config.Name, deposed.Config.Name)
			f.Network.Block(deposed.Config.Name, node.Config.Name)
		}
		f.Network.Block("writer", deposed.Config.Name)
		_, err := f.newClient("writer").Delete(f.ctx, bucket, keys[0], client.DeleteOptions{})
		require.NoError(t, err)
		delete(files, keys[0][len("run/"):])
		_, reads := f.planReads(keys)
		requireContents(t, files, f.executeReads(keys, reads))
	})
}

func TestBatchedReadNeedsItsLease(t *testing.T) {
	const lease = 30 * time.Second
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = lease }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		files, keys := f.publishTiles(6)
		_, reads := f.planReads(keys)
		for _, key := range keys {
			_, err := f.store.Delete(f.ctx, bucket, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		time.Sleep(lease - time.Second)
		requireContents(t, files, f.executeReads(keys, reads))
		time.Sleep(time.Second)
		require.NotContains(t, f.executeReads(keys, reads), "run/4")
	})
}
