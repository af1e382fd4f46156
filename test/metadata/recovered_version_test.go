package metadata_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const overwrittenPutCount = 20

// stopLeaderWithUncommittedPuts stops all metadata servers. Only survivor has logged the last puts of abortedKey.
func (f *fixture) stopLeaderWithUncommittedPuts() (survivor *simcluster.Node, followers []*simcluster.Node) {
	survivor, followers = f.stopFollowers()
	var puts sync.WaitGroup
	for range overwrittenPutCount {
		puts.Go(func() { f.putWithoutQuorum() })
	}
	puts.Wait()
	survivor.PowerOff()
	return survivor, followers
}

// The survivor's log ends with puts at the indexes that a later leader has given to acknowledged puts of the same key.
func TestRecoveryRepeatsNoVersionOfALaterLeader(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, followers := f.stopLeaderWithUncommittedPuts()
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
