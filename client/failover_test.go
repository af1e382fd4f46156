package client_test

import (
	"context"
	"io"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// A waiter pings its leader only every few seconds, so it depends on the new leader's announcement.
func TestWaiterFollowsAnnouncedLeader(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		waiter := f.newClient("waiter")
		leader := f.getShardLeader("manifest")
		// A listing connects the waiter to every leader, and the map polls to any other server.
		_, err := waiter.ListPage(f.ctx, bucket, client.ListOptions{})
		require.NoError(t, err)
		time.Sleep(time.Minute)
		endTimes := make(chan time.Time, 1)
		go func() {
			_, err := waiter.Wait(f.ctx, bucket, "manifest", 0)
			assert.NoError(t, err)
			endTimes <- time.Now()
		}()
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		leader.PowerOff()
		f.putData("manifest", []byte("content"))
		require.Less(t, (<-endTimes).Sub(startTime), time.Second)
	})
}

func TestReadRetriesUntilTimeoutWhileStorageIsPaused(t *testing.T) {
	runInCluster(t, func(_ *testing.T, f *fixture) {
		data := make([]byte, smallSize)
		f.putData("key", data)
		for _, node := range f.listStorageNodes() {
			f.Network.Stall(node.Config.Name)
			time.AfterFunc(20*time.Second, func() { f.Network.Resume(node.Config.Name) })
		}
		f.requireContent("key", data)
	})
}

// killStorageNodes also ends the witness quorum, so lookups fail once the metadata servers' leases have expired.
func (f *fixture) killStorageNodes() {
	for _, node := range f.listStorageNodes() {
		node.Kill()
	}
}

func TestVerifyReportsOutageInsteadOfDifferences(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		// The manifest is small enough to be stored in its shard.
		run := fstest.MapFS{"reads": {Data: make([]byte, smallSize)}}
		_, err := f.publishRun(writeRun(t, run), "run")
		require.NoError(t, err)
		f.killFragmentHolders("run/reads")
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.NotErrorIs(t, err, client.ErrVerificationFailed)
		require.ErrorIs(t, err, client.ErrUnreadable)

		f.killStorageNodes()
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.NotErrorIs(t, err, client.ErrVerificationFailed)
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestUndeletePrefixReportsOutageInsteadOfMissingVersion(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setRetention(time.Hour)
		content := make([]byte, smallSize)
		f.publishAndDelete("run", fstest.MapFS{"reads": {Data: content}})
		f.putMultipart("run/reads", content)
		f.killFragmentHolders("run/reads")
		require.NoError(t, f.deleteKey("run/reads"))
		for _, isDryRun := range []bool{true, false} {
			_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", client.UndeletePrefixOptions{IsDryRun: isDryRun})
			require.NotErrorIs(t, err, client.ErrNotFound)
			require.ErrorIs(t, err, client.ErrUnreadable)
		}
		f.requireAbsent("run/manifest.json")

		f.killStorageNodes()
		for _, isDryRun := range []bool{true, false} {
			_, err := f.store.UndeletePrefix(f.ctx, bucket, "run", client.UndeletePrefixOptions{IsDryRun: isDryRun})
			require.NotErrorIs(t, err, client.ErrNotFound)
			require.ErrorIs(t, err, client.ErrUnavailable)
		}
	})
}

func TestDeadlineDuringRetryReportsUnreadableStripe(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("key", make([]byte, stagedSize))
		f.killFragmentHolders("key")
		// The deadlines fall into the reads, the delays and the lookups of the retries.
		f.Network.SetDefaultDelay(20 * time.Millisecond)
		for timeout := 15 * time.Second; timeout < 17*time.Second; timeout += 130 * time.Millisecond {
			ctx, cancel := context.WithTimeout(f.ctx, timeout)
			reader, err := f.store.Get(ctx, bucket, "key", client.GetOptions{})
			require.NoError(t, err)
			_, err = reader.WriteTo(io.Discard)
			require.ErrorIs(t, err, client.ErrUnreadable)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.NoError(t, reader.Close())
			cancel()
		}
	})
}
