package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The old disk lacks one put of a millisecond earlier. Every node loses power, and the other holder returns last.
func TestShortRollbackLosesNoCommit(t *testing.T) {
	for name, isLeaderRolledBack := range map[string]bool{"leader": true, "follower": false} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
				time.Sleep(30 * time.Second)
				holder := f.GetLeader(0)
				followers := f.listOtherMetadataNodes(holder)
				rolledBack, lagging := followers[0], followers[1]
				if isLeaderRolledBack {
					rolledBack, holder = holder, rolledBack
				}
				lagging.PowerOff()
				rollBack := f.prepareRollback(rolledBack)
				f.putObject("latest", 100)
				powerOffNodes(append(f.ListNodes(config.RoleStorage), holder))
				rollBack()
				f.startNodes(append(f.ListNodes(config.RoleStorage), lagging)...)
				_, err := f.store.Stat(f.newContext(30*time.Second), bucketName, "latest")
				require.ErrorIs(t, err, client.ErrUnavailable)
				require.True(t, hasQuarantine(rolledBack))

				f.startNodes(holder)
				f.requireContents()
			})
		})
	}
}

// Only the witnesses' recorded counts show the rollback. The server finds it before it serves, so it need not exit.
func TestOldDiskRejoinsWithoutARestart(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		time.Sleep(30 * time.Second)
		holder := f.GetLeader(0)
		followers := f.listOtherMetadataNodes(holder)
		rolledBack, lagging := followers[0], followers[1]
		lagging.PowerOff()
		rollBack := f.prepareRollback(rolledBack)
		f.putObject("latest", 100)
		holder.PowerOff()
		rollBack()
		process := rolledBack.GetRunning()
		f.startNodes(lagging)
		time.Sleep(10 * time.Second)
		require.True(t, hasQuarantine(rolledBack))

		f.startNodes(holder)
		f.requireContents()
		time.Sleep(time.Minute)
		require.NoError(t, process.Err())
		require.True(t, process.IsReady())
	})
}

// Only one of the two servers that return has the last put, and m witnesses stay down too.
func TestTwoMetadataServersServeAfterPowerLoss(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		time.Sleep(30 * time.Second)
		leader := f.GetLeader(0)
		followers := f.listOtherMetadataNodes(leader)
		followers[0].PowerOff()
		f.putObject("latest", 100)
		storageNodes := f.ListNodes(config.RoleStorage)
		powerOffNodes(append(f.listMetadataNodes(), storageNodes...))

		f.startNodes(append(followers, storageNodes[2:]...)...)
		f.requireContents()
		f.putObject("latest", 200)
		f.requireContents()
		require.False(t, hasQuarantine(followers[0]) || hasQuarantine(followers[1]))
	})
}

func TestStatusNamesSilentWitnessesWithoutALeader(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		powerOffNodes(f.ListNodes(config.RoleStorage)[:3])
		f.GetLeader(protocol.ControlGroupID).PowerOff()
		time.Sleep(20 * time.Second)
		_, err := f.GetStatus()
		require.ErrorContains(t, err, "too few of the 7 witnesses answer")
	})
}
