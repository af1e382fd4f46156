//go:build known

package metadata_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueServerDeletesLaterCommitsOfAShorterLog(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		source, others := f.stopFollowers()
		var puts sync.WaitGroup
		for range 50 {
			puts.Go(func() { f.putWithoutQuorum() })
			time.Sleep(time.Millisecond)
		}
		puts.Wait()
		source.PowerOff()
		f.runElections(others, 1)
		require.NoError(t, f.putInlineObject())
		others[0].PowerOff()
		f.emptyNodes(others[1])
		f.startNodes(source)
		require.NoError(t, f.recoverGroups(nil))
		f.startNodes(others[0])
		time.Sleep(time.Minute)
		f.waitForHealthyStatus()
		testutil.RequireKnownIssue(t, len(f.listOmittedCommits(others[0])) == 0, "the later put was not saved")
	})
}
