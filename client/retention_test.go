package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestShorterRetentionHasRemovedVersionsWhenAcknowledged(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, test := range []struct{ retention, age time.Duration }{{0, 0}, {time.Second, 5 * time.Second}} {
			f.setRetention(time.Hour)
			// One log entry removes fewer versions.
			for range 600 {
				f.putData("key", nil)
			}
			time.Sleep(test.age)
			f.setRetention(test.retention)
			f.setRetention(time.Hour)
			usage, err := f.store.GetUsage(f.ctx, bucket, "")
			require.NoError(t, err)
			require.Equal(t, client.Usage{ObjectCount: 1}, usage)
		}
	})
}
