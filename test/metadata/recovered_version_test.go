package metadata_test

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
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

// The witnesses cannot save the later leader's term starts, so it acknowledges no put. Nor may a reader see one.
func TestRecoveryRepeatsNoVersionThatOnlyAReaderHasSeen(t *testing.T) {
	const requestTimeout = 50 * time.Millisecond
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		survivor, followers := f.stopLeaderWithUncommittedPuts()
		failTermStartSaves(f.ListNodes(config.RoleStorage))
		f.startNodes(followers...)
		// This waits for the election. A leader may refuse reads until its term starts are saved.
		_, _ = f.store.Stat(f.newContext(10*time.Second), bucketName, abortedKey)
		writeIDsByVersion := map[uint64]client.WriteID{}
		for range 2 * overwrittenPutCount {
			source := strings.NewReader("unacknowledged")
			_, err := f.store.Put(f.newContext(requestTimeout), bucketName, abortedKey, source, client.PutOptions{})
			require.Error(t, err)
			info, err := f.store.Stat(f.newContext(requestTimeout), bucketName, abortedKey)
			if err == nil {
				writeIDsByVersion[info.Version] = info.WriteID
			}
		}

		f.emptyNodes(followers...)
		f.clearStorageFaults()
		f.startNodes(survivor)
		time.Sleep(5 * time.Second)
		require.NoError(t, f.recoverGroups(nil))
		info, err := f.store.Stat(t.Context(), bucketName, abortedKey)
		if !errors.Is(err, client.ErrNotFound) {
			require.NoError(t, err)
			require.Empty(t, writeIDsByVersion, "an overwritten put has taken effect as version %d", info.Version)
		}
	})
}
