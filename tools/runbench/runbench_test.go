package main

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/internal/testing/testcluster"
	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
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
	for _, shape := range shapes {
		t.Run(shape.name, func(t *testing.T) {
			t.Parallel()
			results := measureRuns(t, newTinyOptions(t), shape)
			requireResults(t, results, "publish", "republish", "verify", "download", "include", "get", "rm")
		})
	}
}

func TestOneObjectIsMeasured(t *testing.T) {
	requireResults(t, measureOneObject(t, newTinyOptions(t), shapes[0]), "publish", "verify", "download", "rm")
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

func TestSeedSelectsSizesButNotContent(t *testing.T) {
	generateFiles := func(seed uint64) []file { return slices.Concat(shapes[0].generateRuns(seed, 0.01)...) }
	first, second := generateFiles(1), generateFiles(1)
	require.Len(t, second, len(first))
	for index := range first {
		require.Equal(t, first[index].path, second[index].path)
		require.Equal(t, first[index].value.Size, second[index].value.Size)
		require.NotEqual(t, first[index].value.Seed, second[index].value.Seed)
	}
	require.NotEqual(t, sumSizes(first), sumSizes(generateFiles(2)))
}

func TestVerifyDirectoryFindsEveryDifference(t *testing.T) {
	const sizeBytes = payloadfile.SectionBytes + 100
	files := []file{
		{path: "a/large", value: payload.NewValue("a/large", sizeBytes)},
		{path: "empty", value: payload.NewValue("empty", 0)},
	}
	changes := map[string]func(*os.Root) error{
		"wrong content": func(root *os.Root) error {
			content, err := root.ReadFile("a/large")
			if err != nil {
				return err
			}
			content[sizeBytes-1] ^= 1
			return root.WriteFile("a/large", content, 0o600)
		},
		"has 1 bytes, expected 0": func(root *os.Root) error { return root.WriteFile("empty", []byte{0}, 0o600) },
		"has 3 files, expected 2": func(root *os.Root) error { return root.WriteFile("a/other", nil, 0o600) },
		"no such file":            func(root *os.Root) error { return root.Rename("empty", "renamed") },
	}
	for expectedError, changeDirectory := range changes {
		t.Run("", func(t *testing.T) {
			directory := t.TempDir()
			require.NoError(t, createFiles(directory, files))
			require.NoError(t, verifyDirectory(directory, files))
			root, err := os.OpenRoot(directory)
			require.NoError(t, err)
			defer root.Close()
			require.NoError(t, changeDirectory(root))
			require.ErrorContains(t, verifyDirectory(directory, files), expectedError)
		})
	}
}
