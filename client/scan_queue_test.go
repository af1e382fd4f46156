package client_test

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const scanTestTimeout = 3 * time.Second

type scanDelay = func(serverName string, yield func() error) error

// scanFixture controls the duration of the metadata servers' listings, batched lookups and member lists.
type scanFixture struct {
	*fixture
	delay     atomic.Pointer[scanDelay]
	scanCount atomic.Int64
}

// runWithScanDelays gives f.store a timeout of scanTestTimeout.
func runWithScanDelays(t *testing.T, shardCount, revision uint32, test func(t *testing.T, f *scanFixture)) {
	s := &scanFixture{}
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = shardCount
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			environment.Revision = revision
			environment.DelayScan = func(yield func() error) error {
				s.scanCount.Add(1)
				delay := s.delay.Load()
				if delay == nil {
					return nil
				}
				return (*delay)(name, yield)
			}
		}
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		clientConfig := f.NewClientConfig("command")
		clientConfig.Timeout = scanTestTimeout
		var err error
		f.store, err = client.New(clientConfig)
		require.NoError(t, err)
		defer f.store.Close()
		f.ctx = context.WithoutCancel(f.ctx)
		s.fixture = f
		test(t, s)
	})
}

func (f *scanFixture) setDelay(delay scanDelay) { f.delay.Store(&delay) }

// runSlices occupies a slot for duration, in slices.
func runSlices(duration time.Duration, yield func() error) (err error) {
	for endTime := time.Now().Add(duration); (err == nil) && time.Now().Before(endTime); {
		time.Sleep(100 * time.Millisecond)
		err = yield()
	}
	return err
}

func TestRunCommandsWaitWhileTheirServerMakesProgress(t *testing.T) {
	runWithScanDelays(t, 1, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		f.setDelay(func(_ string, yield func() error) error { return runSlices(scanTestTimeout+time.Second, yield) })
		_, err := f.publishRun(writeUniformRun(t, 8, 100), "run")
		require.NoError(t, err)
		_, err = f.store.Verify(f.ctx, bucket, "run", client.VerifyOptions{})
		require.NoError(t, err)
		_, err = f.store.Download(f.ctx, bucket, "run", filepath.Join(t.TempDir(), "run"), client.DownloadOptions{})
		require.NoError(t, err)
		require.Equal(t, 9, f.countKeys(bucket))
		deleted, err := f.store.DeletePrefix(f.ctx, bucket, "run", client.DeletePrefixOptions{})
		require.NoError(t, err)
		require.Equal(t, 9, deleted.ObjectCount)

		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		_, err = f.store.ListPage(ctx, bucket, client.ListOptions{})
		require.ErrorIs(t, err, context.DeadlineExceeded, "progress does not extend the caller's deadline")
	})
}

func TestListingTimesOutWithoutProgress(t *testing.T) {
	for name, test := range map[string]struct {
		startFault  func(f *scanFixture)
		maxDuration time.Duration
	}{
		"hung read": {func(f *scanFixture) {
			f.setDelay(func(string, func() error) error {
				time.Sleep(2 * scanTestTimeout)
				return nil
			})
		}, scanTestTimeout},
		"dead cluster": {func(f *scanFixture) {
			for _, server := range f.ListNodes(config.RoleMetadata) {
				server.Kill()
			}
		}, scanTestTimeout},
		"each request fails after its wait": {func(f *scanFixture) {
			f.setDelay(func(_ string, yield func() error) error {
				_ = runSlices(scanTestTimeout/2, yield)
				return protocol.Errorf(protocol.Code_UNAVAILABLE, "the read has failed")
			})
		}, 3 * scanTestTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runWithScanDelays(t, 1, protocol.Revision5, func(t *testing.T, f *scanFixture) {
				f.countKeys(bucket)
				test.startFault(f)
				startTime := time.Now()
				_, err := f.store.ListPage(f.ctx, bucket, client.ListOptions{})
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				require.NotErrorIs(t, err, context.Canceled)
				require.LessOrEqual(t, time.Since(startTime), test.maxDuration)
				require.GreaterOrEqual(t, time.Since(startTime), scanTestTimeout)
			})
		})
	}
}

func TestRunCommandsSendFewScansToEachServer(t *testing.T) {
	const shardCount, fileCount = 16, 1200
	runWithScanDelays(t, shardCount, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		serverCount := int64(len(f.ListNodes(config.RoleMetadata)))
		directory := writeUniformRun(t, fileCount, 1)
		// A command has up to stepCount steps for each server, and asks one server for its grant.
		requireFewScans := func(command string, stepCount int64, err error) {
			require.NoError(t, err)
			assert.LessOrEqual(t, f.scanCount.Swap(0), stepCount*serverCount+1, command)
		}
		_, err := f.publishRun(directory, "run")
		requireFewScans("publish with a write grant", 3, err)
		creator := f.newClientWithGrants("creator", admin.Grant{Bucket: bucket, CanCreate: true})
		_, err = creator.Publish(f.ctx, directory, bucket, "staged", client.PublishOptions{})
		// The fourth step finds the members that were lost before the commit.
		requireFewScans("publish with a create grant", 4, err)
		_, err = f.store.DeletePrefix(f.ctx, bucket, "run", client.DeletePrefixOptions{})
		requireFewScans("removal", 3, err)
	})
}

func TestMemberListHasEveryPageOfEachShard(t *testing.T) {
	for _, revision := range []uint32{protocol.Revision4, protocol.Revision5} {
		t.Run(fmt.Sprint("revision ", revision), func(t *testing.T) {
			runWithScanDelays(t, 16, revision, func(t *testing.T, f *scanFixture) {
				// One server leads at least 6 shards. Each has two pages, and 4 pages fill a response.
				keys := make([]string, 16*1100)
				for index := range keys {
					keys[index] = fmt.Sprint("run/", index)
				}
				resumed := f.stageEmptyMembers("run/", keys)
				for _, key := range keys {
					_, isStaged := resumed.GetContent(key)
					require.True(t, isStaged, key)
				}
			})
		})
	}
}

func TestLeadershipMoveFailsNoQueuedRead(t *testing.T) {
	runWithScanDelays(t, 6, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		_, keys := f.publishTiles(60)
		leader := f.getShardLeader(keys[0]).Config.Name
		setLinks := func(change func(from, to string)) {
			for _, server := range f.ListNodes(config.RoleMetadata) {
				change(server.Config.Name, leader)
				change(leader, server.Config.Name)
			}
		}
		var isMoved atomic.Bool
		f.setDelay(func(serverName string, yield func() error) error {
			if (serverName != leader) || isMoved.Swap(true) {
				return nil
			}
			setLinks(f.Network.Block)
			err := runSlices(3*scanTestTimeout, yield)
			// The former leader still has this key, and must not answer for it.
			assert.NoError(t, f.deleteKey(keys[0]))
			return err
		})
		visitCounts := make([]atomic.Int64, len(keys))
		objects := f.store.GetObjectClient()
		err := objects.StatBatch(f.ctx, bucket, keys, false, func(index int, state objectio.KeyState) {
			visitCounts[index].Add(1)
			assert.Equal(t, index == 0, state.Info.Version == 0, keys[index])
		})
		require.NoError(t, err)
		for index := range keys {
			require.EqualValues(t, 1, visitCounts[index].Load(), keys[index])
		}
	})
}

func TestQueuedListingOutlastsASilenceAndEndsWithItsCaller(t *testing.T) {
	runWithScanDelays(t, 1, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		f.countKeys(bucket)
		leader := f.getShardLeader("key").Config.Name
		var runningCount atomic.Int64
		f.setDelay(func(_ string, yield func() error) error {
			runningCount.Add(1)
			defer runningCount.Add(-1)
			return runSlices(2*scanTestTimeout, yield)
		})
		f.scanCount.Store(0)
		time.AfterFunc(1500*time.Millisecond, func() { f.Network.Block(leader, "command") })
		time.AfterFunc(3*time.Second, f.Network.Heal)
		f.countKeys(bucket)
		require.EqualValues(t, 1, f.scanCount.Load(), "the request was repeated")

		ctx, cancel := context.WithCancel(f.ctx)
		time.AfterFunc(time.Second, cancel)
		_, err := f.store.ListPage(ctx, bucket, client.ListOptions{})
		require.ErrorIs(t, err, context.Canceled)
		time.Sleep(time.Second)
		require.Zero(t, runningCount.Load(), "the server still runs the cancelled request")
	})
}

func TestQueryOfOneShardOutlastsSeveralLeadershipMoves(t *testing.T) {
	runWithScanDelays(t, 1, protocol.Revision5, func(t *testing.T, f *scanFixture) {
		upload, err := f.store.GetObjectClient().OpenRunUpload(f.ctx, bucket, "run/")
		require.NoError(t, err)
		var moveCount atomic.Int64
		f.setDelay(func(leader string, yield func() error) error {
			if moveCount.Add(1) > 2 {
				return nil
			}
			for _, server := range f.ListNodes(config.RoleMetadata) {
				f.Network.Block(server.Config.Name, leader)
				f.Network.Block(leader, server.Config.Name)
			}
			err := runSlices(2*time.Second, yield)
			f.Network.Heal()
			return cmp.Or(err, runSlices(scanTestTimeout, yield))
		})
		mayDelete, err := upload.MayDelete(f.ctx, "run/manifest.json")
		require.NoError(t, err)
		require.True(t, mayDelete)
		require.EqualValues(t, 3, moveCount.Load())
	})
}
