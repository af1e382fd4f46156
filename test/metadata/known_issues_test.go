//go:build known

package metadata_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueRecoveryRefusesAfterTermStartEviction(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.loseMajorityWithEvictedTermStart()
		err := f.recoverGroups(nil)
		if err != nil {
			require.ErrorContains(t, err, "--accept-unverified-writes")
		}
		testutil.RequireKnownIssue(t, err != nil, "recover refuses the survivor")
	})
}

func TestKnownIssueLostCommitsOfReusedTermSuspendNoShard(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		holder := f.loseTermBetween("lost", func() { time.Sleep(5 * time.Second) })
		laterKey := f.makeKeyInShard("later-", f.computeShardID("lost"))
		f.putObject(laterKey, 100)
		time.Sleep(30 * time.Second)
		f.startNodes(holder)
		time.Sleep(10 * time.Second)

		_, lostErr := f.readObject(f.newContext(10*time.Second), "lost")
		_, laterErr := f.readObject(f.newContext(10*time.Second), laterKey)

		t.Logf("the put before the rollback: %v; the put after it: %v", lostErr, laterErr)
		hasAnswered := (lostErr == nil) || errors.Is(lostErr, client.ErrNotFound)
		testutil.RequireKnownIssue(t, hasAnswered, "the shard answers although its replicas have different histories")
	})
}
