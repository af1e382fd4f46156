package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/metadata/backup"
	"github.com/curlew-genomics/cpstore/internal/metadata/recovery"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// storeCorruptions stop a node, and make its next start quarantine its store.
var storeCorruptions = map[string]func(*fixture, *simcluster.Node){
	"log": func(f *fixture, node *simcluster.Node) { f.removeRaftLogs(node) },
	"record": func(f *fixture, node *simcluster.Node) {
		require.NoError(f.t, node.Shutdown())
		const path = simcluster.DataDirectory + "/store/membership.json"
		require.NoError(f.t, filesystem.ReplaceFile(node.GetFileSystem(), path, []byte("corrupt")))
	},
}

func (f *fixture) recoverDiscardingDamagedReplicas(source *backup.Reader) {
	f.t.Helper()
	options := f.newRecoveryOptions(source)
	options.DiscardsDamagedReplicas = true
	require.NoError(f.t, recovery.RecoverGroups(f.newContext(10*time.Minute), options))
}

func (f *fixture) requireQuarantineRefusal(node *simcluster.Node, source *backup.Reader) {
	f.t.Helper()
	require.True(f.t, hasQuarantinedDatabase(node))
	_, planErr := recovery.PlanRecovery(f.t.Context(), f.newRecoveryOptions(source))
	for _, err := range []error{planErr, f.recoverGroups(source)} {
		require.ErrorContains(f.t, err, fmt.Sprintf("%s/quarantine on %q", simcluster.DataDirectory, node.Config.Name))
		require.ErrorContains(f.t, err, "--discard-damaged-replicas")
	}
}

func TestRecoveryRefusesToDiscardQuarantinedSurvivor(t *testing.T) {
	for name, corruptStore := range storeCorruptions {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				source := f.copyMetadata()
				f.putObjects()
				nodes := f.listMetadataNodes()
				powerOffNodes(nodes[1:])
				corruptStore(f, nodes[0])
				f.startNodes(nodes[0])
				f.requireQuarantineRefusal(nodes[0], source)

				f.recoverDiscardingDamagedReplicas(source)
				clear(f.contents)
				f.putObject("later", 100)
				f.requireContents()
				_, err := admin.ConfirmRecovery(f.newContext(time.Minute), f.router, false)
				require.NoError(t, err)
				f.fillDiskBesideQuarantine(nodes[0])
				require.True(t, hasQuarantinedDatabase(nodes[0]))
			})
		})
	}
}

func TestRecoveryRefusesLaggingSurvivorBesideQuarantinedStore(t *testing.T) {
	runSimulation(t, nil, func(_ *testing.T, f *fixture) {
		nodes := f.listMetadataNodes()
		nodes[2].PowerOff()
		f.putObjects()
		nodes[1].PowerOff()
		f.removeRaftLogs(nodes[0])
		f.startNodes(nodes[0], nodes[2])
		f.requireQuarantineRefusal(nodes[0], nil)
	})
}

func TestRecoveryRefusesToDiscardQuarantinedSingleServer(t *testing.T) {
	runSimulation(t, configureSoleReplica, func(_ *testing.T, f *fixture) {
		source := f.copyMetadata()
		f.putObjects()
		node := f.listMetadataNodes()[0]
		f.removeRaftLogs(node)
		f.startNodes(node)
		f.requireQuarantineRefusal(node, source)
		f.recoverDiscardingDamagedReplicas(source)
	})
}

func TestRecoveryIgnoresQuarantineOfRejoinedServer(t *testing.T) {
	for name, corruptStore := range storeCorruptions {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObjects()
				nodes := f.listMetadataNodes()
				storeID := f.getStoreID(nodes[0])
				corruptStore(f, nodes[0])
				f.startNodes(nodes[0])
				f.waitForNewStore(nodes[0], storeID)
				f.requireHealthWithin(3 * time.Minute)
				require.True(t, hasQuarantinedDatabase(nodes[0]))
				powerOffNodes(nodes[1:])
				require.NoError(t, f.recoverGroups(nil))
				f.requireContents()
			})
		})
	}
}
