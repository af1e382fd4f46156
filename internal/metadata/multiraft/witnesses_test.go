package multiraft

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// testWitnesses is a witness group as one register.
type testWitnesses struct {
	// isCutOff, if set, selects the nodes whose requests get no answer.
	isCutOff atomic.Pointer[func(protocol.NodeID) bool]
	// extraRecordDelay is added to the way of RecordCounts to the register, in nanoseconds.
	extraRecordDelay atomic.Int64
	// sharedRecordCount counts the calls of RecordCounts with several stores.
	sharedRecordCount atomic.Int64
	// fenceFailure, if set, is the result of FenceStore.
	fenceFailure atomic.Pointer[error]

	mutex          sync.Mutex
	counts, fences map[uint64]uint64
}

func (w *testWitnesses) cutOff(isCutOff func(protocol.NodeID) bool) { w.isCutOff.Store(&isCutOff) }

// forgetCounts rolls all witnesses back, which is beyond the faults that a cluster survives.
func (w *testWitnesses) forgetCounts() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	clear(w.counts)
}

// witnessClient is the Witnesses of one node.
type witnessClient struct {
	cluster *testCluster
	nodeID  protocol.NodeID
}

func (c witnessClient) Exist() bool { return c.cluster.revision.Load() >= protocol.Revision4 }

// call runs update at the register between two network delays.
func (c witnessClient) call(ctx context.Context, extraDelay time.Duration, update func(*testWitnesses)) error {
	w := &c.cluster.witnesses
	delay := networkDelay + c.cluster.random.DrawDuration(c.cluster.faults.Load().maxJitter+1)
	for isCutOff := w.isCutOff.Load(); (isCutOff != nil) && (*isCutOff)(c.nodeID); isCutOff = w.isCutOff.Load() {
		err := async.Sleep(ctx, tickInterval)
		if err != nil {
			return err
		}
	}
	err := async.Sleep(ctx, delay+extraDelay)
	if err != nil {
		return err
	}
	// A crashed host runs until it is closed, on a file system that the crash has replaced.
	if c.cluster.getHost(c.nodeID) == nil {
		return context.Canceled
	}
	w.mutex.Lock()
	if w.counts == nil {
		w.counts, w.fences = map[uint64]uint64{}, map[uint64]uint64{}
	}
	update(w)
	w.mutex.Unlock()
	return async.Sleep(ctx, delay)
}

func (c witnessClient) RecordCounts(ctx context.Context, counts map[uint64]uint64) ([]uint64, error) {
	if len(counts) > 1 {
		c.cluster.witnesses.sharedRecordCount.Add(1)
	}
	var refusedStoreIDs []uint64
	err := c.call(ctx, time.Duration(c.cluster.witnesses.extraRecordDelay.Load()), func(w *testWitnesses) {
		for storeID, count := range counts {
			if raftlog.GetStartNumber(count) < w.fences[storeID] {
				refusedStoreIDs = append(refusedStoreIDs, storeID)
			} else {
				w.counts[storeID] = max(w.counts[storeID], count)
			}
		}
	})
	return refusedStoreIDs, err
}

func (c witnessClient) FenceStore(
	ctx context.Context, storeID, minStartNumber uint64, _ bool,
) (startNumber, recordedCount uint64, err error) {
	failure := c.cluster.witnesses.fenceFailure.Load()
	if failure != nil {
		return 0, 0, *failure
	}
	err = c.call(ctx, 0, func(w *testWitnesses) {
		recordedCount = w.counts[storeID]
		startNumber = max(minStartNumber, w.fences[storeID]+1, raftlog.GetStartNumber(recordedCount)+1)
		w.fences[storeID] = startNumber
	})
	return startNumber, recordedCount, err
}
