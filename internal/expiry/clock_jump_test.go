package expiry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
)

func (f *fixture) setClockOffsets(offset time.Duration) {
	for _, role := range []string{config.RoleMetadata, config.RoleStorage} {
		for _, node := range f.cluster.ListNodes(role) {
			node.SetClockOffset(offset)
		}
	}
	time.Sleep(2 * passTimeout)
}

func TestJumpOfAllClocksExpiresNothingEarly(t *testing.T) {
	const ruleAge = 2 * time.Minute
	// The jump is shorter than write_id_retention, so that writes succeed throughout.
	const jump = 30 * time.Minute
	for name, offsets := range map[string][2]time.Duration{"ahead": {0, jump}, "behind": {-jump, 0}} {
		t.Run(name, func(t *testing.T) {
			runWithBucket(t, client.BucketOptions{}, func(f *fixture) {
				update := client.BucketUpdate{Versioning: new(client.VersioningEnabled)}
				require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, update))
				// The second rule shortens the interval between passes.
				f.setRules(client.LifecycleRule{ObjectAge: ruleAge, NoncurrentAge: ruleAge, UploadAge: ruleAge},
					client.LifecycleRule{Prefix: "tmp/", ObjectAge: age})
				countUploads := func() int {
					page, err := f.store.ListUploads(f.Context(), bucket, client.ListUploadsOptions{})
					require.NoError(f, err)
					return len(page.Uploads)
				}
				f.setClockOffsets(offsets[0])
				f.putKeys("run/file", "run/manifest.json", "replaced")
				f.putKeys("replaced")
				_, err := f.store.CreateUpload(f.Context(), bucket, "upload", client.UploadOptions{})
				require.NoError(f, err)
				dueTime := time.Now().Add(ruleAge)
				f.setClockOffsets(offsets[1])

				time.Sleep(time.Until(dueTime) - time.Second)
				require.Len(f, f.listKeys(), 3)
				require.Len(f, f.listVersions(), 4)
				require.Equal(f, 1, countUploads())

				time.Sleep(2 * passTimeout)
				require.Empty(f, f.listKeys())
				require.Len(f, f.listVersions(), 6, "3 expired versions and their delete markers")
				require.Zero(f, countUploads())
			})
		})
	}
}
