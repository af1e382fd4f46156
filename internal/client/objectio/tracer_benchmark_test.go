package objectio

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/tracing"
)

// BenchmarkTraceOfPut performs only the tracing of a put with six fragments.
func BenchmarkTraceOfPut(b *testing.B) {
	c, err := New(Config{
		ClusterID: "cluster", MetadataAddresses: []string{"127.0.0.1:1"}, AccessKey: "key", SecretKey: "secret",
		Dial: func(context.Context, string) (net.Conn, error) { return nil, net.ErrClosed },
	}, WithTraceHook(func(context.Context, Trace) {}))
	require.NoError(b, err)
	defer c.Close()
	traceCalls := func(ctx context.Context, name string, callCount int) {
		calls := tracing.NewCallLog(ctx)
		span := tracing.StartSpan(ctx, name)
		for range callCount {
			startTime := time.Now()
			calls.AddCall(tracing.Call{Address: "server:1", Latency: time.Second + time.Since(startTime)})
		}
		span.EndWait(calls)
	}
	b.ReportAllocs()
	for b.Loop() {
		ctx, traced := c.startOperation(b.Context(), "put", "bucket", "key")
		for _, name := range []string{"read_source", "admission", "encode"} {
			tracing.StartSpan(ctx, name).End()
		}
		traceCalls(ctx, "write_fragments", 6)
		traceCalls(ctx, "commit", 1)
		c.endOperation(traced, nil)
	}
}

// BenchmarkActivityOfPut performs only what a put adds for the activity report.
func BenchmarkActivityOfPut(b *testing.B) {
	c := new(Client)
	c.activity.isReportScheduled.Store(true)
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		staged := &StagedObject{client: c}
		for iterations.Next() {
			startTime := time.Now()
			c.addWrittenBytes(64 << 10)
			staged.stageDuration = time.Since(startTime)
			startTime = time.Now()
			staged.recordCommit(time.Since(startTime))
		}
	})
}
