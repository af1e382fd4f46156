//go:build known

package metadata_test

import (
	"errors"
	"testing"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// Each of three machines runs a metadata server and a storage server, so two quorums of witnesses share only one.
func TestKnownIssueOldMachineOfSmallClusterLosesCommit(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.StorageCount = 3
		options.Settings.ShardCount = 1
		options.Settings.DataFragments = 2
		options.Settings.ParityFragments = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		listRoles := func(machineIndex int) []*simcluster.Node {
			storageNode := f.ListNodes(config.RoleStorage)[machineIndex]
			return []*simcluster.Node{f.listMetadataNodes()[machineIndex], storageNode}
		}
		powerOffNodes(listRoles(2))
		time.Sleep(5 * time.Second)
		rollBack := f.prepareRollback(listRoles(0)...)
		f.putObject("latest", 100)
		powerOffNodes(listRoles(1))
		rollBack()
		f.startNodes(listRoles(2)...)
		time.Sleep(20 * time.Second)
		_, err := f.NewClient("reader").Stat(f.newContext(30*time.Second), bucketName, "latest")
		testutil.RequireKnownIssue(t, errors.Is(err, client.ErrNotFound), "the acknowledged put is absent")
	})
}
