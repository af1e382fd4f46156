package access

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// cutClientsFromLeader partitions the clients from the leader of a group, which keeps its leadership.
func (f *fixture) cutClientsFromLeader(groupID protocol.GroupID) *simcluster.Node {
	time.Sleep(20 * time.Second) // The leaderships reach their preferred replicas.
	leader := f.cluster.GetLeader(groupID)
	f.cluster.Network.Partition([]string{"user"}, []string{leader.Config.Name})
	return leader
}

// requirePrompt fails unless operation succeeds within 2 s of simulated time.
func (f *fixture) requirePrompt(operation func(context.Context) error) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), 2*time.Second)
	defer cancel()
	require.NoError(f, operation(ctx))
}

func TestEveryKindOfRequestReachesLeaderThroughReplica(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		connected := f.newClient(f.user)
		f.putKeys(connected, "key")
		leader := f.cutClientsFromLeader(f.getShardID("key"))
		// Each new client must find the tunnel with its own kind of request.
		for _, store := range []*client.Client{connected, f.newClient(f.user)} {
			f.requirePrompt(func(ctx context.Context) error { return getError(store.Stat(ctx, "runs", "key")) })
		}
		f.requirePrompt(func(ctx context.Context) error {
			page, err := f.newClient(f.user).ListPage(ctx, "runs", client.ListOptions{})
			require.Len(f, page.Entries, 1)
			return err
		})
		var watcher *client.Watcher
		f.requirePrompt(func(ctx context.Context) (err error) {
			watcher, err = f.newClient(f.user).Watch(ctx, "runs", client.WatchOptions{})
			return err
		})
		defer watcher.Close()
		f.readWatchedKeys(watcher)
		current, err := connected.Stat(f.Context(), "runs", "key")
		require.NoError(f, err)
		waitErrors := make(chan error, 1)
		waiter := f.newClient(f.user)
		go func() { waitErrors <- getError(waiter.Wait(f.Context(), "runs", "key", current.Version)) }()
		time.Sleep(5 * time.Second)

		startTime := time.Now()
		f.putKeys(f.newClient(f.user), "key")
		require.NoError(f, <-waitErrors)
		require.Less(f, time.Since(startTime), 2*time.Second)
		require.Equal(f, []string{"key"}, f.readWatchedKeys(watcher))
		require.Equal(f, leader, f.cluster.GetLeader(f.getShardID("key")))
	})
}

func TestOpenWatchMovesIntoTunnel(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		watcher, err := f.newClient(f.user).Watch(f.Context(), "runs", client.WatchOptions{})
		require.NoError(f, err)
		defer watcher.Close()
		f.readWatchedKeys(watcher)
		f.cutClientsFromLeader(f.getShardID("key"))
		f.putKeys(f.cluster.NewClient("admin"), "key")
		var keys []string
		for range 4 { // An idle watcher sends no pings, and notices a silent server after 15 s.
			keys = append(keys, f.readWatchedKeys(watcher)...)
		}
		require.Equal(f, []string{"key"}, keys)
	})
}

func TestTunnelKeepsGrantsAuditIdentityAndRevocation(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		reader := f.newClientWithGrants(admin.Grant{Bucket: "runs", CanRead: true})
		f.putKeys(store, "key")
		leader := f.cutClientsFromLeader(f.getShardID("key"))
		require.NoError(f, f.readObject(reader, "key"))
		f.requireAccess(false, getError(reader.Delete(f.Context(), "runs", "key", client.DeleteOptions{})))
		require.NoError(f, getError(store.Delete(f.Context(), "runs", "key", client.DeleteOptions{})))
		require.Contains(f, formatAuditLines(f.readAuditLog(leader)), "delete,user,user,runs/key")

		f.revokeKey(f.user)
		err := f.readObject(store, "key")
		require.Error(f, err)
		require.NotErrorIs(f, err, client.ErrNotFound)
	})
}

func TestBucketChangeReachesControlLeaderThroughReplica(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		leader := f.cutClientsFromLeader(protocol.ControlGroupID)
		store := f.newClient(f.administrator)
		f.requirePrompt(func(ctx context.Context) error {
			return store.CreateBucket(ctx, "scratch", client.BucketOptions{})
		})
		require.Contains(f, formatAuditLines(f.readAuditLog(leader)), "create_bucket,operator,user,scratch")
	})
}

func TestRouterLeavesTunnelAfterPartitionHeals(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		leader := f.cutClientsFromLeader(protocol.ControlGroupID)
		router := f.cluster.NewRouter("user")
		f.requirePrompt(func(ctx context.Context) error { return getError(router.Refresh(ctx)) })
		require.Contains(f, router.GetLeaderAddress(protocol.ControlGroupID), leader.Config.Address+" via ")
		f.cluster.Network.Heal()
		for range 3 {
			time.Sleep(time.Second)
			f.requirePrompt(func(ctx context.Context) error { return getError(router.Refresh(ctx)) })
		}
		require.Equal(f, leader.Config.Address, router.GetLeaderAddress(protocol.ControlGroupID))
	})
}

func TestTunnelsJoinOnlyMetadataServers(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		pool := f.newPool(f.user, f.tlsConfig)
		callThroughTunnel := func(target, forwarder string) error {
			address := rpc.JoinTunnelAddress(target+":7400", forwarder+":7400")
			return getError(pool.Call(f.Context(), address, rpc.Request{Method: protocol.Method_WATCH_MAP}))
		}
		require.NoError(f, callThroughTunnel("metadata-1", "metadata-2"))
		for target, forwarder := range map[string]string{"storage-1": "metadata-2", "metadata-1": "storage-1"} {
			expected := fmt.Sprintf(`does not forward to tunnel_target "%s:7400"`, target)
			require.ErrorContains(f, callThroughTunnel(target, forwarder), expected)
		}
	})
}
