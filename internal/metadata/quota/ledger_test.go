package quota

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	testQuotaBytes  = 600_000
	testServerCount = 3
	testCreditBytes = testQuotaBytes / 200 / testServerCount
	fetchLatency    = time.Millisecond
)

// fakeCluster has one bucket. Its ledgers read the usage at the start of a fetch, which is the oldest valid value.
type fakeCluster struct {
	t                                 *testing.T
	quotaBytes, usedBytes, fetchCount atomic.Uint64
	serverCount                       atomic.Int64
	isShardDown                       atomic.Bool
}

func runInFakeCluster(t *testing.T, test func(*testing.T, *fakeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeCluster{t: t}
		c.quotaBytes.Store(testQuotaBytes)
		c.serverCount.Store(testServerCount)
		test(t, c)
	})
}

func (c *fakeCluster) newLedger() *Ledger {
	return New(Options{
		GetPolicy: func(protocol.BucketID) Policy {
			return Policy{QuotaBytes: c.quotaBytes.Load(), ServerCount: int(c.serverCount.Load())}
		},
		FetchUsage: func(context.Context, ...protocol.BucketID) ([]*protocol.BucketUsage, error) {
			c.fetchCount.Add(1)
			usage := &protocol.BucketUsage{ObjectBytes: c.usedBytes.Load()}
			time.Sleep(fetchLatency)
			if c.isShardDown.Load() {
				return nil, errors.New("a shard has no leader")
			}
			return []*protocol.BucketUsage{usage}, nil
		},
	})
}

func (c *fakeCluster) startLedger() *Ledger {
	ledger := c.newLedger()
	var rounds sync.WaitGroup
	rounds.Go(func() { ledger.RunRounds(c.t.Context()) })
	c.t.Cleanup(rounds.Wait)
	return ledger
}

func requestVerdict(ledger *Ledger, addedBytes uint64) chan Verdict {
	verdicts := make(chan Verdict, 1)
	ledger.AdmitBytes(1, addedBytes, func(verdict Verdict) { verdicts <- verdict })
	return verdicts
}

func isAdmitted(verdict Verdict) bool { return (verdict.Err == nil) && (verdict.Excess == nil) }

func (c *fakeCluster) writeBytes(ledger *Ledger, addedBytes uint64) Verdict {
	verdict := <-requestVerdict(ledger, addedBytes)
	if isAdmitted(verdict) {
		c.usedBytes.Add(addedBytes)
	}
	verdict.Reservation.Release()
	return verdict
}

func TestCreditsOfAllServersStayWithinOnePercent(t *testing.T) {
	runInFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		var ledgers []*Ledger
		for range testServerCount {
			ledgers = append(ledgers, c.startLedger())
			require.True(t, isAdmitted(c.writeBytes(ledgers[len(ledgers)-1], 1)))
		}
		// Each server now starts a round that cannot see the large write.
		for _, ledger := range ledgers {
			time.Sleep(time.Second)
			c.writeBytes(ledger, testCreditBytes)
		}
		require.True(t, isAdmitted(c.writeBytes(ledgers[0], testQuotaBytes-c.usedBytes.Load())))
		for _, ledger := range ledgers {
			for isAdmitted(c.writeBytes(ledger, 10)) {
				require.LessOrEqual(t, c.usedBytes.Load(), uint64(testQuotaBytes*101/100))
			}
		}
		require.Greater(t, c.usedBytes.Load(), uint64(testQuotaBytes), "no credit was spent")
	})
}

func TestConcurrentWritersStayWithinTheBound(t *testing.T) {
	const writerCount, maxWriteBytes = 12, 2 * testCreditBytes
	runInFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		ledgers := []*Ledger{c.startLedger(), c.startLedger(), c.startLedger()}
		var writers sync.WaitGroup
		for seed := range uint64(writerCount) {
			random := rand.New(rand.NewPCG(seed, 0))
			writers.Go(func() {
				for c.writeBytes(ledgers[random.IntN(len(ledgers))], 1+random.Uint64N(maxWriteBytes)).Excess == nil {
					time.Sleep(time.Duration(random.Int64N(int64(fetchLatency))))
				}
			})
		}
		writers.Wait()
		require.Greater(t, c.usedBytes.Load(), uint64(testQuotaBytes-maxWriteBytes))
		require.LessOrEqual(t, c.usedBytes.Load(), uint64(testQuotaBytes*101/100+writerCount*maxWriteBytes))
	})
}

func TestRefusalNeedsARoundThatBeganAfterTheCommand(t *testing.T) {
	runInFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		ledger := c.startLedger()
		c.usedBytes.Store(testQuotaBytes)
		beforeDelete := requestVerdict(ledger, 1)
		synctest.Wait()
		c.usedBytes.Store(0)
		require.True(t, isAdmitted(c.writeBytes(ledger, testQuotaBytes)))
		expected := &protocol.QuotaExcess{QuotaBytes: testQuotaBytes, UsedBytes: testQuotaBytes, AddedBytes: 1}
		require.True(t, expected.EqualVT((<-beforeDelete).Excess))
	})
}

func TestUnappliedCommandDelaysAnotherWithoutRefusingIt(t *testing.T) {
	runInFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		ledger := c.startLedger()
		unapplied := <-requestVerdict(ledger, testQuotaBytes)
		require.True(t, isAdmitted(unapplied))
		delayed := c.writeBytes(ledger, 1)
		require.Error(t, delayed.Err)
		require.Equal(t, protocol.Code_OVERLOADED, protocol.GetCode(delayed.Err))
		unapplied.Reservation.Release()
		require.True(t, isAdmitted(c.writeBytes(ledger, testQuotaBytes)))
	})
}

func TestUnreadableUsageAdmitsOnlyTheCredit(t *testing.T) {
	runInFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		ledger := c.startLedger()
		c.writeBytes(ledger, 1)
		c.isShardDown.Store(true)
		time.Sleep(time.Hour)
		require.EqualValues(t, 1, c.fetchCount.Load(), "an idle ledger sends nothing")
		require.True(t, isAdmitted(c.writeBytes(ledger, testCreditBytes)))
		require.ErrorContains(t, c.writeBytes(ledger, 1).Err, "no leader")
		c.isShardDown.Store(false)
		require.True(t, isAdmitted(c.writeBytes(ledger, 1)))
	})
}

func TestCreditIsRenewedBeforeItEnds(t *testing.T) {
	runInFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		ledger := c.startLedger()
		c.writeBytes(ledger, 1)
		for range 100 {
			require.Len(t, requestVerdict(ledger, testCreditBytes/10), 1, "the command waits")
			time.Sleep(testServerCount * roundIntervalPerServer)
		}
	})
}

func TestChangeOfThePolicyVoidsTheCredit(t *testing.T) {
	for _, changePolicy := range []func(*fakeCluster){
		func(c *fakeCluster) { c.quotaBytes.Store(1) }, func(c *fakeCluster) { c.serverCount.Add(1) },
	} {
		runInFakeCluster(t, func(t *testing.T, c *fakeCluster) {
			ledger := c.startLedger()
			c.writeBytes(ledger, 1)
			c.usedBytes.Store(testQuotaBytes)
			changePolicy(c)
			require.NotNil(t, c.writeBytes(ledger, 1).Excess)
			c.quotaBytes.Store(0)
			require.True(t, isAdmitted(c.writeBytes(ledger, 1)))
		})
	}
}

func TestWaitersAreBoundedAndAnsweredAtTheEnd(t *testing.T) {
	runInFakeCluster(t, func(t *testing.T, c *fakeCluster) {
		ledger := c.newLedger()
		var waiting []chan Verdict
		for range maxWaiterCount {
			waiting = append(waiting, requestVerdict(ledger, 1))
		}
		require.Error(t, c.writeBytes(ledger, 1).Err)
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		ledger.RunRounds(ctx)
		for _, verdicts := range append(waiting, requestVerdict(ledger, 1)) {
			require.ErrorContains(t, (<-verdicts).Err, "stopping")
		}
	})
}
