package protocol

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A metadata server builds the set for the paths of a commit record.
func TestDirectorySetMemoryIsBoundedForEachDepth(t *testing.T) {
	const depth, maxBytesPerHash = 20, 100
	paths := make([]string, 16*MaxDirectoryHashCount)
	for index := range paths {
		paths[index] = fmt.Sprintf("run/%d/%sfile", index, strings.Repeat("d/", depth))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	set := NewDirectorySet(paths)
	runtime.ReadMemStats(&after)
	require.EqualValues(t, 1, set.MaxDepth)
	require.Len(t, set.Hashes, 1)
	const maxPathBytes = 64
	require.Less(t, after.TotalAlloc-before.TotalAlloc,
		uint64(depth*MaxDirectoryHashCount*maxBytesPerHash+len(paths)*maxPathBytes))
}
