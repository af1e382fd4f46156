package client_test

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func (f *fixture) requireDigestMetadata(run fstest.MapFS) {
	f.t.Helper()
	for path, file := range run {
		info, err := f.store.Stat(f.ctx, bucket, "run/"+path)
		require.NoError(f.t, err)
		md5Sum := md5.Sum(file.Data)
		sha256Sum := sha256.Sum256(file.Data)
		encode := base64.StdEncoding.EncodeToString
		require.Equal(f.t, map[string]string{"md5chksum": encode(md5Sum[:])}, info.UserMetadata, path)
		require.Equal(f.t, map[string]string{"x-amz-checksum-sha256": encode(sha256Sum[:])}, info.SystemMetadata, path)
	}
}

func TestPublishStoresDigestsInEachObject(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateSmallRun()
		run["_SUCCESS"] = &fstest.MapFile{}
		run["two stripes"] = &fstest.MapFile{Data: testutil.GenerateBytes(stripeSize + 1)}
		directory := writeRun(t, run)
		options := client.PublishOptions{Digests: client.DigestSelection{MD5: true, SHA256: true}}
		_, err := f.store.Publish(f.ctx, directory, bucket, "run", options)
		require.NoError(t, err)
		f.requireDigestMetadata(run)

		require.NoError(t, f.deleteKey("run/lane/reads"))
		_, err = f.publishRun(directory, "run")
		require.NoError(t, err)
		f.requireDigestMetadata(run)
	})
}

func TestResumedUploadHasTheDigestsOfTheWholeFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		run := generateLargeRun()
		directory := writeRun(t, run)
		f.interruptPublish(directory)
		options := client.PublishOptions{Digests: client.DigestSelection{MD5: true, SHA256: true}}
		_, err := f.store.Publish(f.ctx, directory, bucket, "run", options)
		require.NoError(t, err)
		f.requireDigestMetadata(run)
	})
}
