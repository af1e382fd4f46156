package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// linkDelay is the one-way delay of delayClientLinks. It is far above the time that a commit takes.
const linkDelay = 20 * time.Millisecond

// delayClientLinks makes each request of f.store take a round trip of 2*linkDelay.
func (f *fixture) delayClientLinks() {
	for _, node := range f.ListNodes(config.RoleMetadata) {
		f.Network.SetDelay("client", node.Config.Name, linkDelay)
		f.Network.SetDelay(node.Config.Name, "client", linkDelay)
	}
}

func TestKeyHistoryIsCompleteAfterLeaderChange(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		first := f.putData("key", []byte("first"))
		second := f.putData("key", []byte("second"))
		for range 3 {
			// The client misses the announcement, so it asks the restarted server, which is now a follower.
			f.Network.Isolate("client")
			f.Network.ResetConnections("client")
			leader := f.getShardLeader("key")
			require.NoError(t, leader.Shutdown())
			require.NoError(t, leader.Start())
			time.Sleep(time.Second)
			f.Network.Heal()
			f.requireHistory("key", second.VersionID, first.VersionID)
		}
	})
}

func TestMakeImmutableReportsUnknownOutcomeAtDeadline(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		info := f.putData("key", nil)
		f.delayClientLinks()
		ctx, cancel := context.WithTimeout(f.ctx, 7*linkDelay/2)
		defer cancel()
		err := f.store.MakeImmutable(ctx, bucket, "key", info.Version)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, client.ErrUnavailable)
		info, err = f.store.Stat(f.ctx, bucket, "key")
		require.NoError(t, err)
		require.True(t, info.IsImmutable)
	})
}

func TestMakeImmutableReportsUnknownOutcomeIfOnlyItsRetryIsRefused(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		info := f.putData("key", nil)
		other := f.newClient("other")
		f.delayClientLinks()
		result := make(chan error)
		go func() { result <- f.store.MakeImmutable(f.ctx, bucket, "key", info.Version) }()
		time.Sleep(7 * linkDelay / 2)
		f.Network.Isolate("client")
		f.Network.ResetConnections("client")
		replacement, err := other.Put(f.ctx, bucket, "key", newStream(nil), client.PutOptions{})
		require.NoError(t, err)
		f.Network.Heal()
		require.ErrorIs(t, <-result, client.ErrOutcomeUnknown)
		info, err = other.Stat(f.ctx, bucket, "key")
		require.NoError(t, err)
		require.Equal(t, replacement.Version, info.Version)
		require.True(t, info.IsImmutable)
	})
}

func TestCreateUploadReportsUnknownOutcomeAtDeadline(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", nil)
		f.delayClientLinks()
		ctx, cancel := context.WithTimeout(f.ctx, 3*linkDelay/2)
		defer cancel()
		_, err := f.store.CreateUpload(ctx, bucket, "key", client.UploadOptions{})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	})
}

func TestPutCommitsAfterInlineLimitWasLowered(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := make([]byte, 3000)
		staged := f.stageData("key", data)
		lowerLimit := func(settings *protocol.Settings) { settings.InlineLimitBytes = 1024 }
		_, err := admin.UpdateSettings(f.ctx, f.NewRouter("operator"), lowerLimit)
		require.NoError(t, err)
		time.Sleep(5 * time.Second)
		_, err = staged.Commit(f.ctx, client.CommitOptions{})
		require.NoError(t, err)
		f.requireContent("key", data)
	})
}
