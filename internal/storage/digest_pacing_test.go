package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDigestsBackOffFromAnUnreachableShard(t *testing.T) {
	const roundCount = 30
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		f := newDigestFixture(c, 1)
		c.network.Isolate(metadataAddresses[1])
		timeoutCount := 0
		for range roundCount {
			startTime := time.Now()
			f.runRounds(1)
			if time.Since(startTime) >= maxRoundInterval {
				timeoutCount++
			}
			time.Sleep(maxRoundInterval - time.Since(startTime))
		}
		require.GreaterOrEqual(t, timeoutCount, roundCount/(maxDigestRetryRounds+1))
		require.Less(t, timeoutCount, roundCount/2)
	})
}

func TestDisksOfAServerCompareDigestsInTurn(t *testing.T) {
	const diskCount, delay = 4, 100 * time.Millisecond
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		f := newDigestFixture(c, 1)
		c.network.SetDefaultDelay(delay)
		startTime := time.Now()
		done := make(chan struct{})
		for range diskCount {
			other := *f
			other.openPass()
			go func() {
				other.runRounds(1)
				done <- struct{}{}
			}()
		}
		<-done
		firstDuration := time.Since(startTime)
		for range diskCount - 1 {
			<-done
		}
		require.GreaterOrEqual(t, time.Since(startTime)-firstDuration, (diskCount-1)*2*delay)
	})
}
