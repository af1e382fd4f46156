package runs

import (
	"bytes"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
)

func formatManifest(paths ...string) []byte {
	var files []string
	for _, path := range paths {
		files = append(files, fmt.Sprintf(`{"path":%q,"version":1,"size":0,"checksum":"%032d"}`, path, 0))
	}
	return fmt.Appendf(nil, `{"format_version":1,"files":[%s]}`, strings.Join(files, ","))
}

func parseManifest(encoded []byte) (Manifest, error) {
	return decodeManifest(bytes.NewReader(encoded), int64(len(encoded)), nil)
}

func TestParseManifest(t *testing.T) {
	manifest, err := parseManifest(formatManifest("a", "b/..c"))
	require.NoError(t, err)
	require.Len(t, manifest.Files, 2)

	for _, paths := range [][]string{
		{""}, {"."}, {".."}, {"../a"}, {"a/../../b"}, {"/a"}, {"a//b"}, {"a/"}, {"a", "a"}, {"b", "a"},
	} {
		_, err := parseManifest(formatManifest(paths...))
		require.ErrorIs(t, err, objectio.ErrInvalidManifest, paths)
	}
	for encoded, expectedMessage := range map[string]string{
		`{"format_version":4,"files":{}}`: "format_version is 4",
		`{"sample":"NA12878"}`:            "format_version is 0",
		`not JSON`:                        "invalid character",
		`{"format_version":1,"files":[{"path":"a","version":1,"size":-1}]}`:       "size -1",
		`{"format_version":1,"files":[{"path":"a","version":1,"checksum":"00"}]}`: "hexadecimal digits",
	} {
		_, err := parseManifest([]byte(encoded))
		require.ErrorIs(t, err, objectio.ErrInvalidManifest)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add(formatManifest("a", "b/c"))
	f.Add(formatManifest("../a"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		manifest, err := parseManifest(encoded)
		if err != nil {
			require.ErrorIs(t, err, objectio.ErrInvalidManifest)
		}
		for _, file := range manifest.Files {
			require.True(t, strings.HasPrefix(filepath.Join("/run", file.Path), "/run/"), file.Path)
		}
	})
}

func TestManifestStructure(t *testing.T) {
	manifest, err := parseManifest(
		[]byte(`{"files":[{"path":"a","version":1,"unknown":[1]}],"x":{},"format_version":1} `),
	)
	require.NoError(t, err)
	require.Equal(t, []ManifestFile{{Path: "a", Version: 1}}, manifest.Files)

	var paths []string
	for index := range 30_000 {
		paths = append(paths, fmt.Sprintf("%05d", index))
	}
	for _, fileCount := range []int{0, len(paths)} {
		manifest, err = parseManifest(formatManifest(paths[:fileCount]...))
		require.NoError(t, err)
		require.Len(t, manifest.Files, fileCount)
	}

	valid := formatManifest("a", "b")
	for length := range valid {
		_, err := parseManifest(valid[:length])
		require.ErrorIs(t, err, objectio.ErrInvalidManifest, "truncated to %d bytes", length)
	}
	for encoded, expectedMessage := range map[string]string{
		`{"format_version":1}`:                       "is missing",
		`{"format_version":1,"files":[],"files":[]}`: "is repeated",
		string(valid) + "{}":                         "follows the manifest",
		string(formatManifest("a", "a.bai", "a/b")):  "both a file and a directory",
	} {
		_, err := parseManifest([]byte(encoded))
		require.ErrorIs(t, err, objectio.ErrInvalidManifest)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestMalformedManifestIsRefusedInBoundedMemory(t *testing.T) {
	const inputBytes, maxAllocatedBytes = 32 << 20, 16 << 20
	for _, parts := range [][3]string{
		{`"files":[`, `{},`, `{}]}`},
		{`"files":[{"version":1,"path":"`, `a`, `"}]}`},
		{`"files":[`, ` `, `{}]}`},
		{`"unknown":[`, `0,`, `0]}`},
	} {
		filler := strings.Repeat(parts[1], inputBytes/len(parts[1]))
		encoded := []byte(`{"format_version":1,` + parts[0] + filler + parts[2])
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := parseManifest(encoded)
		runtime.ReadMemStats(&after)
		require.ErrorIs(t, err, objectio.ErrInvalidManifest, parts)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxAllocatedBytes), parts)
	}
}
