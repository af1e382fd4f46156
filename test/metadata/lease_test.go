package metadata_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The version stays current while its reader is cut off for three leases and its fragments are moved.
func TestReaderOfCurrentVersionOutlivesItsLease(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.StorageCount = 9 }, func(t *testing.T, f *fixture) {
		content := testutil.GenerateBytes(20 << 20)
		_, err := f.putContent("reads", content, client.PutOptions{})
		require.NoError(t, err)
		reader, err := f.NewClient("reader").Get(t.Context(), bucketName, "reads", client.GetOptions{})
		require.NoError(t, err)
		f.Network.Isolate("reader")
		for _, name := range []string{"storage-1", "storage-2", "storage-3"} {
			require.NoError(t, admin.DrainNode(t.Context(), f.NewRouter("operator"), name))
		}
		time.Sleep(15 * time.Minute)
		f.Network.Heal()
		var received bytes.Buffer
		_, err = reader.WriteTo(&received)
		require.NoError(t, err)
		assert.True(t, bytes.Equal(content, received.Bytes()))
	})
}
