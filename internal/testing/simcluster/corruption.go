package simcluster

import (
	"bytes"
	"io"
	"os"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// FlipBit corrupts the first occurrence of pattern in the node's data directory, and reports whether there is one.
func (n *Node) FlipBit(pattern []byte) bool {
	return n.findBytesUnder(n.GetFileSystem(), DataDirectory, pattern, true)
}

// ContainsBytes reports whether a file in the node's data directory contains pattern.
func (n *Node) ContainsBytes(pattern []byte) bool {
	return n.findBytesUnder(n.GetFileSystem(), DataDirectory, pattern, false)
}

func (n *Node) findBytesUnder(fileSystem vfs.FS, name string, pattern []byte, flipsBit bool) bool {
	info, err := fileSystem.Stat(name)
	if os.IsNotExist(err) {
		return false
	}
	require.NoError(n.cluster.t, err)
	if info.IsDir() {
		children, err := fileSystem.List(name)
		require.NoError(n.cluster.t, err)
		for _, child := range children {
			if n.findBytesUnder(fileSystem, path.Join(name, child), pattern, flipsBit) {
				return true
			}
		}
		return false
	}
	file, err := fileSystem.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	require.NoError(n.cluster.t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	require.NoError(n.cluster.t, err)
	offset := bytes.Index(content, pattern)
	if flipsBit && (offset >= 0) {
		_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
		require.NoError(n.cluster.t, err)
	}
	return offset >= 0
}
