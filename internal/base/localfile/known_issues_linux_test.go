//go:build known

package localfile

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The mapping models another NFS client, whose writeback is slower than getMaxWritebackDelay. This host has no dirty
// page of that file, so its pageCleaner reports a clean one.
func TestKnownIssueMappingOnAnotherHostHidesWrite(t *testing.T) {
	original := getMaxWritebackDelay
	getMaxWritebackDelay = func() time.Duration { return 0 }
	defer func() { getMaxWritebackDelay = original }()
	path := writeSource(t)
	readRemoteState := func() State {
		info, err := os.Stat(path)
		require.NoError(t, err)
		inode := inodeState{changedUnixNs: getChangeUnixNs(info), hasChangeTime: true, isCoherent: true}
		state := convertInfo(info).addInode(inode, State{})
		return state.checkMappings(inode, State{}, func(int64) bool { return true })
	}
	mapping := mapFile(t, path)
	isHidden := false
	// A writeback between the two stores reveals the second one.
	for tryCount := 0; (tryCount < 20) && !isHidden; tryCount++ {
		mapping[0]++
		time.Sleep(2 * clockTick)
		earlier := readRemoteState()
		mapping[0]++
		isHidden = !earlier.MayBeMapped && !readRemoteState().IsChangedSince(earlier)
	}
	testutil.RequireKnownIssue(t, isHidden, "the file counts as unchanged after a store")
}
