//go:build known

package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueElectionWithSlowVoterOutlastsRequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 16
		c := startCluster(t, 3, 3, groupCount)
		c.moveLeaders(3)
		c.delayLogWrites(1, 5*time.Second)
		c.crash(3)
		time.Sleep(30 * time.Second)
		leaderlessCount := 0
		for groupID := range protocol.GroupID(groupCount) {
			if c.findLeader(groupID) == 0 {
				leaderlessCount++
			}
		}
		testutil.RequireKnownIssue(t, leaderlessCount > 0, "a group has no leader 30 s after the crash")
	})
}
