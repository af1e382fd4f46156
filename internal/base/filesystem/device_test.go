package filesystem

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtentsAndUncachedReads(t *testing.T) {
	runOnBoth(t, func(t *testing.T, fileSystem FS, directory string) {
		const holeBytes = 64 << 10
		path := directory + "/file"
		file, err := fileSystem.CreateDataFile(path)
		require.NoError(t, err)
		defer file.Close()
		contents := bytes.Repeat([]byte{1, 2, 3}, holeBytes+1)
		require.NoError(t, file.WriteVectorAt([][]byte{contents}, 0))
		require.NoError(t, file.SyncData())
		require.NoError(t, file.PunchHole(holeBytes, holeBytes))
		extents, err := file.ListExtents()
		require.NoError(t, err)
		require.Equal(t, []Extent{{0, holeBytes}, {2 * holeBytes, int64(len(contents))}}, extents)

		data := make([]byte, len(contents)-2*holeBytes)
		require.NoError(t, fileSystem.ReadUncachedAt(path, data, 2*holeBytes))
		require.Equal(t, contents[2*holeBytes:], data)
		require.ErrorIs(t, fileSystem.ReadUncachedAt(path, data, 3*holeBytes), io.EOF)
	})
}
