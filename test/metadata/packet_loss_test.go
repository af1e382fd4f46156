package metadata_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const degradedMetric = "cpstore_metadata_degraded"

func (f *fixture) listDegradedNodes() (names []string) {
	for _, server := range f.listMetadataNodes() {
		if f.readMetric(server, degradedMetric) > 0 {
			names = append(names, server.Config.Name)
		}
	}
	return names
}

// delayRaftLinks makes node degraded.
func (f *fixture) delayRaftLinks(node *simcluster.Node) { f.setRaftDelay(node, 40*time.Millisecond) }

func delayLogSyncs(node *simcluster.Node, delay time.Duration) {
	node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
		if (operation == filesystem.OperationSync) && strings.Contains(path, "/raft/log/") {
			time.Sleep(delay)
		}
		return nil
	})
}

func TestLossyServerLeadsNothingUntilItRecovers(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		f.putObjects()
		lossy := f.GetLeader(protocol.ControlGroupID)
		stopWriting := f.startWriting()
		f.Network.SetPacketLoss(lossy.Config.Name, 0.2)
		time.Sleep(5 * time.Second)
		stopWriting()
		require.Zero(t, f.readMetric(lossy, "cpstore_raft_led_groups"))
		require.Equal(t, []string{lossy.Config.Name}, f.listDegradedNodes())

		electionCount := f.readMetric(lossy, "cpstore_raft_elections_won_total")
		for index := range 100 {
			time.Sleep(300 * time.Millisecond)
			startTime := time.Now()
			_, err := f.store.Put(t.Context(), bucketName, fmt.Sprint(index), &bytes.Reader{}, client.PutOptions{})
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), 5*time.Millisecond, "the put waited for the lossy server")
		}
		require.Equal(t, electionCount, f.readMetric(lossy, "cpstore_raft_elections_won_total"))
		require.Equal(t, []string{lossy.Config.Name}, f.listSlowNodes())

		f.Network.SetPacketLoss(lossy.Config.Name, 0)
		f.waitForLedCount(lossy, time.Minute, func(count float64) bool { return count > 0 })
		require.Empty(t, f.listDegradedNodes())
		f.requireContents()
	})
}

func TestSlowServerKeepsNoGroupOfDegradedServer(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 36 }
	isZero := func(count float64) bool { return count == 0 }
	for name, isMarkedFirst := range map[string]bool{"marked slow first": true, "degraded first": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configure, func(t *testing.T, f *fixture) {
				f.waitForPreferredLeaders()
				slow, degraded := f.listMetadataNodes()[0], f.listMetadataNodes()[1]
				if isMarkedFirst {
					delayLogSyncs(slow, 40*time.Millisecond)
					f.waitForLedCount(slow, time.Minute, isZero)
					time.Sleep(5 * time.Second)
				}
				electionCount := f.readMetric(slow, "cpstore_raft_elections_won_total")
				f.delayRaftLinks(degraded)
				f.waitForLedCount(degraded, 10*time.Second, isZero)
				if isMarkedFirst {
					require.Equal(t, electionCount, f.readMetric(slow, "cpstore_raft_elections_won_total"))
				} else {
					// Above 4 times the delay of degraded, which then is the median and is not marked.
					delayLogSyncs(slow, 250*time.Millisecond)
					f.waitForLedCount(slow, time.Minute, isZero)
				}
				require.Equal(t, []string{slow.Config.Name}, f.listSlowNodes())
				require.Equal(t, []string{degraded.Config.Name}, f.listDegradedNodes())
			})
		})
	}
}

func TestDegradedServerDividesItsGroupsAmongPeers(t *testing.T) {
	configure := func(options *simcluster.Options) { options.MetadataCount, options.Settings.ShardCount = 6, 144 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		nodes := f.listMetadataNodes()
		ledCount := f.readMetric(nodes[0], "cpstore_raft_led_groups")
		f.delayRaftLinks(nodes[0])
		f.waitForLedCount(nodes[0], 5*time.Second, func(count float64) bool { return count == 0 })
		for _, peer := range nodes[1:] {
			require.Less(t, f.readMetric(peer, "cpstore_raft_led_groups"), 2*ledCount-1)
		}
	})
}

func TestOnlyPersistentOutlierIsDegraded(t *testing.T) {
	for name, inject := range map[string]func(f *fixture, names []string){
		"one pause": func(f *fixture, names []string) {
			f.Network.Stall(names[0])
			time.AfterFunc(1500*time.Millisecond, func() { f.Network.Resume(names[0]) })
		},
		"one slow link": func(f *fixture, names []string) {
			f.Network.SetDelay(names[0], names[1], 100*time.Millisecond)
		},
		"all are delayed": func(f *fixture, _ []string) { f.Network.SetDefaultDelay(40 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.waitForPreferredLeaders()
				var names []string
				for _, server := range f.listMetadataNodes() {
					names = append(names, server.Config.Name)
				}
				inject(f, names)
				time.Sleep(10 * time.Second)
				require.Empty(t, f.listDegradedNodes())
			})
		})
	}
}

// In about 1 of 300 trials, random losses spare the link between two servers for a second, as if only the third lost
// packets. So this test bounds the rate of degradations. It fails by chance less than once in 50,000 runs.
func TestEqualPacketLossRarelyDegradesServer(t *testing.T) {
	const trialCount, maxDegradationCount = 40, 4
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		setPacketLoss := func(lossProbability float64) {
			for _, server := range f.listMetadataNodes() {
				f.Network.SetPacketLoss(server.Config.Name, lossProbability)
			}
		}
		degradationCount := 0
		for range trialCount {
			setPacketLoss(0.2)
			time.Sleep(10 * time.Second)
			degradationCount += len(f.listDegradedNodes())
			require.LessOrEqual(t, degradationCount, maxDegradationCount)
			setPacketLoss(0)
			time.Sleep(3 * time.Second)
			f.WaitUntil(time.Minute, func() error {
				names := f.listDegradedNodes()
				if len(names) > 0 {
					return fmt.Errorf("%v is still degraded", names)
				}
				return nil
			})
		}
	})
}

func (f *fixture) countElections() (electionCount int) {
	for _, server := range f.listMetadataNodes() {
		electionCount += int(f.readMetric(server, "cpstore_raft_elections_won_total"))
	}
	return electionCount
}

// setRaftDelay delays the packets that node sends to the other metadata servers.
func (f *fixture) setRaftDelay(node *simcluster.Node, delay time.Duration) {
	for _, peer := range f.listMetadataNodes() {
		if peer != node {
			f.Network.SetDelay(node.Config.Name, peer.Config.Name, delay)
		}
	}
}

// measureHandover returns when a lossy server beside busy peers last led a group, and requires that it is degraded.
func measureHandover(t *testing.T, lossProbability float64) (handoverDuration time.Duration) {
	const busyDelay, checkInterval, maxDuration = 12 * time.Millisecond, 200 * time.Millisecond, 30 * time.Second
	configure := func(options *simcluster.Options) { options.MetadataCount, options.Settings.ShardCount = 6, 12 }
	simulate := func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		nodes := f.listMetadataNodes()
		for _, node := range nodes {
			f.setRaftDelay(node, busyDelay)
		}
		time.Sleep(2 * time.Second)
		lossy := nodes[0]
		require.Positive(t, f.readMetric(lossy, "cpstore_raft_led_groups"))
		defer f.startWriting()()
		f.Network.SetPacketLoss(lossy.Config.Name, lossProbability)
		defer f.Network.SetPacketLoss(lossy.Config.Name, 0)
		for startTime := time.Now(); ; time.Sleep(checkInterval) {
			require.Less(t, time.Since(startTime), maxDuration, "the server still leads, or is not degraded")
			if f.readMetric(lossy, "cpstore_raft_led_groups") > 0 {
				handoverDuration = time.Since(startTime)
			} else if f.readMetric(lossy, degradedMetric) > 0 {
				return
			}
		}
	}
	// runSimulation calls t.Parallel, so only the outer subtest waits for it.
	t.Run("trial", func(t *testing.T) {
		t.Run("simulation", func(t *testing.T) { runSimulation(t, configure, simulate) })
	})
	return handoverDuration
}

// The losses are random, so each trial must end with a handover, and the median one must be prompt.
func TestLossyServerHandsOverBesideBusyPeers(t *testing.T) {
	const trialCount = 9
	t.Parallel()
	for _, lossProbability := range []float64{0.3, 0.5} {
		var durations []time.Duration
		for range trialCount {
			durations = append(durations, measureHandover(t, lossProbability))
		}
		slices.Sort(durations)
		t.Logf("loss of %g: %v", lossProbability, durations)
		require.Less(t, durations[trialCount/2], 4*time.Second)
	}
}
