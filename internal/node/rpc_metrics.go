package node

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// registerRPCMetrics is outside package rpc, so that programs that import the client do not link Prometheus.
func registerRPCMetrics(registerer prometheus.Registerer, server *rpc.Server) {
	factory := promauto.With(registerer)
	addCounter := func(name, help string, getValue func() int64) {
		options := prometheus.CounterOpts{Name: name, Help: help}
		factory.NewCounterFunc(options, func() float64 { return float64(getValue()) })
	}
	addGauge := func(name, help string, getValue func() int64) {
		options := prometheus.GaugeOpts{Name: name, Help: help}
		factory.NewGaugeFunc(options, func() float64 { return float64(getValue()) })
	}
	addCounter("cpstore_rpc_overloaded_total", "Requests refused because a memory limit was reached.",
		func() int64 { return server.GetStats().OverloadCount })
	addCounter("cpstore_rpc_throttled_total", "Requests delayed in favor of other access keys.",
		func() int64 { return server.GetStats().ThrottleCount })
	addCounter("cpstore_rpc_expired_total", "Queued requests dropped because the caller's timeout had passed.",
		func() int64 { return server.GetStats().ExpiryCount })
	addCounter("cpstore_rpc_handshake_failures_total", "Connections that failed to authenticate.",
		func() int64 { return server.GetStats().HandshakeFailureCount })
	addGauge("cpstore_rpc_request_bytes", "Memory charged to unanswered requests.",
		func() int64 { return server.GetStats().RequestBytes })
	addGauge("cpstore_rpc_reply_bytes", "Memory charged to queued replies.",
		func() int64 { return server.GetStats().ReplyBytes })
	addGauge("cpstore_rpc_connections", "Open inbound connections.",
		func() int64 { return server.GetStats().ConnectionCount })
}
