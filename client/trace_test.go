package client_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// enableTracing replaces f.store, and returns the variable that receives each trace.
func (f *fixture) enableTracing() *client.Trace {
	latest := &client.Trace{}
	f.store = f.newClient("client", client.WithTraceHook(func(_ context.Context, trace client.Trace) {
		*latest = trace
		for _, stage := range trace.Stages {
			require.GreaterOrEqual(f.t, stage.Duration, time.Duration(0), "%v", trace)
		}
	}))
	return latest
}

func findLongestStage(trace *client.Trace) client.TraceStage {
	return slices.MaxFunc(trace.Stages, func(a, b client.TraceStage) int { return cmp.Compare(a.Duration, b.Duration) })
}

func TestTraceNamesSilentStorageServer(t *testing.T) {
	for _, size := range []int{smallSize, 2*stripeSize + 1} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runInCluster(t, func(t *testing.T, f *fixture) {
				data := make([]byte, size)
				f.putData("key", data)
				for stageName, runOperation := range map[string]func(){
					"write_fragments": func() { f.putData("other", data) },
					"read_fragments":  func() { f.requireContent("key", data) },
				} {
					isDelayedBy := func(name string) bool {
						f.Network.Block(name, "client")
						defer f.Network.Heal()
						trace := f.enableTracing()
						runOperation()
						if f.store.GetStats().HedgeCount == 0 {
							return false
						}
						stage := findLongestStage(trace)
						require.Equal(t, stageName, stage.Name, "%v", trace)
						require.Equal(t, name, stage.Server, "%v", trace)
						require.False(t, stage.SlowestRequest.IsAnswered)
						require.Greater(t, stage.Duration, trace.Duration*3/4)
						return true
					}
					// An operation picks its servers at random: 1 pass in 16 over the servers never delays a small get.
					nodes := slices.Repeat(f.listStorageNodes(), 10)
					require.True(t, slices.ContainsFunc(nodes, func(node *simcluster.Node) bool {
						return isDelayedBy(node.Config.Name)
					}))
				}
			})
		})
	}
}

func TestTraceNamesDelayedLeaderOfInlineObject(t *testing.T) {
	// A tunnel would end the delay.
	runInConfiguredCluster(t, simcluster.RefuseTunnels, func(t *testing.T, f *fixture) {
		trace := f.enableTracing()
		data := []byte("inline")
		f.putData("key", data)
		leaderName := f.getShardLeader("key").Config.Name
		for stageName, runOperation := range map[string]func(){
			"commit": func() { f.putData("key", data) },
			"lookup": func() { f.requireContent("key", data) },
		} {
			f.Network.Block(leaderName, "client")
			time.AfterFunc(2*time.Second, f.Network.Heal)
			runOperation()
			stage := findLongestStage(trace)
			require.Equal(t, stageName, stage.Name)
			require.Equal(t, leaderName, stage.Server)
			require.Greater(t, stage.SlowestRequest.GetTransitTime(), time.Second)
		}
	})
}

func TestSlowRequestLogIgnoresSlowSource(t *testing.T) {
	// Through a tunnel, the blocked lookup would succeed.
	runInConfiguredCluster(t, simcluster.RefuseTunnels, func(t *testing.T, f *fixture) {
		var output bytes.Buffer
		f.store = f.newClient("client", client.WithLogger(slog.New(slog.NewTextHandler(&output, nil))))
		source := newInterruptedStream(make([]byte, smallSize), 1, func() { time.Sleep(3 * time.Second) })
		_, err := f.store.Put(f.ctx, bucket, "key", source, client.PutOptions{})
		require.NoError(t, err)
		f.requireAbsent("absent")
		require.Empty(t, output.String())

		leaderName := f.getShardLeader("key").Config.Name
		f.Network.Block(leaderName, "client")
		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		_, err = f.store.Stat(ctx, bucket, "key")
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.Contains(t, output.String(), "lookup on "+leaderName+": 2000.00 ms (no answer")
		stats := f.store.GetStats()
		require.EqualValues(t, 3, stats.OperationCount)
		require.EqualValues(t, 1, stats.FailureCount)
		require.EqualValues(t, 1, stats.SlowCount)
		require.Positive(t, stats.RetryCount)
		require.Positive(t, stats.DialCount)
	})
}

func TestTraceSamplingLimitsHookButNotCounters(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		traceCount := 0
		countTrace := func(context.Context, client.Trace) { traceCount++ }
		f.store = f.newClient("client", client.WithTraceHook(countTrace), client.WithTraceSampling(0.25))
		for range 400 {
			f.requireAbsent("key")
		}
		require.InDelta(t, 100, traceCount, 60)
		require.EqualValues(t, 400, f.store.GetStats().OperationCount)
	})
}
