package rpc

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getLiveBytes() int64 {
	var stats runtime.MemStats
	for range 4 { // Empties the buffer pools and shrinks stacks.
		runtime.GC()
	}
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

// BenchmarkCall reports the CPU time of both ends for a tiny request whose reply has replyBytes. With
// async, another goroutine replies, as a group commit does. Callers use the connections in rotation.
func BenchmarkCall(b *testing.B) {
	for _, shape := range []struct {
		name                         string
		connectionCount, callerCount int
	}{{"single", 1, 1}, {"shared", 1, 128}, {"sparse", 2000, 4}} {
		for _, variant := range []string{"plain", "async", "tls"} {
			for _, replyBytes := range []int{128, 32 << 10} {
				b.Run(fmt.Sprintf("%s/%s/%d", shape.name, variant, replyBytes), func(b *testing.B) {
					f := startLoopback(b, variant == "tls")
					if variant == "async" {
						replyFromWorker(b, f.server, replyBytes)
					}
					measureCalls(b, f, shape.connectionCount, shape.callerCount, replyBytes)
				})
			}
		}
	}
}

func replyFromWorker(b *testing.B, server *Server, replyBytes int) {
	calls := make(chan *Call, 1024)
	HandleAsync(server, methodRead, AccessKey, func(call *Call, _ *testMessage) { calls <- call })
	go func() {
		for call := range calls {
			call.ReplyPayload(nil, buffer.Get(replyBytes))
		}
	}()
	b.Cleanup(func() {
		server.Close()
		close(calls)
	})
}

func measureCalls(b *testing.B, f *fixture, connectionCount, callerCount, replyBytes int) {
	request := Request{Method: methodRead, Message: &testMessage{KnownEpoch: uint64(replyBytes)}}
	call := func(pool *Pool) {
		payload, err := pool.Call(context.Background(), f.address, request)
		if err != nil || len(payload.Bytes) != replyBytes {
			b.Errorf("reply has %d bytes, expected %d; error: %v", len(payload.GetBytes()), replyBytes, err)
		}
		payload.Release()
	}
	initialBytes := getLiveBytes()
	pools := make([]*Pool, min(connectionCount, b.N))
	for index := range pools {
		pools[index] = f.newPool(b)
		call(pools[index])
	}
	idleBytes := getLiveBytes() - initialBytes
	var callIndex atomic.Int64
	var callers sync.WaitGroup
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := getCPUTime(b)
	for range callerCount {
		callers.Go(func() {
			for index := int(callIndex.Add(1)); index <= b.N; index = int(callIndex.Add(1)) {
				call(pools[index%len(pools)])
			}
		})
	}
	callers.Wait()
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
	if connectionCount > 1 {
		b.ReportMetric(float64(idleBytes)/float64(len(pools)), "idle-B/connection")
	}
}

// BenchmarkConnect reports the CPU time of both ends for a pool's next TLS connection and its first call.
func BenchmarkConnect(b *testing.B) {
	for name, ticketSecrets := range map[string][]string{"full": nil, "resumed": {"secret"}} {
		b.Run(name, func(b *testing.B) {
			f := startFixture(b, TCP{}, "127.0.0.1:0", true, ServerOptions{TicketSecrets: ticketSecrets})
			pool := f.newPool(b)
			startCPUTime := getCPUTime(b)
			for b.Loop() {
				require.NoError(b, f.callEcho(pool))
				pool.getPeer(f.address).connections[0].Load().fail(errPoolClosed)
			}
			b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
