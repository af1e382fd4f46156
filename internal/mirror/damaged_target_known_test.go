//go:build known

package mirror_test

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/mirror"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestKnownIssueUnreadableCopyCountsAsMirrored(t *testing.T) {
	runWithSites(t, func(t *testing.T, source, target *site) {
		source.putText("key", generateContent(1<<20))
		requireCatchUp(source, target, mirror.Options{})
		storageNodes := target.ListNodes(config.RoleStorage)
		for _, node := range storageNodes {
			node.ReplaceDisk(filesystem.NewMemory())
		}
		for _, node := range storageNodes {
			require.NoError(t, node.Start())
		}
		time.Sleep(time.Minute)
		_, mirrorErr := catchUp(source, target, mirror.Options{})
		reader, readErr := target.Get(t.Context(), bucket, "key", client.GetOptions{})
		if readErr == nil {
			defer reader.Close()
			_, readErr = io.Copy(io.Discard, reader)
		}
		testutil.RequireKnownIssue(t, (mirrorErr == nil) && (readErr != nil), "the mirror accepts a lost copy")
	})
}
