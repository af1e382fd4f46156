package control

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/base/histogram"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// clientTotals sums the clients' reports. Any access key can send one, so they must steer no decision.
type clientTotals struct {
	operationCount, failureCount, writtenBytes, readBytes uint64
	putLatencies, getLatencies                            histogram.Histogram
}

func (s *Service) receiveActivity(
	_ context.Context, _ *rpc.Call, report *protocol.ReportActivityRequest,
) (rpc.Message, error) {
	_, _, err := s.getLeaderView()
	if err != nil {
		return nil, err
	}
	s.observer.mutex.Lock()
	defer s.observer.mutex.Unlock()
	s.observer.history.addClientReport(report)
	return new(protocol.Empty), nil
}

func (h *history) addClientReport(report *protocol.ReportActivityRequest) {
	if h.totals.clients == nil {
		h.totals.clients = &clientTotals{putLatencies: histogram.Histogram{}, getLatencies: histogram.Histogram{}}
	}
	totals := h.totals.clients
	totals.operationCount += report.OperationCount
	totals.failureCount += report.FailureCount
	totals.writtenBytes += report.WrittenBytes
	totals.readBytes += report.ReadBytes
	// Rounding each bound again limits the number of buckets, whatever a report holds.
	for microseconds, count := range report.PutLatencies {
		totals.putLatencies.AddCount(microseconds, count)
	}
	for microseconds, count := range report.GetLatencies {
		totals.getLatencies.AddCount(microseconds, count)
	}
}

// buildSample returns nil if t is nil.
func (t *clientTotals) buildSample(seconds float64) *protocol.ClientSample {
	if t == nil {
		return nil
	}
	return &protocol.ClientSample{
		OperationsPerSecond:   float64(t.operationCount) / seconds,
		FailuresPerSecond:     float64(t.failureCount) / seconds,
		WrittenBytesPerSecond: float64(t.writtenBytes) / seconds,
		ReadBytesPerSecond:    float64(t.readBytes) / seconds,
		PutP50Us:              uint64(t.putLatencies.GetQuantileUs(0.5)),
		PutP99Us:              uint64(t.putLatencies.GetQuantileUs(0.99)),
		GetP50Us:              uint64(t.getLatencies.GetQuantileUs(0.5)),
		GetP99Us:              uint64(t.getLatencies.GetQuantileUs(0.99)),
	}
}
