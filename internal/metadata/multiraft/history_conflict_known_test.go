//go:build known

package multiraft

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"


	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueDamagedReplicaJoinsHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 3, 3, 1)
		lostHistory := c.loseTerm(20)
		c.restart(1)
		c.damageFirstGroup(1)
		c.restart(2)
		c.restart(3)
		c.commitEntries(1, 10)
		time.Sleep(time.Second)
		laterHistory := readHistory(t, c.getHost(2), 0)
		c.restart(1)
		time.Sleep(10 * time.Second)
		history := readHistory(t, c.getHost(1), 0)
		hasBoth := slices.Contains(history, lostHistory[len(lostHistory)-1]) &&
			slices.Contains(history, laterHistory[len(laterHistory)-1])
		testutil.RequireKnownIssue(t, hasBoth, "the replica has commands of both histories")
	})
}
