//go:build known

package metadata_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueLostPutLeavesWriteOnceKeyWritable(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const bucket = "write-once"
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket, client.BucketOptions{IsWriteOnce: true}))
		putText := func(text string) error {
			_, err := f.store.Put(t.Context(), bucket, "key", strings.NewReader(text), client.PutOptions{})
			return err
		}
		source := f.copyMetadata()
		require.NoError(t, putText("first"))
		require.ErrorIs(t, putText("second"), client.ErrPreconditionFailed)
		f.restoreMetadata(source)
		testutil.RequireKnownIssue(t, putText("second") == nil, "the write-once key accepts other content")
	})
}
