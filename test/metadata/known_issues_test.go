//go:build known

package metadata_test

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueRecoveryRefusesAfterTermStartEviction(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.loseMajorityWithEvictedTermStart()
		err := f.recoverGroups(nil)
		if err != nil {
			require.ErrorContains(t, err, "--accept-unverified-writes")
		}
		testutil.RequireKnownIssue(t, err != nil, "recover refuses the survivor")
	})
}

// The control group keeps its majority, so it replaces the witness that starts late after a power failure.
func TestKnownIssueRecoveryRefusesAfterLateWitnessWasReplaced(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 5
		options.StorageCount = 8
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		members := f.listWitnessNodes()
		shardID, survivor, followers := f.findShardOutsideControlMajority()
		powerOffNodes(followers)
		key := f.makeKeyInShard("key-", shardID)
		_, err := f.store.Put(f.newContext(3*time.Second), bucketName, key, strings.NewReader("a"), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		survivor.PowerOff()
		powerOffNodes(members)
		f.startNodes(members[1:]...)
		f.emptyNodes(followers...)
		f.startNodes(survivor)
		time.Sleep(time.Minute)
		f.startNodes(members[0])
		time.Sleep(time.Minute)

		err = f.recoverGroups(nil)
		if err != nil {
			require.ErrorContains(t, err, "the witnesses may have lost term starts")
		}
		testutil.RequireKnownIssue(t, err != nil, "recover refuses although every storage server runs")
	})
}

// findShardOutsideControlMajority returns a shard without whose followers the control group keeps its majority.
func (f *fixture) findShardOutsideControlMajority() (protocol.ShardID, *simcluster.Node, []*simcluster.Node) {
	controlNodes := f.listReplicaNodes(protocol.ControlGroupID)
	for shardID := range protocol.ShardID(f.refreshView().Settings().ShardCount) {
		leader := f.GetLeader(shardID)
		isLeader := func(node *simcluster.Node) bool { return node == leader }
		followers := slices.DeleteFunc(f.listReplicaNodes(shardID), isLeader)
		isFollower := func(node *simcluster.Node) bool { return slices.Contains(followers, node) }
		if len(slices.DeleteFunc(slices.Clone(controlNodes), isFollower)) > len(controlNodes)/2 {
			return shardID, leader, followers
		}
	}
	f.t.Fatal("the followers of each shard hold a majority of the control group")
	return 0, nil, nil
}

// Every witness answers, and has the same state as after a power failure without the abort.
func TestKnownIssueOldCopiesOfAllHoldersLetAbortedWriteCommit(t *testing.T) {
	for name, configure := range map[string]func(*simcluster.Options){"default": nil, "1+1": useCoding(1, 1)} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				rollBack := f.cloneWitnessDisks()
				survivor, holders := f.abortWriteWithBareQuorum()
				f.loseAllMetadataExcept(survivor)
				f.clearStorageFaults()
				rollBack(holders)
				require.NoError(t, f.recoverGroups(nil))
				_, err := f.store.Stat(t.Context(), bucketName, abortedKey)
				testutil.RequireKnownIssue(t, err == nil, "the aborted put has committed")
			})
		})
	}
}

// The clocks of the first metadata servers stand still during the recovery, and those servers reach only one client.
func TestKnownIssuePausedClocksKeepGenerationLease(t *testing.T) {
	var pausedAt atomic.Pointer[time.Time]
	readClock := func() time.Time { return *cmp.Or(pausedAt.Load(), new(time.Now())) }
	configure := func(options *simcluster.Options) {
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			if strings.HasPrefix(name, config.RoleMetadata) && (pausedAt.Load() == nil) {
				environment.WallClock, environment.LeaseClock = readClock, readClock
			}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putObject("key", 100)
		options := f.newRecoveryOptions(f.copyMetadata())
		oldNodes := f.listMetadataNodes()
		replacement := f.AddStoppedNode(config.RoleMetadata)
		options.Addresses = append(options.Addresses, replacement.Config.Address)
		otherHosts := append(listHostNames(f.ListNodes(config.RoleStorage)...), replacement.Config.Name, operatorHost)
		f.separateHosts(append(listHostNames(oldNodes...), "client"), otherHosts)
		pausedAt.Store(new(time.Now()))
		f.startNodes(replacement)
		require.NoError(t, recovery.RecoverGroups(t.Context(), options))

		clientConfig := f.NewClientConfig(operatorHost)
		clientConfig.MetadataAddresses = []string{replacement.Config.Address}
		store, err := client.New(clientConfig)
		require.NoError(t, err)
		defer store.Close()
		latest, err := store.Put(t.Context(), bucketName, "key", strings.NewReader("later"), client.PutOptions{})
		require.NoError(t, err)
		info, err := f.store.Stat(t.Context(), bucketName, "key")
		testutil.RequireKnownIssue(t, (err == nil) && (info.Version < latest.Version), "a read returns an old version")
	})
}

func TestKnownIssueEmptyClusterWithAStripeOfServersDeniesBucket(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 14 }, func(t *testing.T, f *fixture) {
		f.putObjects()
		f.disconnectOriginalClients()
		powerOffNodes(f.ListNodes(config.RoleStorage))
		f.formEmptyCluster()
		f.emptyStorageServers(0, 6)
		_, err := f.NewClient("new-client").Stat(t.Context(), bucketName, "key-0")
		require.Error(t, err)
		testutil.RequireKnownIssue(t, errors.Is(err, client.ErrBucketNotFound), "the saved bucket is not found")
	})
}
