//go:build clients

package clients

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"path/filepath"

	"github.com/stretchr/testify/require"
)

// requirePublishedDigests needs run in the directory "run".
func (f *fixture) requirePublishedDigests(aws tool, run files) {
	f.cluster.RunSuccessfully("publish", filepath.Join(f.directory, "run"), f.bucket+"/published", "--md5", "--sha256")
	head := aws.run(
		"s3api", "head-object", "--bucket", f.bucket, "--key", "published/reads.bam", "--checksum-mode", "ENABLED",
	)
	md5Sum := md5.Sum(run["reads.bam"])
	sha256Sum := sha256.Sum256(run["reads.bam"])
	require.Contains(f, head, `"md5chksum": "`+base64.StdEncoding.EncodeToString(md5Sum[:]))
	require.Contains(f, head, `"ChecksumSHA256": "`+base64.StdEncoding.EncodeToString(sha256Sum[:]))

	// A current CLI validates the checksum of a whole object, and must receive none with a range.
	aws.run("s3", "sync", f.getURL("published/"), "download/published", "--exclude", "manifest.json")
	f.requireDirectory("download/published", run)
}
