package tracing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSpansShareElapsedTimeAndAccumulateByNameAndServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spanCount = 1000
		recorder := &Recorder{}
		ctx := WithRecorder(t.Context(), recorder)
		slowCall := Call{Address: "slow", Latency: 6 * time.Millisecond}
		for range spanCount {
			remote := StartSpan(ctx, "remote")
			local := StartSpan(ctx, "local")
			time.Sleep(8 * time.Millisecond)
			local.End()
			time.Sleep(4 * time.Millisecond)
			calls := NewCallLog(ctx)
			calls.AddCall(slowCall)
			calls.AddCall(Call{Address: "fast", Latency: time.Millisecond})
			remote.EndWait(calls)
		}
		require.Equal(t, []Stage{
			{Name: "local", Duration: 4 * time.Second, SpanCount: spanCount},
			{Name: "remote", Duration: 4 * time.Second, SpanCount: spanCount, SlowestCall: slowCall},
			{Name: "remote", Duration: 4 * time.Second, SpanCount: spanCount},
		}, recorder.AppendStages(nil))
		require.Equal(t, 12*time.Millisecond, recorder.GetLongestWait())
	})
}
