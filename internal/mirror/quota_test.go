package mirror_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/mirror"
)

func TestFullTargetIsReportedAndCatchesUpUnderAHigherQuota(t *testing.T) {
	runWithEachTarget(t, func(t *testing.T, source, target *site) {
		setQuota := func(quotaBytes int64) {
			require.NoError(t, target.UpdateBucket(t.Context(), bucket, client.BucketUpdate{QuotaBytes: &quotaBytes}))
		}
		requireCatchUp(source, target, mirror.Options{})
		setQuota(10_000)
		directory := source.publishFiles("run", map[string]string{"a": "small", "b": generateContent(20_000)})
		status, err := catchUp(source, target, mirror.Options{})
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
		require.Positive(t, status.FailureCount)
		require.NotContains(t, target.listKeys(), "run/"+client.ManifestName)

		setQuota(100_000)
		requireCatchUp(source, target, mirror.Options{})
		target.requireRun("run", directory)
	})
}
