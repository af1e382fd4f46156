package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// writeRecorder keeps the argument of each write.
type writeRecorder struct{ writes []string }

func (r *writeRecorder) Write(data []byte) (int, error) {
	r.writes = append(r.writes, string(data))
	return len(data), nil
}

func TestWatchJoinsWholeLinesIntoAtomicWrites(t *testing.T) {
	objects := make([]client.ObjectInfo, 100)
	var expected strings.Builder
	for index := range objects {
		objects[index].Key = fmt.Sprint("run-", index)
		require.NoError(t, (&application{stdout: &expected}).printObject(objects[index]))
	}
	output := &writeRecorder{}
	printedCount, err := (&application{stdout: output}).printObjects(t.Context(), objects)
	require.NoError(t, err)
	require.Equal(t, len(objects), printedCount)
	require.Equal(t, expected.String(), strings.Join(output.writes, ""))
	require.LessOrEqual(t, len(output.writes), 2+expected.Len()/atomicPipeWriteBytes)
	for _, lines := range output.writes {
		require.LessOrEqual(t, len(lines), atomicPipeWriteBytes)
		require.True(t, strings.HasSuffix(lines, "\n"))
	}
}
