package localfile

import (
	"math"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritebackDelayFollowsTheKernelSettings(t *testing.T) {
	readDelay := func(expiry, interval string) time.Duration {
		return readWritebackDelay(fstest.MapFS{
			"dirty_expire_centisecs": {Data: []byte(expiry)}, "dirty_writeback_centisecs": {Data: []byte(interval)},
		})
	}
	require.Equal(t, time.Minute, readWritebackDelay(fstest.MapFS{}))
	require.Equal(t, time.Minute, readDelay("3000\n", "500\n"))
	require.Equal(t, time.Minute, readDelay("100\n", "100\n"))
	require.Equal(t, 630*time.Second, readDelay("60000\n", "500\n"))
	require.Equal(t, time.Duration(math.MaxInt64), readDelay("3000\n", "0\n"))
}
