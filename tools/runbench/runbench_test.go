package main

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/tools/internal/runshape"
)

func TestMain(m *testing.M) { os.Exit(testcluster.Main(m)) }

func newTinyOptions(t *testing.T) options {
	return options{
		seed: 1, scale: 0.002, shardCount: 4, dataFragmentCount: 2, parityFragmentCount: 1, getCount: 3,
		filesDirectory: t.TempDir(),
	}
}

func requireResults(t *testing.T, results []stepResult, expectedNames ...string) {
	var names []string
	for _, result := range results {
		names = append(names, result.name)
		require.Positive(t, result.clientCPUTime, result.name)
	}
	require.Equal(t, expectedNames, names)
	upload := results[0]
	require.Positive(t, upload.clientPeakBytes)
	require.Greater(t, upload.space.storageBytes, upload.space.logicalBytes)
}

func TestEveryShapeIsMeasured(t *testing.T) {
	for _, shape := range runshape.Shapes {
		t.Run(shape.Name, func(t *testing.T) {
			t.Parallel()
			results := measureRuns(t, newTinyOptions(t), shape)
			requireResults(t, results, "publish", "republish", "verify", "download", "include", "get", "rm")
		})
	}
}

func TestOneObjectIsMeasured(t *testing.T) {
	o := newTinyOptions(t)
	o.timelineInterval = time.Millisecond
	results := measureOneObject(t, o, runshape.Shapes[0])
	requireResults(t, results, "publish", "verify", "download", "rm")
	require.Positive(t, slices.Max(results[0].timeline[clientSeries]))
}

func skipWithoutFUSE(t *testing.T) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		t.Skipf("FUSE is not available: %v", err)
	}
	require.NoError(t, device.Close())
}

func TestInstrumentIsMeasured(t *testing.T) {
	skipWithoutFUSE(t)
	result := measureInstrument(t, newTinyOptions(t))
	require.Positive(t, result.firstByteDelay)
	require.Positive(t, result.uploadedBytes)
}

// The other file systems, and samtools, may not be installed.
func TestTarOfAMountIsMeasured(t *testing.T) {
	skipWithoutFUSE(t)
	o := newTinyOptions(t)
	o.fileSystemNames = []string{"cpstore"}
	o.roundCount = 1
	index := slices.IndexFunc(mountWorkloads, func(workload mountWorkload) bool { return workload.name == "TarTiles" })
	results := measureFileSystems(t, o, mountWorkloads[index])
	require.Len(t, results, 1)
	require.Positive(t, results[0].clientPeakBytes)
}
