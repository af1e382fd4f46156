package bench

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestStageProfileSeparatesMedianFromSlowestPercent(t *testing.T) {
	const windowStart = int64(time.Hour)
	var collector stageCollector
	collector.windowStart.Store(windowStart)
	addPuts := func(count int, start int64, server string, duration time.Duration) {
		stage := client.TraceStage{Name: "commit", Server: server, Duration: duration}
		stage.SlowestRequest = client.RequestTiming{Latency: duration, QueueTime: duration / 2}
		for range count {
			ended := sample{kind: kindPut, start: start, end: start + int64(duration+time.Millisecond)}
			collector.addSample(ended, &client.Trace{Duration: duration, Stages: []client.TraceStage{stage}})
		}
	}
	addPuts(100, 0, "warmup", time.Second)
	addPuts(990, windowStart, "fast", 2*time.Millisecond)
	addPuts(10, windowStart, "slow", 99*time.Millisecond)
	merged := collector.mergeShards()
	profiles := merged.summarizeProfiles()
	outside := StageResult{Name: generatorStage, DurationMs: 1}
	require.Equal(t, map[string]StageProfile{"put": {
		Median:         []StageResult{outside, {Name: "commit", DurationMs: 2, QueueMs: 1, TransitMs: 1}},
		Slowest:        []StageResult{outside, {Name: "commit", DurationMs: 99, QueueMs: 49.5, TransitMs: 49.5}},
		SlowestServers: []ServerShare{{Server: "slow", Percent: 99}},
	}}, profiles)
	var text strings.Builder
	writeStageProfiles(&text, profiles)
	require.Regexp(t, `commit +2\.00 .* 99\.00 .*\n  slow: 99%`, text.String())
}
