package main

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// getAffinity returns the cores of this process.
func getAffinity(b *testing.B) (coreIDs []int) {
	var cores unix.CPUSet
	require.NoError(b, unix.SchedGetaffinity(0, &cores))
	for coreID := 0; len(coreIDs) < cores.Count(); coreID++ {
		if cores.IsSet(coreID) {
			coreIDs = append(coreIDs, coreID)
		}
	}
	return coreIDs
}

// listCoreIDs returns the cores of this process, of which it requires 4, and restores its affinity when b ends.
func listCoreIDs(b *testing.B) []int {
	coreIDs := getAffinity(b)
	require.GreaterOrEqual(b, len(coreIDs), 4, "number of cores")
	b.Cleanup(func() { setAffinity(b, coreIDs) })
	return coreIDs
}

// setAffinity restricts every thread of this process, and so the processes that it starts afterwards.
func setAffinity(b *testing.B, coreIDs []int) {
	var cores unix.CPUSet
	for _, coreID := range coreIDs {
		cores.Set(coreID)
	}
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(b, err)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		require.NoError(b, err)
		_ = unix.SchedSetaffinity(threadID, &cores) // The thread may have ended.
	}
}
