package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (r *replica) openIntentFor(paths ...string) uint64 {
	request := &protocol.OpenIntent{Directories: protocol.NewDirectorySet(paths)}
	return r.requireSuccess(newCommand(manifestKey, request)).IntentIndex
}

func (r *replica) hasIntentBelow(subdirectory string) bool {
	request := &protocol.FenceManifest{KeepsIntent: true, Subdirectory: subdirectory}
	return r.requireSuccess(newCommand(manifestKey, request)).Fence.HasIntent
}

func TestFenceConcernsTheDirectoriesOfEveryCommitter(t *testing.T) {
	r := newReplica(t)
	index := r.openIntentFor("top", "a/b/file")
	r.requireSuccess(newCommand(manifestKey, &protocol.FenceManifest{Subdirectory: "c/"}))
	require.Equal(t, index, r.openIntentFor("c/file"))
	for subdirectory, expected := range map[string]bool{
		"": true, "a/": true, "a/b/": true, "c/": true, "b/": false, "top/": false, "a/c/": false, "a/b/c/": false,
	} {
		require.Equal(t, expected, r.hasIntentBelow(subdirectory), subdirectory)
	}
	r.openIntent()
	r.openIntentFor("top")
	require.True(t, r.hasIntentBelow("b/"), "a committer without a set may have any file")
}

func TestIntentWithTooManyDirectoriesHoldsThemAll(t *testing.T) {
	var paths []string
	for index := range protocol.MaxDirectoryHashCount {
		paths = append(paths, fmt.Sprintf("samples/%d/file", index))
	}
	r := newReplica(t)
	r.openIntentFor(paths...)
	require.True(t, r.hasIntentBelow("samples/16383/"))
	require.False(t, r.hasIntentBelow("scratch/"))

	oversized := &protocol.DirectorySet{Hashes: make([]uint32, protocol.MaxDirectoryHashCount+1)}
	command := newCommand(manifestKey, &protocol.OpenIntent{Directories: oversized})
	r.requireRefusal(protocol.Code_INVALID_ARGUMENT, command)
}

func TestIntentEndsWithItsLastHolder(t *testing.T) {
	r := newReplica(t)
	addHolder := func(id uint64) { r.requireSuccess(newCommand(manifestKey, &protocol.OpenIntent{HolderId: id})) }
	removeHolder := func(id uint64) (hasIntent bool) {
		r.requireSuccess(newCommand(manifestKey, &protocol.FenceManifest{HolderId: id}))
		return r.hasIntentBelow("")
	}
	addHolder(1)
	addHolder(2)
	addHolder(2)
	require.True(t, removeHolder(1))
	require.True(t, removeHolder(1), "a repeated request must not remove another holder")
	require.False(t, removeHolder(2))

	addHolder(0)
	addHolder(1)
	require.True(t, removeHolder(1), "a committer without an ID remains")
	require.False(t, removeHolder(0))

	for index := range uint64(maxIntentHolderCount + 1) {
		addHolder(index + 1)
	}
	for index := range uint64(maxIntentHolderCount) {
		require.True(t, removeHolder(index+1), "the holder beyond the limit remains")
	}
	require.False(t, removeHolder(0))
}
