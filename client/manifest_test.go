package client

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatManifest(paths ...string) []byte {
	var files []string
	for _, path := range paths {
		files = append(files, fmt.Sprintf(`{"path":%q,"version":1,"size":0,"checksum":"%032d"}`, path, 0))
	}
	return fmt.Appendf(nil, `{"format_version":1,"files":[%s]}`, strings.Join(files, ","))
}

func TestParseManifest(t *testing.T) {
	manifest, err := parseManifest(formatManifest("a", "b/..c"))
	require.NoError(t, err)
	require.Len(t, manifest.Files, 2)

	for _, paths := range [][]string{{""}, {"."}, {".."}, {"../a"}, {"a/../../b"}, {"/a"}, {"a//b"}, {"a/"}, {"a", "a"}, {"b", "a"}} {
		_, err := parseManifest(formatManifest(paths...))
		require.ErrorIs(t, err, ErrInvalidManifest, paths)
	}
	for encoded, expectedMessage := range map[string]string{
		`{"format_version":2,"files":{}}`: "format_version is 2",
		`{"sample":"NA12878"}`:            "format_version is 0",
		`not JSON`:                        "invalid character",
		`{"format_version":1,"files":[{"path":"a","version":1,"size":-1}]}`:       "size -1",
		`{"format_version":1,"files":[{"path":"a","version":1,"checksum":"00"}]}`: "hexadecimal digits",
	} {
		_, err := parseManifest([]byte(encoded))
		require.ErrorIs(t, err, ErrInvalidManifest)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func FuzzParseManifest(f *testing.F) {
	f.Add(formatManifest("a", "b/c"))
	f.Add(formatManifest("../a"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		manifest, err := parseManifest(encoded)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidManifest)
		}
		for _, file := range manifest.Files {
			require.True(t, strings.HasPrefix(filepath.Join("/run", file.Path), "/run/"), file.Path)
		}
	})
}
