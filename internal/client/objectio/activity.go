package objectio

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/histogram"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// activityReportInterval equals the control leader's sampling interval, so each sample has one report per client.
	activityReportInterval = 5 * time.Second
	activityReportTimeout  = time.Second
	// maxTimedPutBytes excludes the puts whose duration measures bandwidth rather than latency.
	maxTimedPutBytes = 1 << 20
)

// activity accumulates a client's next report for the status page. An idle client has no timer and sends nothing.
type activity struct {
	isReportScheduled       atomic.Bool
	writtenBytes, readBytes atomic.Uint64
	putLatencies            latencyRecorder
	getLatencies            latencyRecorder
	// stagedCount counts the successful calls of Stage. Their puts are reported at the commit.
	stagedCount atomic.Int64

	// The remaining fields belong to the goroutine that set isReportScheduled, and then to the timer.

	// Reports are due at multiples of the interval after startTime. A drifting phase would skip samples.
	startTime time.Time
	// These are the totals of the previous reports.
	reportedOperationCount, reportedFailureCount int64
	reportedReadBytes                            uint64
}

// latencyRecorder is safe for concurrent use.
type latencyRecorder struct {
	mutex     sync.Mutex
	latencies histogram.Histogram
}

func (r *latencyRecorder) addLatency(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.latencies == nil {
		r.latencies = histogram.Histogram{}
	}
	r.latencies.AddLatency(latency)
}

func (r *latencyRecorder) takeLatencies() histogram.Histogram {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latencies := r.latencies
	r.latencies = nil
	return latencies
}

// recordCommit completes the measurement of a put. Its stripes were counted when they were staged.
func (s *StagedObject) recordCommit(commitDuration time.Duration) {
	s.client.addWrittenBytes(len(s.inlineData))
	if s.size <= maxTimedPutBytes {
		s.client.activity.putLatencies.addLatency(s.stageDuration + commitDuration)
	}
}

// recordLookup starts the measurement of a get. That of an inline object ends here too.
func (r *Reader) recordLookup(lookupDuration time.Duration) {
	r.locations.lookupDuration = lookupDuration
	if r.isInline {
		r.locations.recordRead(len(r.inlineData), 0, true)
	}
}

// recordRead counts a successful read. A get's latency omits the caller's time between the lookup and the first read.
func (l *locations) recordRead(byteCount int, readDuration time.Duration, isFirst bool) {
	l.client.addReadBytes(byteCount)
	if isFirst {
		l.client.activity.getLatencies.addLatency(l.lookupDuration + readDuration)
	}
}

func (c *Client) addWrittenBytes(byteCount int) {
	c.activity.writtenBytes.Add(uint64(byteCount))
	c.scheduleActivityReport()
}

func (c *Client) addReadBytes(byteCount int) {
	c.activity.readBytes.Add(uint64(byteCount))
	c.scheduleActivityReport()
}

func (c *Client) scheduleActivityReport() {
	// The load keeps the cache line shared among the processors.
	if c.activity.isReportScheduled.Load() {
		return
	}
	wasScheduled := c.activity.isReportScheduled.Swap(true)
	if wasScheduled {
		return
	}
	if c.activity.startTime.IsZero() {
		c.activity.startTime = time.Now()
	}
	phase := time.Since(c.activity.startTime) % activityReportInterval
	time.AfterFunc(activityReportInterval-phase, c.sendActivityReport)
}

// sendActivityReport discards a report that it cannot deliver.
func (c *Client) sendActivityReport() {
	a := &c.activity
	stagedCount := a.stagedCount.Load()
	stats := c.GetStats()
	// A Stage that ended during the previous report may have been included in it.
	operationCount := max(stats.OperationCount-stagedCount, a.reportedOperationCount)
	report := &protocol.ReportActivityRequest{
		OperationCount: uint64(operationCount - a.reportedOperationCount),
		FailureCount:   uint64(stats.FailureCount - a.reportedFailureCount),
	}
	report.ReadBytes = a.readBytes.Load() - a.reportedReadBytes
	a.reportedReadBytes += report.ReadBytes
	a.reportedOperationCount = operationCount
	a.reportedFailureCount = stats.FailureCount
	// No other call can start before this store.
	a.isReportScheduled.Store(false)
	report.WrittenBytes = a.writtenBytes.Swap(0)
	report.PutLatencies = a.putLatencies.takeLatencies()
	report.GetLatencies = a.getLatencies.takeLatencies()
	if c.isClosed.Load() {
		return
	}
	if c.router.View() == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), activityReportTimeout)
	defer cancel()
	request := rpc.Request{Method: protocol.Method_REPORT_ACTIVITY, Message: report, Response: new(protocol.Empty)}
	_ = c.router.CallGroup(ctx, protocol.ControlGroupID, request)
}
