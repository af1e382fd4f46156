package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
)

func TestMaxCachedFileCountBoundsOpenSegments(t *testing.T) {
	options := newOptions(filesystem.NewMemory())
	options.SegmentBytes = 1
	options.MaxCachedFileCount = 12
	store, err := Open(options)
	require.NoError(t, err)
	defer store.Close()
	fragments := newFragments(20, 10)
	writeEach(t, store, fragments...)
	requirePresence(t, store, true, fragments...)
	require.Len(t, store.files.files, 8)
}
