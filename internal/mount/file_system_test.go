package mount

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestOldKernelGetsNoStoreNotification(t *testing.T) {
	// The zero Server has protocol version 0.0, and any use of the nil file panics.
	s := &fileSystem{server: &fuse.Server{}}
	require.NotPanics(t, func() { s.storeFetchedContent(1, nil) })
}
