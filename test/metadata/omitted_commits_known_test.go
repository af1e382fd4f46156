//go:build known

package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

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
