package metadata_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// startPutBursts starts 10 puts every 10 ms, and ignores their results, until the returned function is called.
func (f *fixture) startPutBursts() (stop func()) {
	const burstInterval = 10 * time.Millisecond
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	writers.Go(func() {
		for keyIndex := 0; ctx.Err() == nil; keyIndex++ {
			time.Sleep(time.Until(time.Now().Truncate(burstInterval).Add(burstInterval)))
			key := fmt.Sprint("burst-", keyIndex)
			for range 10 {
				writers.Go(func() {
					_, _ = f.store.Put(ctx, bucketName, key, strings.NewReader("content"), client.PutOptions{})
				})
			}
		}
	})
	return func() {
		cancel()
		writers.Wait()
	}
}

// A follower is drained under write load, and the leader, one of four metadata servers, then loses power and stays
// down. The leader's links to the remaining replicas are slow, so the removed replica learns of its removal first.
func TestShardSurvivesLeaderLossDuringDrain(t *testing.T) {
	for delay := 1105 * time.Millisecond; delay < 1400*time.Millisecond; delay += 10 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runSimulation(t, func(options *simcluster.Options) {
				options.MetadataCount = 4
				options.Settings.ShardCount = 1
			}, func(t *testing.T, f *fixture) { loseLeaderDuringDrain(t, f, delay) })
		})
	}
}

func loseLeaderDuringDrain(t *testing.T, f *fixture, delay time.Duration) {
	f.putObject("saved", 7)
	time.Sleep(10 * time.Second)
	leader := f.GetLeader(0)
	controlLeader := f.GetLeader(protocol.ControlGroupID)
	view := f.refreshView()
	var drainedName string
	for _, replica := range view.Group(0).Replicas {
		name := view.Node(replica.NodeID()).Name
		if name != leader.Config.Name && (drainedName == "" || name != controlLeader.Config.Name) {
			drainedName = name
		}
	}
	for _, other := range f.listOtherMetadataNodes(leader) {
		if other.Config.Name != drainedName {
			f.Network.SetDelay(leader.Config.Name, other.Config.Name, 100*time.Millisecond)
		}
	}
	require.NoError(t, admin.DrainNode(t.Context(), f.NewRouter("operator"), drainedName))
	stopPuts := f.startPutBursts()
	time.Sleep(delay)
	leader.PowerOff()
	time.Sleep(2 * time.Second)
	stopPuts()
	_, err := f.readObject(f.newContext(time.Minute), "saved")
	require.NoError(t, err, "after the loss of only %s, with %s draining", leader.Config.Name, drainedName)
	f.requireContents()
}

// The control group's leader is drained, so its replicas of that group and of the shards move. Each server in turn
// loses power at a random time of those moves. With more than one replica the cluster must serve without it.
func TestDrainSurvivesPowerLossOfAnyServer(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		for serverIndex := range replicaCount + 1 {
			t.Run(fmt.Sprintf("replicas=%d server=%d", replicaCount, serverIndex), func(t *testing.T) {
				runSimulation(t, func(options *simcluster.Options) {
					options.MetadataCount = replicaCount + 1
					options.Settings.ReplicaCount = uint32(replicaCount)
				}, func(t *testing.T, f *fixture) { loseServerDuringDrain(t, f, f.listMetadataNodes()[serverIndex]) })
			})
		}
	}
}

func loseServerDuringDrain(t *testing.T, f *fixture, lost *simcluster.Node) {
	const linkDelay = 30 * time.Millisecond // A move then takes about 20 times as long.
	f.putObjects()
	drained := f.GetLeader(protocol.ControlGroupID)
	for _, node := range f.listMetadataNodes() {
		for _, other := range f.listOtherMetadataNodes(node) {
			f.Network.SetDelay(node.Config.Name, other.Config.Name, linkDelay)
		}
	}
	require.NoError(t, admin.DrainNode(t.Context(), f.router, drained.Config.Name))
	replicaCount := int(f.router.View().Settings().ReplicaCount)
	for view := f.router.View(); len(view.Group(protocol.ControlGroupID).Replicas) == replicaCount; {
		var err error
		view, err = f.router.WaitForView(f.newContext(time.Minute), view.Epoch()+1)
		require.NoError(t, err)
	}
	delay := rand.N(25 * linkDelay)
	t.Logf("%s loses power %s after the move from %s began", lost.Config.Name, delay, drained.Config.Name)
	time.Sleep(delay)
	lost.PowerOff()
	time.Sleep(10 * time.Second)
	if replicaCount > 1 {
		f.refreshView()
		f.requireContents()
		f.putObjects()
	}
	f.startNodes(lost)
	f.WaitUntil(time.Minute, func() error {
		state := f.refreshView().NodeByName(drained.Config.Name).GetState()
		if state == protocol.State_STATE_DRAINING {
			return fmt.Errorf("%s is still draining", drained.Config.Name)
		}
		return nil
	})
	drained.PowerOff()
	f.requireContents()
	f.refreshView()
}
