//go:build known

package metadata_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The witnesses cannot save the later leader's term starts, so it acknowledges no put. A reader sees the versions.
func TestKnownIssueRecoveryRepeatsVersionThatOnlyAReaderHasSeen(t *testing.T) {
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
		if err != nil {
			require.ErrorIs(t, err, client.ErrNotFound)
		}
		observedWriteID, isObserved := writeIDsByVersion[info.Version]
		testutil.RequireKnownIssue(t, isObserved && (observedWriteID != info.WriteID), "a version has two write IDs")
	})
}
