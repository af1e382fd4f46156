//go:build clients

package clients

import (
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// requireRunInPlace needs run in the directory "run", and its upload under the prefix "run/".
func (f *fixture) requireRunInPlace(aws tool, run files) {
	large, err := f.store.Stat(f.Context(), f.bucket, "run/reads.bam")
	require.NoError(f, err)
	require.Greater(f, large.PartCount, 1)
	prefix := f.bucket + "/run"
	f.cluster.RunSuccessfully("publish", "--in-place", prefix)
	f.cluster.RunSuccessfully("verify", prefix, filepath.Join(f.directory, "run"))
	f.cluster.RunSuccessfully("download", prefix, filepath.Join(f.directory, "in-place"))
	f.requireDirectory("in-place", run)
	aws.requireFailure("PreconditionFailed", "s3", "cp", "run/b%az", f.getURL("run/reads.bam"))
}
