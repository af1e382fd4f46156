package compatibility

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

// packFiles returns a tar.gz of a file system of each name, under a directory of that name.
func packFiles(t *testing.T, fileSystems map[string]*filesystem.Memory) []byte {
	var archive bytes.Buffer
	compressor, err := gzip.NewWriterLevel(&archive, gzip.BestCompression)
	require.NoError(t, err)
	writer := tar.NewWriter(compressor)
	for _, name := range slices.Sorted(maps.Keys(fileSystems)) {
		packPath(t, writer, fileSystems[name], name, "/")
	}
	require.NoError(t, errors.Join(writer.Close(), compressor.Close()))
	return archive.Bytes()
}

func packPath(t *testing.T, writer *tar.Writer, fileSystem *filesystem.Memory, prefix, filePath string) {
	info, err := fileSystem.Stat(filePath)
	require.NoError(t, err)
	if !info.IsDir() {
		contents, err := filesystem.ReadFile(fileSystem, filePath)
		require.NoError(t, err)
		require.NoError(t, writer.WriteHeader(&tar.Header{
			Name: prefix + filePath, Mode: 0o600, Size: int64(len(contents)),
		}))
		_, err = writer.Write(contents)
		require.NoError(t, err)
		return
	}
	require.NoError(t, writer.WriteHeader(&tar.Header{
		Name: path.Clean(prefix+filePath) + "/", Mode: 0o700, Typeflag: tar.TypeDir,
	}))
	names, err := fileSystem.List(filePath)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		packPath(t, writer, fileSystem, prefix, path.Join(filePath, name))
	}
}

// unpackFiles is the inverse of packFiles.
func unpackFiles(t *testing.T, archive []byte) map[string]*filesystem.Memory {
	decompressor, err := gzip.NewReader(bytes.NewReader(archive))
	require.NoError(t, err)
	fileSystems := map[string]*filesystem.Memory{}
	reader := tar.NewReader(decompressor)
	for {
		header, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return fileSystems
		}
		require.NoError(t, err)
		name, filePath, _ := strings.Cut(header.Name, "/")
		switch {
		case filePath == "":
			fileSystems[name] = filesystem.NewMemory()
		case header.Typeflag == tar.TypeDir:
			require.NoError(t, filesystem.CreateDirectory(fileSystems[name], path.Clean("/"+filePath)))
		default:
			contents, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.NoError(t, filesystem.ReplaceFile(fileSystems[name], "/"+filePath, contents))
		}
	}
}
