package control

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

// cacheFixture serves the map of a mapFixture to short-lived routers that share a cache directory.
type cacheFixture struct {
	*mapFixture
	network   *simnet.Network
	directory string
	// ignoresForm makes the server answer as v0.4.0 does.
	ignoresForm bool
	publisher   atomic.Pointer[publisher]
	sentBytes   atomic.Int64
}

// runWithCache has the given number of storage servers, each with 24 disks whose free space differs.
func runWithCache(t *testing.T, serverCount int, test func(*testing.T, *cacheFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &cacheFixture{mapFixture: newMapFixture(t), network: simnet.New(), directory: t.TempDir() + "/maps"}
		f.modify(func(d *draft) {
			for number := range serverCount {
				node := d.updateNode(nil, f.newRegistration(newStorageNode(number)))
				for index := range 24 {
					d.Disks = append(d.Disks, &protocol.Disk{
						Id: protocol.DiskID(len(d.Disks) + 1), NodeId: node.Id, StoreId: rand.Uint64(),
						Path: fmt.Sprint("/srv/", index), CapacityBytes: 16e12, FreeBytes: rand.Uint64N(16e12),
					})
				}
			}
		})
		for _, name := range []string{"runs", "private"} {
			require.NoError(t, f.createBucket(&protocol.CreateBucketRequest{Name: name, RequestId: []byte{1}}))
		}
		require.NoError(t, f.createKey(&protocol.AccessKey{
			Id: "reader", Secret: testSecret, Grants: []*protocol.Grant{{Bucket: "runs", CanRead: true}},
		}))
		f.startServer(t)
		test(t, f)
	})
}

func (f *cacheFixture) startServer(t *testing.T) {
	server := rpc.NewServer(rpc.ServerOptions{GetSecrets: func(context.Context, string) ([]string, error) {
		return []string{testSecret}, nil
	}})
	rpc.Handle(server, protocol.Method_WATCH_MAP, rpc.AccessKey,
		func(ctx context.Context, call *rpc.Call, request *protocol.WatchMapRequest) (rpc.Message, error) {
			if f.ignoresForm {
				request.Form = nil
			}
			reply, err := f.publisher.Load().watch(ctx, request, call.KeyID())
			if err != nil {
				return nil, err
			}
			f.sentBytes.Add(int64(reply.SizeVT()))
			return reply, nil
		})
	listener, err := f.network.Host("server").Listen("server:1")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
}

func (f *cacheFixture) publishMap() {
	f.publisher.Store(newPublisher())
	f.publisher.Load().publish(f.View)
}

func (f *cacheFixture) fetchView(keyID string) (*clustermap.View, error) {
	router := routing.New(routing.Options{
		MetadataAddresses: []string{"server:1"}, Network: f.network.Host("client"),
		Credential: rpc.Credential{KeyID: keyID, Secret: testSecret},
	})
	defer router.Close()
	router.UseCompactMap(f.directory)
	return router.WaitForView(context.Background(), 1)
}

// requireCurrentMap runs one client, which must get the fixture's map, and returns the bytes that it has received.
func (f *cacheFixture) requireCurrentMap(keyID string) int {
	f.publishMap()
	f.sentBytes.Store(0)
	view, err := f.fetchView(keyID)
	require.NoError(f.t, err)
	expected := f.GetCompactDelta(0)
	if keyID != testAdminKeyID {
		expected.Buckets = selectGrantedBuckets(expected.Buckets, f.Key(keyID))
	}
	require.True(f.t, expected.EqualVT(view.GetCompactDelta(0)), "the client's map differs from the server's")
	return int(f.sentBytes.Load())
}

func (f *cacheFixture) listFiles() []string {
	paths, err := filepath.Glob(f.directory + "/*")
	require.NoError(f.t, err)
	return paths
}

const (
	// cachedServerCount gives a map that is worth a file.
	cachedServerCount = 150
	maxUnchangedBytes = 100
)

func TestRepeatedCommandReceivesOnlyChanges(t *testing.T) {
	runWithCache(t, 1000, func(t *testing.T, f *cacheFixture) {
		firstBytes := f.requireCurrentMap(testAdminKeyID)
		t.Logf("the map has %d bytes, of which a new client receives %d", f.Delta(0).SizeVT(), firstBytes)
		require.Less(t, firstBytes, 200_000)
		require.Less(t, f.requireCurrentMap(testAdminKeyID), maxUnchangedBytes)
		for range 3 {
			f.modify(func(d *draft) {
				d.Nodes[rand.N(len(d.Nodes))].IsDown = true
				for range maxSpaceUpdateCount {
					d.Disks[rand.N(len(d.Disks))].FreeBytes = rand.Uint64N(16e12)
				}
			})
			require.Less(t, f.requireCurrentMap(testAdminKeyID), 2*(8<<10))
		}
	})
}

func TestCachedMapIsPrivateAndHasNoKeys(t *testing.T) {
	runWithCache(t, cachedServerCount, func(t *testing.T, f *cacheFixture) {
		for _, keyID := range []string{testAdminKeyID, "reader"} {
			f.requireCurrentMap(keyID)
			require.Less(t, f.requireCurrentMap(keyID), maxUnchangedBytes)
		}
		require.Len(t, f.listFiles(), 2)
		for _, path := range append(f.listFiles(), f.directory) {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Zero(t, info.Mode().Perm()&0o077, path)
		}
		for _, path := range f.listFiles() {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			saved := new(protocol.ClusterMap)
			require.NoError(t, saved.UnmarshalVT(content))
			require.NoError(t, clustermap.ExpandTopology(saved))
			require.Empty(t, saved.Keys)
		}
	})
}

func TestUnusableCachedMapIsReplaced(t *testing.T) {
	editFile := func(edit func([]byte) []byte) func(*cacheFixture) {
		return func(f *cacheFixture) {
			content, err := os.ReadFile(f.listFiles()[0])
			require.NoError(f.t, err)
			require.NoError(f.t, os.WriteFile(f.listFiles()[0], edit(content), 0o600))
		}
	}
	// The record keeps its epoch, as in another history.
	editHistory := func(edit func(*protocol.ClusterMap)) func(*cacheFixture) {
		return func(f *cacheFixture) {
			clusterMap := f.Delta(0).CloneVT()
			clusterMap.Nodes[5].Address = "moved:1"
			edit(clusterMap)
			f.View = clustermap.New(clusterMap)
		}
	}
	for name, invalidate := range map[string]func(*cacheFixture){
		"empty":     editFile(func([]byte) []byte { return nil }),
		"truncated": editFile(func(content []byte) []byte { return content[:len(content)/2] }),
		"flipped":   editFile(func(content []byte) []byte { content[len(content)/2] ^= 1; return content }),
		"other bucket": editFile(func(content []byte) []byte {
			added, _ := (&protocol.ClusterMap{Buckets: []*protocol.Bucket{{Id: 9, Name: "runs"}}}).MarshalVT()
			return append(content, added...)
		}),
		"same epoch":    editHistory(func(*protocol.ClusterMap) {}),
		"later epoch":   editHistory(func(m *protocol.ClusterMap) { m.Epoch++ }),
		"earlier epoch": editHistory(func(m *protocol.ClusterMap) { m.Epoch-- }),
		"re-created":    editHistory(func(m *protocol.ClusterMap) { m.GenesisId++ }),
		"recovered":     editHistory(func(m *protocol.ClusterMap) { m.Epoch += clustermap.RecoveryEpochGap }),
	} {
		t.Run(name, func(t *testing.T) {
			runWithCache(t, cachedServerCount, func(t *testing.T, f *cacheFixture) {
				f.requireCurrentMap("reader")
				invalidate(f)
				f.requireCurrentMap("reader")
				require.Less(t, f.requireCurrentMap("reader"), maxUnchangedBytes)
			})
		})
	}
}

func TestCachedMapFollowsReplacedDisks(t *testing.T) {
	runWithCache(t, cachedServerCount, func(t *testing.T, f *cacheFixture) {
		f.modify(func(d *draft) { d.Disks[1].Path = d.Disks[0].Path })
		f.requireCurrentMap("reader")
		for _, state := range []protocol.State{stateLost, stateRemoved} {
			f.modify(func(d *draft) { d.Disks[0].IsReplaced, d.Disks[0].State = true, state })
			require.Less(t, f.requireCurrentMap("reader"), 2*maxUnchangedBytes)
			view, err := f.fetchView("reader")
			require.NoError(t, err)
			require.Equal(t, state == stateLost, view.IsProvisional(2))
			require.False(t, view.IsProvisional(3))
		}
	})
}

func TestClientWorksWithoutAWritableCacheAndWithAnOlderServer(t *testing.T) {
	runWithCache(t, cachedServerCount, func(t *testing.T, f *cacheFixture) {
		require.NoError(t, os.WriteFile(f.directory, nil, 0o400))
		require.Equal(t, f.requireCurrentMap("reader"), f.requireCurrentMap("reader"))
		require.NoError(t, os.Remove(f.directory))
		f.requireCurrentMap(testAdminKeyID)
		f.ignoresForm = true
		f.requireCurrentMap(testAdminKeyID)
		f.ignoresForm = false
		require.Less(t, f.requireCurrentMap(testAdminKeyID), maxUnchangedBytes)
	})
}

func TestConcurrentCommandsShareABoundedCache(t *testing.T) {
	runWithCache(t, cachedServerCount, func(t *testing.T, f *cacheFixture) {
		f.publishMap()
		var commands sync.WaitGroup
		for range 8 {
			commands.Go(func() {
				_, err := f.fetchView("reader")
				assert.NoError(t, err)
			})
		}
		commands.Wait()
		require.Len(t, f.listFiles(), 1)
		require.Less(t, f.requireCurrentMap("reader"), maxUnchangedBytes)
		cachePath := f.listFiles()[0]
		var foreignPaths []string
		for number := range 20 {
			require.NoError(t, os.WriteFile(fmt.Sprint(cachePath, ".", number, ".tmp"), nil, 0o600))
			foreignPaths = append(foreignPaths, fmt.Sprintf("%s/map-chr%d.bam", f.directory, number),
				fmt.Sprintf("%s/map-%032x", f.directory, number), fmt.Sprint(cachePath, ".", number))
		}
		for _, path := range foreignPaths {
			require.NoError(t, os.WriteFile(path, nil, 0o600))
		}
		f.requireCurrentMap(testAdminKeyID)
		require.Subset(t, f.listFiles(), foreignPaths)
		require.Len(t, f.listFiles(), 16+len(foreignPaths))
	})
}
