package client_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestReadersBeyondTheLimitHoldSmallBuffers(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(6 << 20)
		f.putData("key", data)
		f.store.GetObjectClient().SetMaxLargeReaders(2)
		startReader := func() *client.Reader {
			reader := f.openObject("key", client.GetOptions{})
			_, err := io.CopyN(io.Discard, reader, 1)
			require.NoError(t, err)
			return reader
		}
		closed, finished, limited := startReader(), startReader(), startReader()
		require.GreaterOrEqual(t, objectio.GetPlannedOffset(finished), int64(512<<10))
		require.LessOrEqual(t, objectio.GetPlannedOffset(limited), int64(128<<10))
		requireRemainder(t, limited, data[1:])

		// Both the end of the range and Close release a slot.
		require.NoError(t, closed.Close())
		_, err := io.Copy(io.Discard, finished)
		require.NoError(t, err)
		for range 2 {
			require.GreaterOrEqual(t, objectio.GetPlannedOffset(startReader()), int64(512<<10))
		}
	})
}
