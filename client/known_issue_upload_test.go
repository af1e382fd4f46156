//go:build known

package client_test

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueCompleteUploadAcceptsALostPart(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		upload, err := f.store.CreateUpload(f.ctx, bucket, "key", client.UploadOptions{})
		require.NoError(t, err)
		// With this many stripes, one has a fragment on each of the replaced disks.
		parts := make([]client.PartInfo, 60)
		for index := range parts {
			source := bytes.NewReader(testutil.GenerateBytes(256 << 10))
			staged, err := f.store.StagePart(
				f.ctx, bucket, "key", upload.UploadID, index+1, source, client.PartOptions{},
			)
			require.NoError(t, err)
			parts[index], err = staged.Finish(f.ctx, client.CommitOptions{})
			require.NoError(t, err)
		}
		// That is one more than the parity fragments.
		for _, node := range f.ListNodes(config.RoleStorage)[:3] {
			node.Kill()
			node.ReplaceDisk(filesystem.NewMemory())
			require.NoError(t, node.Start())
		}
		time.Sleep(time.Minute)
		_, completeErr := f.store.CompleteUpload(f.ctx, bucket, "key", upload.UploadID, parts, client.CompleteOptions{})
		reader, err := f.store.Get(f.ctx, bucket, "key", client.GetOptions{})
		if err == nil {
			defer reader.Close()
			_, err = reader.WriteTo(io.Discard)
		}
		isReproduced := (completeErr == nil) && errors.Is(err, client.ErrUnreadable)
		testutil.RequireKnownIssue(t, isReproduced, "the completed object is unreadable")
	})
}
