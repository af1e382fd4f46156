package runshape

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/tools/internal/payloadfile"
)

func TestSeedSelectsSizesButNotContent(t *testing.T) {
	generateFiles := func(seed uint64) []File { return slices.Concat(Shapes[0].GenerateRuns(seed, 0.01)...) }
	first, second := generateFiles(1), generateFiles(1)
	require.Len(t, second, len(first))
	for index := range first {
		require.Equal(t, first[index].Path, second[index].Path)
		require.Equal(t, first[index].Value.Size, second[index].Value.Size)
		require.NotEqual(t, first[index].Value.Seed, second[index].Value.Seed)
	}
	require.NotEqual(t, SumSizes(first), SumSizes(generateFiles(2)))
}

func TestVerifyDirectoryFindsEveryDifference(t *testing.T) {
	const sizeBytes = payloadfile.SectionBytes + 100
	files := []File{
		{Path: "a/large", Value: payload.NewValue("a/large", sizeBytes)},
		{Path: "empty", Value: payload.NewValue("empty", 0)},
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
			require.NoError(t, CreateFiles(directory, files))
			require.NoError(t, VerifyDirectory(directory, files))
			root, err := os.OpenRoot(directory)
			require.NoError(t, err)
			defer root.Close()
			require.NoError(t, changeDirectory(root))
			require.ErrorContains(t, VerifyDirectory(directory, files), expectedError)
		})
	}
}
