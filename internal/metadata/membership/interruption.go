package membership

// While a server is paused or partitioned, a copy of its store may run in its place. The original then lacks votes and
// entries as a rolled-back store does, but passes through no start. So the rollback check is repeated whenever Raft
// batches arrive again after an interruption. See docs/internals/formats/membership.md.

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// minInterruption is the least interval between two batches that counts as an interruption. Each co-voter sends one
	// every 50 ms.
	minInterruption = time.Second
	// firstPollTimeout keeps a silent witness from delaying a server that enough others have answered.
	firstPollTimeout = 250 * time.Millisecond
)

// batchGate refuses Raft batches from an interruption until a check that began after it has passed.
type batchGate struct {
	// interrupted wakes checkAfterInterruptions.
	interrupted chan struct{}

	mutex         sync.Mutex
	lastBatchTime time.Time
	// The gate is open while both counts are equal.
	interruptionCount, checkedCount uint64
}

// AdmitBatch records the arrival of a Raft batch, and reports whether the host may receive it. It never blocks.
func (m *Member) AdmitBatch() bool {
	g := &m.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	interval := g.computeInterval(now)
	g.lastBatchTime = now
	if interval >= minInterruption {
		g.interruptionCount++
		async.Notify(g.interrupted)
	}
	return g.checkedCount == g.interruptionCount
}

// IsUninterrupted reports whether AdmitBatch would admit a batch now. It records nothing, and never blocks.
func (m *Member) IsUninterrupted() bool {
	g := &m.gate
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return (g.computeInterval(time.Now()) < minInterruption) && (g.checkedCount == g.interruptionCount)
}

// computeInterval returns the time since the last batch. The caller holds the mutex.
func (g *batchGate) computeInterval(now time.Time) time.Duration {
	// The monotonic clock stops while a machine is suspended, and the wall clock can be set back.
	return max(now.Sub(g.lastBatchTime), now.Round(0).Sub(g.lastBatchTime))
}

// recordAdmission starts the first interval when the store has passed the checks of a start.
func (g *batchGate) recordAdmission() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.lastBatchTime = time.Now()
}

// checkAfterInterruptions returns errUnusableStore once a copy of the store is found to have run, or ctx's error.
func (m *Member) checkAfterInterruptions(ctx context.Context) error {
	g := &m.gate
	for {
		select {
		case <-g.interrupted:
		case <-ctx.Done():
			return ctx.Err()
		}
		g.mutex.Lock()
		interruptionCount := g.interruptionCount
		g.mutex.Unlock()
		// The co-voters alone can pass the check below, although they may have forgotten the copy.
		m.host.RequireVerification()
		err := m.checkRunningStore(ctx)
		if err != nil {
			return err
		}
		g.mutex.Lock()
		g.checkedCount = interruptionCount
		g.mutex.Unlock()
	}
}

// checkRunningStore waits until all co-voters, or a quorum of the witnesses, have seen no count above the store's.
func (m *Member) checkRunningStore(ctx context.Context) error {
	answers := map[protocol.NodeID]witnessAnswer{}
	timeout := firstPollTimeout
	const waitMessage = "Raft batches have resumed after an interruption; waiting for witnesses of the metadata store"
	return m.pollUntil(ctx, waitMessage, func() (bool, error) {
		pollCtx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		timeout = 2 * peerTimeout
		m.collectAnswers(pollCtx, answers)
		// The count is read after the answers, so it is at least any that this process has announced to them.
		err := checkWitnessedCounts(answers, m.host.SyncCount())
		if err != nil {
			return false, errors.Join(err, errors.New("a copy of this server's data directory may have run"))
		}
		view := m.options.Router.View()
		return hasAllCoVoters(view, m.self, answers) || hasWitnessQuorum(view, m.self, answers), nil
	})
}
