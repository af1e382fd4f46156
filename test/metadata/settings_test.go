package metadata_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const fullStripeSize = 300_001

func configureSettingsChange(options *simcluster.Options) {
	configureShortTimers(options)
	options.Settings.RepairDelay.Duration = 20 * time.Second
	options.StorageCount = 12
}

func (f *fixture) changeSettings(modify func(*protocol.Settings)) {
	_, err := admin.UpdateSettingsWithForce(f.t.Context(), f.router, true, modify)
	require.NoError(f.t, err)
}

func (f *fixture) changeCoding(dataCount, parityCount uint32, recodesAllBuckets bool) {
	f.changeSettings(func(settings *protocol.Settings) {
		settings.DataFragmentCount = dataCount
		settings.ParityFragmentCount = parityCount
		settings.RecodesAllBuckets = recodesAllBuckets
	})
}

func (f *fixture) waitForRedundancy(isReached func(admin.Redundancy) bool) {
	f.WaitUntil(3*time.Minute, func() error {
		status, err := f.GetStatus()
		if (err == nil) && !isReached(status.Redundancy) {
			return fmt.Errorf("the redundancy is %+v", status.Redundancy)
		}
		return err
	})
}

func (f *fixture) waitForMinStoredParityCount(expectedCount uint32) {
	f.waitForRedundancy(func(r admin.Redundancy) bool { return r.MinStoredParityCount == expectedCount })
}

func TestToleranceRisesOnlyOnceEveryStripeIsRecoded(t *testing.T) {
	runSimulation(t, configureSettingsChange, func(t *testing.T, f *fixture) {
		f.putObject("old", fullStripeSize)
		f.changeCoding(8, 3, false)
		time.Sleep(time.Minute)
		f.putObject("new", fullStripeSize)
		require.Equal(t, []string{"4+2"}, f.listCodings("old"))
		require.Equal(t, []string{"8+3"}, f.listCodings("new"))
		f.waitForRedundancy(func(r admin.Redundancy) bool {
			return (r.MinStoredParityCount == 2) && (r.LowParityStripeCount == 1) && (r.StripeCount == 2)
		})
		startMaintenance := func(name string) error {
			selector := admin.NodeSelector{Kind: "node", Label: name}
			_, err := admin.SetMaintenance(t.Context(), f.router, selector, time.Hour, false)
			return err
		}
		f.waitForHealthyStatus()
		names := f.listStripeNodes("old")[:3]
		require.NoError(t, errors.Join(startMaintenance(names[0]), startMaintenance(names[1])))
		require.ErrorContains(t, startMaintenance(names[2]), "a stripe tolerates 2")

		f.changeCoding(8, 3, true)
		f.waitForMinStoredParityCount(3)
		require.NoError(t, startMaintenance(names[2]))
		for _, name := range f.listStripeNodes("old")[:3] {
			f.GetNode(name).Kill()
		}
		f.requireContents()

		f.changeCoding(4, 2, true)
		f.waitForMinStoredParityCount(2)
		time.Sleep(time.Minute)
		require.Equal(t, []string{"4+2"}, f.listCodings("new"))
		f.requireContents()
	})
}

func TestStripeOfEarlierCodingCommitsOnlyDuringTheGracePeriod(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureSettingsChange(options)
		options.Settings.StageTimeout.Duration = time.Hour
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		stageObject := func(key string) *client.StagedObject {
			source := bytes.NewReader(make([]byte, fullStripeSize))
			staged, err := f.store.Stage(t.Context(), bucketName, key, source, client.PutOptions{})
			require.NoError(t, err)
			return staged
		}
		early, late := stageObject("early"), stageObject("late")
		// The collectors still wait for an hour, but the grace period is short.
		f.changeSettings(func(settings *protocol.Settings) { settings.StageTimeoutMs = 2000 })
		f.changeSettings(func(settings *protocol.Settings) { settings.ParityFragmentCount = 3 })
		f.changeSettings(func(settings *protocol.Settings) { settings.StageTimeoutMs = 3_600_000 })
		time.Sleep(time.Second)
		committed, err := early.Commit(t.Context(), client.CommitOptions{})
		require.NoError(t, err)

		time.Sleep(10 * time.Second)
		_, err = late.Commit(t.Context(), client.CommitOptions{})
		require.ErrorIs(t, err, client.ErrAttemptExpired)
		require.ErrorContains(t, err, "2 parity fragments, expected 3")
		repeated, err := early.Commit(t.Context(), client.CommitOptions{})
		require.NoError(t, err)
		require.Equal(t, committed.Version, repeated.Version)
	})
}

// callbackReader is empty, and calls the function when it is read.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestUploadFromPipeSpansALowerDataFragmentCount(t *testing.T) {
	runSimulation(t, configureSettingsChange, func(t *testing.T, f *fixture) {
		content := bytes.Repeat([]byte("0123456789abcdefg"), 2<<20)
		const changeOffset = 17 << 20
		lowerCoding := callbackReader(func() {
			f.changeCoding(2, 3, false)
			time.Sleep(time.Second)
		})
		source := io.MultiReader(
			bytes.NewReader(content[:changeOffset]), lowerCoding, bytes.NewReader(content[changeOffset:]),
		)
		_, err := f.store.Put(t.Context(), bucketName, "key", source, client.PutOptions{})
		require.NoError(t, err)
		codings := f.listCodings("key")
		require.Equal(t, []string{"2+3"}, slices.Compact(codings[1:]))
		f.contents["key"] = content
		f.requireContents()
	})
}

func TestPutOfOneStripeSpansALowerDataFragmentCount(t *testing.T) {
	runSimulation(t, configureSettingsChange, func(t *testing.T, f *fixture) {
		content := testutil.GenerateBytes(protocol.MaxFragmentBytes + 100_000)
		lowerCoding := callbackReader(func() {
			f.changeCoding(1, 3, false)
			time.Sleep(time.Second)
			_, err := f.store.GetBucket(t.Context(), bucketName)
			require.NoError(t, err)
		})
		source := io.MultiReader(bytes.NewReader(content), lowerCoding)
		_, err := f.store.Put(t.Context(), bucketName, "key", source, client.PutOptions{})
		require.NoError(t, err)
		require.Equal(t, []string{"1+3", "1+3"}, f.listCodings("key"))
		f.contents["key"] = content
		f.requireContents()
	})
}

// The index alone gives a stripe with one lost fragment the priority of the cluster's m.
func TestStripeWithMoreParityThanTheClusterIsRepaired(t *testing.T) {
	runSimulation(t, configureSettingsChange, func(t *testing.T, f *fixture) {
		f.putObject("key", fullStripeSize)
		f.setCoding(wideCoding, 0)
		time.Sleep(2 * time.Minute)
		require.Equal(t, []string{"6+3"}, f.listCodings("key"))
		lostName := f.listStripeNodes("key")[0]
		f.GetNode(lostName).Kill()
		time.Sleep(time.Minute)
		require.NotContains(t, f.listStripeNodes("key"), lostName)
	})
}

func TestStripesFollowATighterRackRule(t *testing.T) {
	rackCount := 2
	configure := func(options *simcluster.Options) {
		configureSettingsChange(options)
		options.StorageCount = 6
		serverCount := 0
		options.ConfigureServer = func(server *config.Server) {
			serverCount++
			server.Rack = fmt.Sprint("rack-", serverCount%rackCount)
			if server.Name == "storage-7" || server.Name == "storage-8" {
				server.Rack = "rack-new"
			}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 10)
		tightenRule := func(settings *protocol.Settings) {
			settings.MaxFragmentsPerRack = 2
			settings.IsRebalancingPaused = true
		}
		_, err := admin.UpdateSettings(t.Context(), f.router, tightenRule)
		require.ErrorContains(t, err, "the coding needs 6 storage machines, but the cluster has 4")

		f.changeSettings(func(settings *protocol.Settings) { settings.IsRebalancingPaused = true })
		f.AddNode(config.RoleStorage)
		f.AddNode(config.RoleStorage)
		f.waitForHealthyStatus()
		f.changeSettings(tightenRule)
		f.waitForHealthyStatus()
		view := f.refreshView()
		for key := range f.contents {
			countsByRack := map[string]int{}
			for _, name := range f.listStripeNodes(key) {
				countsByRack[view.NodeByName(name).Rack]++
			}
			require.Equal(t, map[string]int{"rack-0": 2, "rack-1": 2, "rack-new": 2}, countsByRack)
		}
		f.requireContents()
	})
}

// The shard's copy has stripes that were placed without the rack limit of the control group's earlier copy.
func TestRecoveryThatLosesAHigherRackLimitChecksTheStripes(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureSettingsChange(options)
		options.Settings.MaxFragmentsPerRack = 2
		options.ConfigureServer = func(server *config.Server) { server.Rack = getZone(server.Name) }
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.waitForHealthyStatus()
		backup := f.copySkewedGroups(func() {
			f.changeSettings(func(settings *protocol.Settings) { settings.MaxFragmentsPerRack = 0 })
			powerOffNodes(f.listZoneServers("zone-0")[1:])
			time.Sleep(10 * time.Second)
			f.putFullStripes("key-", 10)
			f.startNodes(f.listZoneServers("zone-0")[1:]...)
			f.waitForHealthyStatus()
		}, func(groupID protocol.GroupID) bool { return groupID == protocol.ControlGroupID })
		f.restoreWithoutCachedMaps(backup)
		require.True(t, f.waitForHealthyStatus().Survival.Rack.KeepsReads)
		require.EqualValues(t, 2, f.refreshView().Settings().MaxFragmentsPerRack)
		powerOffNodes(f.listZoneServers("zone-1"))
		f.requireContents()
	})
}

// The shards' copies have 4+1 stripes, and the control group's earlier copy records only 4+2.
func TestRecoveryThatLosesACodingChangeOverstatesNoTolerance(t *testing.T) {
	runSimulation(t, configureSettingsChange, func(t *testing.T, f *fixture) {
		f.waitForHealthyStatus()
		backup := f.copySkewedGroups(func() {
			f.changeCoding(4, 1, false)
			time.Sleep(5 * time.Second)
			f.putFullStripes("key-", 3)
		}, func(groupID protocol.GroupID) bool { return groupID == protocol.ControlGroupID })
		f.restoreWithoutCachedMaps(backup)
		f.WaitUntil(time.Minute, func() error {
			status, err := f.GetStatus()
			if err != nil {
				return err
			}
			require.EqualValues(t, 2, status.Redundancy.ParityFragmentCount)
			require.EqualValues(t, 1, status.Redundancy.MinStoredParityCount)
			require.LessOrEqual(t, status.Survival.StorageMachineCount, 1)
			if !status.Details.Map.Settings.StoredCodings.IsCounted {
				return errors.New("the shards have not yet counted their codings")
			}
			return nil
		})
		require.NoError(t, f.confirmRecovery(false))
		f.changeCoding(4, 2, true)
		f.waitForMinStoredParityCount(2)
	})
}

func TestJointConfigurationToleratesWhatTheOutgoingVotersDo(t *testing.T) {
	configure := func(options *simcluster.Options) { options.MetadataCount = 5 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.waitForHealthyStatus()
		// The delay makes each joint configuration outlast several polls.
		for _, sender := range f.listMetadataNodes() {
			for _, receiver := range f.listMetadataNodes() {
				f.Network.SetDelay(sender.Config.Name, receiver.Config.Name, 20*time.Millisecond)
			}
		}
		f.changeSettings(func(settings *protocol.Settings) { settings.ReplicaCount = 5 })
		nodes := f.refreshView().Nodes()
		var jointGroup *protocol.GroupStatus
		for deadline := time.Now().Add(time.Minute); jointGroup == nil; time.Sleep(10 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "no leader has reported a joint configuration")
			for _, result := range admin.PollServers(t.Context(), f.router.Pool(), nodes) {
				for _, report := range result.Heartbeat.GetGroups() {
					if (len(report.OutgoingVoterIds) == 3) && (len(report.HealthyVoterIds) == 5) {
						jointGroup = &protocol.GroupStatus{GroupId: report.GroupId, Report: report}
					}
				}
			}
		}
		status := f.waitForHealthyStatus()
		require.Equal(t, 2, status.Survival.MetadataMachineCount)

		// In a status of that moment, the groups that still had three voters could hide this one's tolerance.
		for index, group := range status.Details.Groups {
			if group.GroupId == jointGroup.GroupId {
				status.Details.Groups[index] = jointGroup
			}
		}
		status.Details.Map.Settings.IsChangingReplicaCount = true
		status = admin.Summarize(status.Details)
		require.Equal(t, 1, status.Survival.MetadataMachineCount)
		require.EqualValues(t, 1, status.Redundancy.PendingGroupCount)
	})
}

func TestReplicaCountRisesAndFalls(t *testing.T) {
	configure := func(options *simcluster.Options) { options.MetadataCount = 5 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		for step, replicaCount := range []uint32{5, 3, 1, 5} {
			f.changeSettings(func(settings *protocol.Settings) { settings.ReplicaCount = replicaCount })
			selector := admin.NodeSelector{Kind: "node", Label: "metadata-1"}
			_, err := admin.SetMaintenance(t.Context(), f.router, selector, time.Hour, false)
			require.Error(t, err)
			f.putObject(strings.Repeat("k", step+1), stripedSize)
			f.waitForHealthyStatus()
			for _, group := range f.refreshView().Groups() {
				require.Len(t, group.Replicas, int(replicaCount))
			}
			f.requireContents()
		}
		for _, node := range f.listMetadataNodes()[:2] {
			node.Kill()
		}
		f.putObjects()
		f.requireContents()
	})
}

func TestRecoveryFromBeforeTheRecodingCountsTheCodingsAgain(t *testing.T) {
	runSimulation(t, configureSettingsChange, func(t *testing.T, f *fixture) {
		f.putFullStripes("key-", 10)
		backup := f.copyMetadata()
		f.changeCoding(8, 3, true)
		f.waitForMinStoredParityCount(3)

		f.restoreMetadata(backup)
		f.waitForHealthyStatus()
		f.requireContents()
		require.NoError(t, f.confirmRecovery(false))
		f.waitForMinStoredParityCount(3)
		for key := range f.contents {
			require.Regexp(t, `\+3$`, f.listCodings(key)[0])
		}
	})
}

// A node's command carries no placement epoch, like one that was checked before the fence and delayed.
func TestCensusFencesALeaderWithAnEarlierMap(t *testing.T) {
	runSimulation(t, configureSettingsChange, func(t *testing.T, f *fixture) {
		f.putObject("key", fullStripeSize)
		router := f.NewNodeRouter("node")
		lookup := &protocol.LookupRequest{BucketId: f.bucketID, Key: "key", Length: 1, AcceptsSpans: true}
		found := &protocol.LookupResponse{}
		request := rpc.Request{Method: protocol.Method_LOOKUP, Message: lookup, Response: found}
		require.NoError(t, router.CallGroup(t.Context(), f.computeShardID("key"), request))
		stripe := found.Spans[0].Stripe
		attemptID := bytes.Clone(stripe.AttemptId)
		attemptID[len(attemptID)-1]++
		replace := &protocol.ReplaceFragments{
			Expected: stripe, AttemptId: attemptID, FragmentIndexes: []uint32{0}, DiskIds: stripe.DiskIds[:1],
		}
		f.changeCoding(4, 3, false)
		time.Sleep(time.Minute)
		_, err := f.proposeCommand(router, &protocol.Command{
			Key: "key", Operation: &protocol.Command_ReplaceFragments{ReplaceFragments: replace},
		})
		require.ErrorContains(t, err, "was checked at epoch 0")
	})
}

// The change falls between a pack's cut and its staging.
func TestPlannedPacksFollowALowerDataFragmentCount(t *testing.T) {
	configure := func(options *simcluster.Options) {
		configureSettingsChange(options)
		options.Settings.ShardCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		store := f.NewObjectClient("packer")
		content := testutil.GenerateBytes(objectio.MaxMemberBytes - 1)
		var window objectio.PackWindow
		// putPack calls onRead for each member.
		putPack := func(prefix string, memberCount int, onRead func()) (keys []string) {
			var entries []objectio.PackEntry
			for index := range memberCount {
				keys = append(keys, fmt.Sprint(prefix, index))
				entries = append(entries, objectio.PackEntry{Key: keys[index], Size: len(content)})
			}
			plans, err := store.PlanPacks(t.Context(), bucketName, entries)
			require.NoError(t, err)
			require.Len(t, plans, 1)
			read := func(
				_ context.Context, _ objectio.PackEntry, destination []byte, _ *objectio.PutOptions,
			) (objectio.Checksum, error) {
				onRead()
				copy(destination, content)
				return xxh3.Hash128(content).Bytes(), nil
			}
			consume := func(_ []objectio.PackEntry, results []objectio.MemberResult) (err error) {
				for _, result := range results {
					err = errors.Join(err, result.Err)
				}
				return err
			}
			require.NoError(t, store.PutPlan(t.Context(), &window, plans[0], 0, read, consume))
			return keys
		}
		putPack("window-growth-", 6, func() {})
		keys := putPack("key-", 6, sync.OnceFunc(func() {
			f.changeCoding(1, 3, false)
			_, err := store.RefreshView(t.Context())
			require.NoError(t, err)
		}))
		for _, key := range keys {
			require.Equal(t, []string{"1+3"}, f.listCodings(key))
			f.contents[key] = content
		}
		f.requireContents()
	})
}
