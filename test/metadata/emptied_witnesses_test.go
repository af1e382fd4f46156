package metadata_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// restartWithEmptiedWitnesses commits the key "latest" on the first two metadata servers, and stops every server.
// It empties the storage servers, and starts all but the second metadata server. prepareRestart runs before the
// commit, and its result before the start.
func (f *fixture) restartWithEmptiedWitnesses(prepareRestart func(first *simcluster.Node) func()) {
	nodes := f.listMetadataNodes()
	time.Sleep(30 * time.Second)
	nodes[2].PowerOff()
	time.Sleep(5 * time.Second)
	startFirst := prepareRestart(nodes[0])
	f.putObject("latest", 100)
	powerOffNodes(nodes[:2])
	powerOffNodes(f.ListNodes(config.RoleStorage))
	f.emptyNodes(f.ListNodes(config.RoleStorage)...)
	startFirst()
	f.startNodes(nodes[2])
}

func (f *fixture) statLatestKey() error {
	_, err := f.NewClient("reader").Stat(f.newContext(time.Minute), bucketName, "latest")
	return err
}

func TestEmptiedWitnessesPassNoOldDisk(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		f.restartWithEmptiedWitnesses(func(first *simcluster.Node) func() { return f.prepareRollback(first) })
		require.ErrorIs(t, f.statLatestKey(), client.ErrUnavailable)

		f.startNodes(f.listMetadataNodes()[1])
		time.Sleep(time.Minute)
		f.requireContents()
	})
}

func TestOperatorAcceptsEmptiedWitnesses(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		f.restartWithEmptiedWitnesses(func(first *simcluster.Node) func() {
			return func() { f.startNodes(first) }
		})
		require.ErrorIs(t, f.statLatestKey(), client.ErrUnavailable)

		for _, index := range []int{0, 2} {
			node := f.listMetadataNodes()[index]
			node.Kill()
			node.Config.AcceptEmptiedWitnesses = true
			f.startNodes(node)
		}
		require.NoError(t, f.statLatestKey())
	})
}

// One of two witnesses is a quorum, so the map records its replacement as a loss, until the replica has caught up.
func TestOnlyMetadataServerRestartsAfterWitnessReplacement(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.StorageCount = 2
		options.Settings.ShardCount = 1
		options.Settings.ReplicaCount = 1
		options.Settings.DataFragments = 1
		options.Settings.ParityFragments = 1
	}
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		f.putObject("key", 100)
		time.Sleep(20 * time.Second)
		replaced := f.ListNodes(config.RoleStorage)[0]
		replaced.PowerOff()
		f.emptyNodes(replaced)
		time.Sleep(20 * time.Second)

		powerOffNodes(f.listMetadataNodes())
		f.startNodes(f.listMetadataNodes()...)
		f.requireContents()
	})
}

// The first Raft batch of a new server counts as an interruption. Only the old server can complete the witnesses.
func TestOnlyVoterServesAfterInterruptionWithEmptiedWitnesses(t *testing.T) {
	runSimulation(t, configureSoleVoter, func(_ *testing.T, f *fixture) {
		time.Sleep(20 * time.Second)
		members := f.listWitnessNodes()
		powerOffNodes(members)
		for _, member := range members {
			require.NoError(f.t, member.GetFileSystem().Remove(f.getTermStartsPath(member)))
		}
		failTermStartSaves(members)
		f.startNodes(members...)
		f.AddNode(config.RoleMetadata)
		time.Sleep(10 * time.Second)
		f.clearStorageFaults()
		time.Sleep(time.Minute)
		f.putObject("key", 100)
		f.requireContents()
	})
}

// Every witness answers, so a report of silent ones would mislead the operator.
func TestStatusSeparatesUnverifiedServerFromSilentWitnesses(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		f.restartWithEmptiedWitnesses(func(first *simcluster.Node) func() {
			return func() { f.startNodes(first) }
		})
		time.Sleep(time.Minute)
		status, _ := admin.DiagnoseCluster(t.Context(), f.NewRouter("operator"), admin.ShortLeaderWait, time.Minute)
		require.NotNil(t, status)
		warnings := strings.Join(status.Verdict.Warnings, "\n")
		require.Contains(t, warnings, "2 nodes not verified by the witnesses")
		require.NotContains(t, warnings, "without an answer from the witnesses")
	})
}
