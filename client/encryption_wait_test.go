package client_test

import (
	"bytes"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestNoPlaintextIsStagedAfterTheWaitForTheObjectLayout(t *testing.T) {
	const marker = "after the change;"
	const delay = 300 * time.Millisecond
	runInConfiguredCluster(t, useObjectLayout1, func(t *testing.T, f *fixture) {
		writer := f.NewClient("writer")
		_, err := writer.Put(f.ctx, bucket, "earlier", bytes.NewReader(make([]byte, 300_000)), client.PutOptions{})
		require.NoError(t, err)
		for _, metadataNode := range f.ListNodes(config.RoleMetadata) {
			// The writer keeps its map throughout.
			f.Network.SetDelay(metadataNode.Config.Name, "writer", 10*delay)
			// The others are a quorum of the witnesses.
			for _, storageNode := range f.listStorageNodes()[:2] {
				f.Network.SetDelay(metadataNode.Config.Name, storageNode.Config.Name, delay)
			}
		}
		f.raiseObjectLayout()
		require.NoError(t, admin.WaitForObjectLayout(f.ctx, f.NewRouter("operator")))
		// Of this many stripes, one has a data fragment on a delayed server.
		var stages sync.WaitGroup
		for range 16 {
			source := bytes.NewReader(repeatMarker(marker, 300_000))
			stages.Go(func() { _, _ = writer.Stage(f.ctx, bucket, "key", source, client.PutOptions{}) })
		}
		stages.Wait()
		require.False(t, f.isOnStorageDisk(marker), "a disk holds plaintext from after the change")
	})
}
