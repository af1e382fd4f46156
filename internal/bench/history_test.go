package bench

import (
	"bytes"
	"compress/flate"
	"io"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

func countViolations(zones ...zone) (count int) {
	checkHistory(zones, func(error) { count++ })
	return count
}

func TestHistoryCheckAgreesWithPorcupine(t *testing.T) {
	type access struct {
		isWrite bool
		seed    uint64
	}
	register := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			current := input.(access)
			return current.isWrite || state == current.seed, current.seed
		},
	}
	rapid.Check(t, func(t *rapid.T) {
		var zones []zone
		var operations []porcupine.Operation
		writeCount := rapid.IntRange(1, 4).Draw(t, "writeCount")
		for index := range writeCount + rapid.IntRange(0, 4).Draw(t, "readCount") {
			start := rapid.Int64Range(1, 20).Draw(t, "start")
			end := start + rapid.Int64Range(0, 12).Draw(t, "duration")
			current := access{isWrite: true, seed: uint64(index + 1)}
			newZone := newWriteZone
			if index >= writeCount {
				current = access{seed: rapid.Uint64Range(1, uint64(writeCount)).Draw(t, "seed")}
				newZone = newReadZone
			}
			zones = append(zones, newZone(payload.Value{Seed: current.seed}, start, end))
			operations = append(operations, porcupine.Operation{Input: current, Call: start, Return: end})
		}
		require.Equal(t, porcupine.CheckOperations(register, operations), countViolations(zones...) == 0)
	})
}

func TestHistoryCheckFindsUncommittedReadsAndSecondWinners(t *testing.T) {
	first := payload.Value{Seed: 1}
	require.Equal(t, 1, countViolations(newReadZone(first, 1, 2)))
	require.Zero(
		t,
		countViolations(
			newWriteZone(first, 1, unbounded), newWriteZone(payload.Value{Seed: 2}, 2, 3), newReadZone(first, 4, 5),
		),
	)
	require.Zero(t, countViolations(newWriteZone(first, 1, 2), newSwapZone(first)))
	require.Equal(t, 1, countViolations(newWriteZone(first, 1, 2), newSwapZone(first), newSwapZone(first)))
}

func TestVerifierDetectsEveryChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		content, err := io.ReadAll(
			payload.NewValue("key", rapid.Int64Range(payload.HeaderSize+16, 12<<10).Draw(t, "size")).NewReader(),
		)
		require.NoError(t, err)
		splitOffset := rapid.IntRange(0, len(content)-1).Draw(t, "splitOffset")
		verify := func(key string, content []byte) error {
			var check payload.Verifier
			_, err := io.Copy(
				&check, io.MultiReader(bytes.NewReader(content[:splitOffset]), bytes.NewReader(content[splitOffset:])),
			)
			if err != nil {
				return err
			}
			return check.CheckComplete(key)
		}
		require.NoError(t, verify("key", content))
		require.ErrorIs(t, verify("other", content), payload.ErrWrongContent)
		require.ErrorIs(t, verify("key", content[:len(content)-1]), payload.ErrWrongContent)
		content[rapid.IntRange(0, len(content)-1).Draw(t, "changedOffset")] ^= 1
		require.ErrorIs(t, verify("key", content), payload.ErrWrongContent)
	})
}

func TestContentIsIncompressible(t *testing.T) {
	const size = 4 << 20
	var compressed bytes.Buffer
	compressor, err := flate.NewWriter(&compressed, flate.BestCompression)
	require.NoError(t, err)
	// The seed is fixed, because with a rare one two nearby pages overlap in both windows of the pattern.
	_, err = io.Copy(compressor, payload.Value{Seed: 1, Size: size}.NewReader())
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	require.GreaterOrEqual(t, compressed.Len(), size)
}

func TestMergedReportsEqualOneReport(t *testing.T) {
	var samples []sample
	for index := range int64(1000) {
		samples = append(samples, sample{
			kind: kindGet, start: index * 1e6, end: index*1e6 + (index+1)*1e6, byteCount: 1,
		})
	}
	summarize := func(parts ...[]sample) *Result {
		var reports []*Report
		for _, part := range parts {
			measured := phase{End: int64(2 * time.Second)}
			measured.allocateIntervals()
			measured.addSamples(part)
			reports = append(reports, &Report{Phases: []phase{measured}})
		}
		return Summarize(Options{}, reports)
	}
	whole := summarize(samples)
	split := summarize(samples[:10], samples[100:], samples[10:100])
	require.Equal(t, 1, split.WorstGeneratorIndex)
	require.InEpsilon(t, 991, split.WorstGenerator.GetP99Ms, 0.01)
	require.InEpsilon(t, 100, split.MedianGenerator.GetP99Ms, 0.01)
	require.InEpsilon(t, 5, split.WorstGenerator.OpsPerSecond, 1e-9)
	require.InEpsilon(t, 10, split.Generators[0].GetP99Ms, 0.01)
	require.InEpsilon(t, 500, split.Timeline[0].MaxMs, 0.01)
	require.InEpsilon(t, 100, split.Timeline[0].MedianGenerator.MaxMs, 0.01)
	// Only the per-generator fields depend on the split.
	split.Generators = []Figures{split.Figures}
	for index := range split.Timeline {
		split.Timeline[index].MedianGenerator = split.Timeline[index].TailLatency
	}
	split.GeneratorCount = 1
	split.WorstGeneratorIndex = 0
	split.WorstGenerator = split.Figures
	split.MedianGenerator = split.Figures
	require.Equal(t, whole, split)
	require.InEpsilon(t, 990, whole.GetP99Ms, 0.01)
	require.InEpsilon(t, 500, whole.OpsPerSecond, 1e-9)
}
