package metadata_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// The survivor's log ends with puts at the indexes that a later leader has given to acknowledged puts of the same key.
func TestRecoveryRepeatsNoVersionOfALaterLeader(t *testing.T) {
	const overwrittenPutCount = 20
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, followers := f.stopFollowers()
		var puts sync.WaitGroup
		for range overwrittenPutCount {
			puts.Go(func() { f.putWithoutQuorum() })
		}
		puts.Wait()
		survivor.PowerOff()
		f.startNodes(followers...)
		writeIDsByVersion := map[uint64]client.WriteID{}
		for range 2 * overwrittenPutCount {
			source := strings.NewReader("acknowledged")
			acknowledged, err := f.store.Put(t.Context(), bucketName, abortedKey, source, client.PutOptions{})
			require.NoError(t, err)
			writeIDsByVersion[acknowledged.Version] = acknowledged.WriteID
		}

		f.emptyNodes(followers...)
		f.startNodes(survivor)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.recoverGroups(nil))
		info, err := f.store.Stat(t.Context(), bucketName, abortedKey)
		require.Zero(t, writeIDsByVersion[info.Version], "version %d now has write ID %s", info.Version, info.WriteID)
		require.ErrorIs(t, err, client.ErrNotFound)
	})
}
