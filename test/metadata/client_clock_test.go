package metadata_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestClientWithWrongClockUsesClusterTime(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const year = 365 * 24 * time.Hour
		time.Sleep(10 * time.Second)
		for _, initialOffset := range []time.Duration{2 * time.Hour, year, -year} {
			var offset atomic.Int64
			offset.Store(int64(initialOffset))
			clientConfig := f.NewClientConfig("instrument")
			clientConfig.WallClock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
			require.NoError(t, f.store.Close())
			store, err := client.New(clientConfig)
			require.NoError(t, err)
			t.Cleanup(func() { store.Close() })
			f.store = store
			info := f.putObject("first", stripedSize)
			require.InDelta(t, time.Now().UnixMilli(), binary.BigEndian.Uint64(info.WriteID[:])>>16, 1000)
			offset.Store(0)
			f.putObject("after-correction", stripedSize)
			offset.Store(int64(-initialOffset))
			time.Sleep(5 * time.Second)
			f.putObject("after-jump", stripedSize)
			f.requireContents()
		}
	})
}
