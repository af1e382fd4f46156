package metadata_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/protocol"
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

func TestOnlyPersistentOutlierIsDegraded(t *testing.T) {
	for name, inject := range map[string]func(f *fixture, names []string){
		"one pause": func(f *fixture, names []string) {
			f.Network.Stall(names[0])
			time.AfterFunc(1500*time.Millisecond, func() { f.Network.Resume(names[0]) })
		},
		"one slow link": func(f *fixture, names []string) {
			f.Network.SetDelay(names[0], names[1], 100*time.Millisecond)
		},
		"all lose packets": func(f *fixture, names []string) {
			for _, name := range names {
				f.Network.SetPacketLoss(name, 0.2)
			}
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
