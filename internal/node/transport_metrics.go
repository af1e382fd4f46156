package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// metricFactory exports the statistics of packages rpc and client, which must not link Prometheus.
type metricFactory struct{ promauto.Factory }

func (f metricFactory) addCounter(name, help string, getValue func() int64) {
	f.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
}

func (f metricFactory) addGauge(name, help string, getValue func() int64) {
	f.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
}

func registerRPCMetrics(registerer prometheus.Registerer, server *rpc.Server) {
	factory := metricFactory{promauto.With(registerer)}
	factory.addCounter("cpstore_rpc_overloaded_total", "Requests refused because a memory limit was reached.",
		func() int64 { return server.GetStats().OverloadCount })
	factory.addCounter("cpstore_rpc_expired_total", "Queued requests dropped because the caller's timeout had passed.",
		func() int64 { return server.GetStats().ExpiryCount })
	factory.addCounter("cpstore_rpc_handshake_failures_total", "Connections that failed to authenticate.",
		func() int64 { return server.GetStats().HandshakeFailureCount })
	factory.addGauge("cpstore_rpc_request_bytes", "Memory charged to unanswered requests.",
		func() int64 { return server.GetStats().RequestBytes })
	factory.addGauge("cpstore_rpc_reply_bytes", "Memory charged to queued replies.",
		func() int64 { return server.GetStats().ReplyBytes })
	factory.addGauge("cpstore_rpc_connections", "Open inbound connections.",
		func() int64 { return server.GetStats().ConnectionCount })
}

func registerClientMetrics(registerer prometheus.Registerer, store *objectio.Client) {
	factory := metricFactory{promauto.With(registerer)}
	factory.addCounter("cpstore_client_operations_total", "Native operations on a key.",
		func() int64 { return store.GetStats().OperationCount })
	factory.addCounter("cpstore_client_failures_total", "Operations that ended as unavailable, unknown or unreadable.",
		func() int64 { return store.GetStats().FailureCount })
	factory.addCounter("cpstore_client_slow_operations_total", "Operations with a step above the slow threshold.",
		func() int64 { return store.GetStats().SlowCount })
	factory.addCounter("cpstore_client_hedges_total", "Fragment requests that were hedged at another server.",
		func() int64 { return store.GetStats().HedgeCount })
	factory.addCounter("cpstore_client_retries_total", "Metadata requests that failed with a retryable error.",
		func() int64 { return store.GetStats().RetryCount })
	factory.addCounter("cpstore_client_dials_total", "Attempts to open a connection to a server.",
		func() int64 { return store.GetStats().DialCount })
}
