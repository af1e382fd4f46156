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
