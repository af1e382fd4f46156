//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// restoreWithoutLeader returns the stopped leader of shard 0, which has unflushed puts that the restore omits.
func (f *fixture) restoreWithoutLeader() *simcluster.Node {
	source := f.copyMetadata()
	for range 100 {
		require.NoError(f.t, f.putInlineObject())
	}
	leader := f.GetLeader(0)
	leader.PowerOff()
	f.emptyNodes(f.listOtherMetadataNodes(leader)...)
	require.NoError(f.t, f.recoverGroups(source))
	return leader
}

func TestKnownIssueSingleReplicaIsNotSaved(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 1
		options.Settings.ReplicaCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		leader := f.restoreWithoutLeader()
		f.startNodes(leader)
		time.Sleep(time.Minute)
		testutil.RequireKnownIssue(t, len(f.listOmittedCommits(leader)) == 0, "the later puts were not saved")
	})
}

func TestKnownIssueFullDiskBlocksJoinAfterRestore(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		leader := f.restoreWithoutLeader()
		f.setFreeBytes(0, leader)
		f.startNodes(leader)
		time.Sleep(time.Minute)
		require.NoError(t, f.confirmRecovery(true))
		time.Sleep(time.Minute)
		hasJoined := f.surveyServer(leader).AppliedEpoch != 0
		f.setFreeBytes(1<<34, leader)
		time.Sleep(time.Minute)
		testutil.RequireKnownIssue(t, !hasJoined, "the server has not joined after the confirmation")
	})
}
