package runs

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// takeWindowLengths empties q, and returns the number of files in each window.
func takeWindowLengths(t *testing.T, q *lookupQueue, lookupDuration time.Duration) (lengths []int) {
	for {
		files, err := q.takeWindow(t.Context())
		require.NoError(t, err)
		if len(files) == 0 {
			return lengths
		}
		lengths = append(lengths, len(files))
		q.recordDuration(lookupDuration)
	}
}

func TestLookupWindowDividesOnlyAGroupThatExceedsIt(t *testing.T) {
	q := lookupQueue{limitBytes: 10 * lookupResultBytes}
	for _, length := range []int{4, 0, 5, 3, 25, 1} {
		q.groups = append(q.groups, slices.Repeat([]*ManifestFile{{Size: 1}}, length))
	}
	require.Equal(t, []int{9, 3, 10, 10, 6}, takeWindowLengths(t, &q, maxPromptFileDuration))
}

func TestLookupWindowCountsInlineContent(t *testing.T) {
	q := lookupQueue{limitBytes: 10 * lookupResultBytes, inlineLimitBytes: 4 * lookupResultBytes}
	q.groups = append(q.groups, slices.Repeat([]*ManifestFile{{Size: q.inlineLimitBytes}}, 12))
	require.Equal(t, []int{2, 8, 2}, takeWindowLengths(t, &q, 0))
}

func TestLookupQueueSkipsPathsWithoutASelectedFile(t *testing.T) {
	files := make([]ManifestFile, 2*maxPlannedFileCount+maxLookupWindowCount+1)
	for index := 2 * maxPlannedFileCount; index < len(files); index++ {
		files[index].Size = 1
	}
	lookup := fileLookup{isSelected: func(file *ManifestFile) bool { return file.Size > 0 }}
	q := lookupQueue{client: &Client{}, lookup: lookup, unplannedFiles: files, limitBytes: maxLookupWindowBytes}
	require.Equal(t, []int{maxLookupWindowCount, 1}, takeWindowLengths(t, &q, 0))
}
