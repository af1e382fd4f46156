package metadata_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// startRepeating calls action with a pause of interval between the calls, until stop is called.
func (f *fixture) startRepeating(interval time.Duration, action func()) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var worker sync.WaitGroup
	worker.Go(func() {
		for async.Sleep(ctx, interval) == nil {
			action()
		}
	})
	return func() {
		cancel()
		worker.Wait()
	}
}

func (f *fixture) waitForLedCount(node *simcluster.Node, timeout time.Duration, isExpected func(count float64) bool) {
	f.WaitUntil(timeout, func() error {
		count := f.readMetric(node, "cpstore_raft_led_groups")
		if !isExpected(count) {
			return fmt.Errorf("%s leads %.0f groups", node.Config.Name, count)
		}
		return nil
	})
}

func TestMostlyPausedServerLeadsNothingUntilItRecovers(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		f.putObjects()
		paused := f.GetLeader(protocol.ControlGroupID)
		stopPauses := f.startRepeating(20*time.Millisecond, func() {
			f.Network.Stall(paused.Config.Name)
			time.Sleep(280 * time.Millisecond)
			f.Network.Resume(paused.Config.Name)
		})
		defer stopPauses()
		time.Sleep(20 * time.Second)
		require.Zero(t, f.readMetric(paused, "cpstore_raft_led_groups"))
		status, err := f.GetStatus()
		require.NoError(t, err)
		for _, reported := range status.Nodes {
			require.Equal(t, reported.Name == paused.Config.Name, reported.IsSlow)
		}
		electionCount := f.readMetric(paused, "cpstore_raft_elections_won_total")
		time.Sleep(time.Minute)
		f.putObjects()
		startTime := time.Now()
		f.putObjects()
		require.Less(t, time.Since(startTime), 280*time.Millisecond)
		require.Equal(t, electionCount, f.readMetric(paused, "cpstore_raft_elections_won_total"))

		stopPauses()
		f.waitForLedCount(paused, time.Minute, func(count float64) bool { return count > 0 })
		f.requireContents()
	})
}

// startPausing stalls node for pauseDuration of every period, until stop is called.
func (f *fixture) startPausing(node *simcluster.Node, pauseDuration, period time.Duration) (stop func()) {
	return f.startRepeating(period-pauseDuration, func() {
		f.Network.Stall(node.Config.Name)
		time.Sleep(pauseDuration)
		f.Network.Resume(node.Config.Name)
	})
}

func (f *fixture) listSlowNodes() (names []string) {
	status, err := f.GetStatus()
	require.NoError(f.t, err)
	for _, reported := range status.Nodes {
		if reported.IsSlow {
			names = append(names, reported.Name)
		}
	}
	return names
}

func TestIntermittentlyPausedServerIsMarkedSlow(t *testing.T) {
	for _, cycle := range []struct{ pauseDuration, period time.Duration }{
		{50 * time.Millisecond, 100 * time.Millisecond},
		{35 * time.Millisecond, 47 * time.Millisecond},
		{60 * time.Millisecond, 230 * time.Millisecond},
		{100 * time.Millisecond, 500 * time.Millisecond},
		{250 * time.Millisecond, 1300 * time.Millisecond},
	} {
		t.Run(fmt.Sprintf("%s of %s", cycle.pauseDuration, cycle.period), func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.waitForPreferredLeaders()
				paused := f.GetLeader(protocol.ControlGroupID)
				defer f.startWriting()()
				defer f.startPausing(paused, cycle.pauseDuration, cycle.period)()
				f.WaitUntil(20*time.Second, func() error {
					if len(f.listSlowNodes()) == 0 {
						return fmt.Errorf("%s is not marked slow", paused.Config.Name)
					}
					return nil
				})
				f.waitForLedCount(paused, 5*time.Second, func(count float64) bool { return count == 0 })
				require.Equal(t, []string{paused.Config.Name}, f.listSlowNodes())
			})
		})
	}
}

// startWriting puts small objects in an open loop, so that Raft messages are not all in phase with the ticks.
func (f *fixture) startWriting() (stop func()) {
	var writers sync.WaitGroup
	putCount := 0
	stopLoop := f.startRepeating(7*time.Millisecond, func() {
		putCount++
		key := fmt.Sprintf("load-%d", putCount)
		writers.Go(func() {
			_, err := f.store.Put(f.t.Context(), bucketName, key, bytes.NewReader(nil), client.PutOptions{})
			assert.NoError(f.t, err)
		})
	})
	return func() {
		stopLoop()
		writers.Wait()
	}
}

func TestNoServerIsMarkedSlowWhenAllAreDelayed(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		defer f.startWriting()()
		for index, server := range f.ListNodes(config.RoleMetadata) {
			pauseDuration := time.Duration(31+14*index) * time.Millisecond
			defer f.startPausing(server, pauseDuration, 2*pauseDuration)()
		}
		for range 20 {
			time.Sleep(time.Second)
			require.Empty(t, f.listSlowNodes())
		}
	})
}

func TestLeaderOfHotShardGivesAwayItsOtherGroups(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 12 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		f.putObject("hot", 10)
		leader := f.GetLeader(f.computeShardID("hot"))
		for range 8 {
			defer f.startRepeating(4*time.Millisecond, func() {
				_, err := f.readObject(t.Context(), "hot")
				assert.NoError(t, err)
			})()
		}
		keyIndex := 0
		defer f.startRepeating(5*time.Millisecond, func() {
			keyIndex++
			startTime := time.Now()
			_, err := f.store.Put(t.Context(), bucketName, fmt.Sprint(keyIndex), &bytes.Reader{}, client.PutOptions{})
			assert.NoError(t, err)
			assert.Less(t, time.Since(startTime), 100*time.Millisecond)
		})()
		f.waitForLedCount(leader, 20*time.Second, func(count float64) bool { return count == 1 })
		time.Sleep(time.Second)
		require.Equal(t, leader, f.GetLeader(f.computeShardID("hot")))
	})
}

// countingNetwork counts the writes to the connections that a node dials.
type countingNetwork struct {
	rpc.Network
	writeCount *atomic.Int64
}

type countingConnection struct {
	net.Conn
	writeCount *atomic.Int64
}

func (n countingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	connection, err := n.Network.Dial(ctx, address)
	return countingConnection{Conn: connection, writeCount: n.writeCount}, err
}

func (c countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

// measurePacketRate returns the packets per Raft link and round trip in a new cluster with 120 * loadFactor clients.
func measurePacketRate(t *testing.T, loadFactor int) (packetRate float64) {
	t.Helper()
	var writeCount atomic.Int64
	configure := func(options *simcluster.Options) {
		options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
			environment.Network = countingNetwork{Network: environment.Network, writeCount: &writeCount}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		const linkCount, roundTripCount = 6, 30
		f.Network.SetDefaultDelay(linkDelay)
		time.Sleep(3 * time.Second)
		for index := range 120 * loadFactor {
			defer f.startRepeating(time.Duration(1+37*index/loadFactor)*time.Microsecond, func() {
				_, err := f.store.Put(t.Context(), bucketName, fmt.Sprint(index), &bytes.Reader{}, client.PutOptions{})
				assert.NoError(t, err)
				_, err = f.store.Stat(t.Context(), bucketName, fmt.Sprint(index))
				assert.NoError(t, err)
			})()
		}
		time.Sleep(50 * time.Millisecond)
		writeCount.Store(0)
		time.Sleep(roundTripCount * 2 * linkDelay)
		packetRate = float64(writeCount.Load()) / (linkCount * roundTripCount)
	})
	return packetRate
}

func TestPacketsOfBusyRaftLinkDoNotGrowWithRequests(t *testing.T) {
	t.Parallel()
	// A round trip of 2 ms has four confirmation rounds and two proposal windows, each with its response.
	const maxPacketRate = 2*(4+2) + 0.5
	t.Run("busy", func(t *testing.T) { require.Less(t, measurePacketRate(t, 2), maxPacketRate) })

	// With 120 clients, a host has about the 8 pending proposals that open a window. The share of proposals
	// without a window varies between clusters, so the limit applies to the mean.
	var packetRates [4]float64
	for index := range packetRates {
		t.Run("threshold", func(t *testing.T) { packetRates[index] = measurePacketRate(t, 1) })
	}
	t.Cleanup(func() { // Runs after the parallel subtests.
		meanRate := 0.0
		for _, packetRate := range packetRates {
			meanRate += packetRate / float64(len(packetRates))
		}
		assert.Less(t, meanRate, maxPacketRate)
	})
}
