package client_test

import (
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// proposeCommand sends command to the shard of key.
func (f *fixture) proposeCommand(key string, command *protocol.Command) *protocol.CommandResult {
	router := f.NewRouter("operator")
	view, err := router.Refresh(f.ctx)
	require.NoError(f.t, err)
	command.BucketId = view.BucketByName(bucket).Id
	command.Key = key
	shardID := protocol.ComputeShardID(command.BucketId, key, view.Settings().ShardCount)
	result := &protocol.CommandResult{}
	require.NoError(f.t, router.CallGroup(f.ctx, shardID, rpc.Request{
		Method: protocol.Method_PROPOSE, Response: result,
		Message: &protocol.ProposeRequest{ShardId: shardID, Command: command},
	}))
	return result
}

func TestPublishAbortsIntentsBeforeAdvisingDelete(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.putData("year/run/logs/report", []byte("preliminary"))
		directory := writeRun(t, fstest.MapFS{"logs/report": {Data: []byte("final")}})
		openIntent := func(key string) uint64 {
			operation := &protocol.Command_OpenIntent{OpenIntent: &protocol.OpenIntent{ClaimTimeoutMs: 1000}}
			return f.proposeCommand(key, &protocol.Command{Operation: operation}).IntentIndex
		}
		indexesByKey := map[string]uint64{}
		for _, key := range []string{"year/manifest.json", "year/run/manifest.json", "year/run/logs/manifest.json"} {
			indexesByKey[key] = openIntent(key)
		}
		// Their claims time out, but they still admit a commit.
		time.Sleep(5 * time.Second)
		newCreator := func(prefix string) *client.Client {
			grants := []admin.Grant{{Bucket: bucket, Prefix: prefix, CanRead: true, CanCreate: true}}
			key, err := admin.CreateKey(f.ctx, f.NewRouter("operator"), "creator", false, grants)
			require.NoError(t, err)
			clientConfig := f.NewClientConfig("creator")
			clientConfig.AccessKey = key.ID
			clientConfig.SecretKey = key.Secret
			creator, err := client.New(clientConfig)
			require.NoError(t, err)
			t.Cleanup(func() { _ = creator.Close() })
			return creator
		}

		_, err := newCreator("year/run/").Publish(f.ctx, directory, bucket, "year/run", client.PublishOptions{})
		require.ErrorContains(t, err, `unfinished run of "year/manifest.json"`)
		_, err = newCreator("year/").Publish(f.ctx, directory, bucket, "year/run", client.PublishOptions{})
		require.ErrorAs(t, err, new(*client.PublishConflictError))
		for key, index := range indexesByKey {
			require.NotEqual(t, index, openIntent(key), "the intent of %s still admits a delayed commit", key)
		}
	})
}

func TestUnansweredSettingsUpdateLeavesLaterUpdate(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		first, second := f.NewRouter("first"), f.NewRouter("second")
		firstErr := make(chan error, 1)
		go func() {
			isFirstTry := true
			_, err := admin.UpdateSettings(f.ctx, first, func(settings *protocol.Settings) {
				settings.IsRebalancingPaused = true
				if isFirstTry {
					for _, node := range f.ListNodes(config.RoleMetadata) {
						f.Network.Block(node.Config.Name, "first")
					}
				}
				isFirstTry = false
			})
			firstErr <- err
		}()
		isPaused := func() bool {
			view, err := second.Refresh(f.ctx)
			require.NoError(t, err)
			return view.Settings().IsRebalancingPaused
		}
		require.Eventually(t, isPaused, time.Minute, 10*time.Millisecond)
		resumeRebalancing := func(settings *protocol.Settings) { settings.IsRebalancingPaused = false }
		_, err := admin.UpdateSettings(f.ctx, second, resumeRebalancing)
		require.NoError(t, err)
		f.Network.ResetConnections("first")
		f.Network.Heal()
		require.ErrorIs(t, <-firstErr, admin.ErrOutcomeUnknown)
		require.False(t, isPaused())
	})
}

// runWithLostReply returns the result of change, whose reply is lost. overtake runs once isApplied holds for the
// bucket with the given name, and before the client's retry.
func (f *fixture) runWithLostReply(
	name string, change func(*client.Client) error, isApplied func(client.BucketInfo) bool, overtake func(),
) error {
	const host = "first"
	store := f.newClient(host)
	_, err := store.GetBucket(f.ctx, bucket)
	require.NoError(f.t, err)
	for _, node := range f.ListNodes(config.RoleMetadata) {
		f.Network.SetDelay(node.Config.Name, host, 100*time.Millisecond)
	}
	results := make(chan error, 1)
	go func() { results <- change(store) }()
	require.Eventually(f.t, func() bool {
		info, err := f.store.GetBucket(f.ctx, name)
		return (err == nil) && isApplied(info)
	}, time.Minute, time.Millisecond)
	f.Network.Isolate(host)
	f.Network.ResetConnections(host)
	overtake()
	f.Network.Heal()
	return <-results
}

func TestOvertakenBucketUpdateWithLostReplyHasUnknownOutcome(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		setRetention := func(store *client.Client, retention time.Duration) error {
			update := client.BucketUpdate{Retention: &retention, MayShortenRetention: true}
			return store.UpdateBucket(f.ctx, bucket, update)
		}
		err := f.runWithLostReply(bucket,
			func(store *client.Client) error { return setRetention(store, time.Hour) },
			func(info client.BucketInfo) bool { return info.Retention == time.Hour },
			func() { require.NoError(t, setRetention(f.store, 2*time.Hour)) },
		)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, client.ErrPreconditionFailed)
		info, err := f.store.GetBucket(f.ctx, bucket)
		require.NoError(t, err)
		require.Equal(t, 2*time.Hour, info.Retention)
	})
}

func TestOvertakenBucketCreationWithLostReplyHasUnknownOutcome(t *testing.T) {
	const name = "scratch"
	runInCluster(t, func(t *testing.T, f *fixture) {
		createBucket := func(store *client.Client) error {
			return store.CreateBucket(f.ctx, name, client.BucketOptions{})
		}
		err := f.runWithLostReply(name, createBucket, func(client.BucketInfo) bool { return true }, func() {
			require.NoError(t, f.store.DeleteBucket(f.ctx, name))
			require.NoError(t, createBucket(f.store))
		})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.ErrorIs(t, createBucket(f.store), client.ErrBucketExists)
	})
}
