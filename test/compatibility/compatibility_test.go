// Package compatibility opens the data directories that each release has written; see docs/internals/formats.md.
package compatibility

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// The released fixtures depend on these constants, on phase, on startCluster, on startSecondSite, on generateContent
// and on createRunDirectory.
const (
	expectationsDirectory = "expectations"
	expectationsPath      = "/phases.json"
	deletedKey            = "deleted"
	openUploadKey         = "open-upload"
	uploadSize            = 80_000
	readLease             = 5 * time.Second
)

var fixtureName = flag.String("write-fixture", "", "write testdata/`RELEASE`.tar.gz")

// phase is what a fixture must hold in its buckets.
type phase struct {
	Bucket, WriteOnceBucket string
	Objects                 []object
	// AccessKey may only read Bucket.
	AccessKey, SecretKey string
	OpenUploadID         string
	// FailedWriteID has the outcome precondition_failed for deletedKey.
	FailedWriteID client.WriteID
	// Runs is nil before v0.5.0.
	Runs *runBucket
}

type object struct {
	Bucket, Key, ETag  string
	Version            uint64
	Size, ModifiedAtMs int64
	Checksum           client.Checksum
	WriteID            client.WriteID
	UserMetadata, Tags map[string]string
}

func describeObject(info client.ObjectInfo) object {
	return object{
		info.Bucket, info.Key, info.ETag, info.Version, info.Size, info.ModifiedAt.UnixMilli(), info.Checksum,
		info.WriteID, info.UserMetadata, info.Tags,
	}
}

// generateContent returns compressible bytes that differ for each key and each 1,000-byte range.
func generateContent(key string, size int) []byte {
	content := []byte{}
	for len(content) < size {
		content = fmt.Appendf(content, "%-1000s", fmt.Sprint(key, len(content)))
	}
	return content[:size]
}

// startCluster starts all roles on fileSystems, or on empty disks if that is nil.
func startCluster(t *testing.T, fileSystems map[string]*filesystem.Memory) *simcluster.Cluster {
	return simcluster.Start(t, func(options *simcluster.Options) {
		options.StorageCount = 4
		options.GatewayCount = 1
		options.FileSystems = fileSystems
		options.Settings.ShardCount = 2
		options.Settings.DataFragments = 2
		options.Settings.ParityFragments = 1
		options.Settings.ReadLease.Duration = readLease
		options.ConfigureSecrets = func(secrets *inventory.Secrets) {
			secrets.ClusterID = "fixture"
			secrets.Genesis.AdminAccessKey = "fixture-admin"
			secrets.Genesis.AdminSecretKey = "fixture-secret"
		}
	})
}

func createArchive(t *testing.T) (archive []byte) {
	synctest.Test(t, func(t *testing.T) { archive = writeFixture(t) })
	return archive
}

func TestCurrentVersionOpensItsOwnFixture(t *testing.T) {
	archive := createArchive(t)
	// Half of it is ciphertext, which does not compress.
	require.Less(t, len(archive), 3<<20)
	synctest.Test(t, func(t *testing.T) { verifyFixture(t, archive) })
	if *fixtureName != "" {
		require.NoError(t, os.MkdirAll("testdata", 0o755))
		require.NoError(t, os.WriteFile(filepath.Join("testdata", *fixtureName+".tar.gz"), archive, 0o644))
	}
}

func TestReleasedFixturesOpen(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := os.ReadFile(path)
			require.NoError(t, err)
			synctest.Test(t, func(t *testing.T) { verifyFixture(t, archive) })
		})
	}
}

func verifyFixture(t *testing.T, archive []byte) {
	// Every simulation starts at the same instant, and this one must follow the writer's.
	time.Sleep(time.Hour)
	fileSystems := unpackFiles(t, archive)
	expectations, err := filesystem.ReadFile(fileSystems[expectationsDirectory], expectationsPath)
	require.NoError(t, err)
	var phases []phase
	require.NoError(t, json.Unmarshal(expectations, &phases))
	require.Len(t, phases, 2)

	cluster := startCluster(t, fileSystems)
	// Healing must not hide a directory that was unreadable.
	status, err := cluster.GetStatus()
	require.NoError(t, err)
	require.Zero(t, status.Repair.DrainingDiskCount)
	for _, node := range cluster.ListNodes(config.RoleMetadata) {
		_, err := node.GetFileSystem().Stat(simcluster.DataDirectory + "/quarantine")
		require.ErrorIs(t, err, os.ErrNotExist, node.Config.Name)
	}
	objectCount := 0
	for _, expected := range phases {
		verifyPhase(t, cluster, expected)
		objectCount += len(expected.Objects) + 1
		if expected.Runs != nil {
			objectCount += verifyRunBucket(t, cluster, expected.Runs)
		}
	}
	if phases[0].Runs != nil {
		verifyMirror(t, cluster, startSecondSite(t, fileSystems), phases[0].Runs.Name)
	}

	// The garbage of the unflushed phase is reclaimed, and nothing else.
	time.Sleep(readLease * 3)
	waitUntilIndexed(t, cluster)
	result, err := admin.CheckCluster(t.Context(), cluster.NewRouter("reader"), admin.CheckOptions{VerifyData: true})
	require.NoError(t, err)
	require.EqualValues(t, objectCount, result.ObjectCount)
	require.Zero(t, result.DegradedStripeCount+result.UnreadableObjectCount+result.IndexMismatchCount)
	status, err = cluster.GetStatus()
	require.NoError(t, err)
	require.Zero(t, status.Repair.RepairedFragmentCount)
	for _, expected := range phases {
		verifyUsageAndUndelete(t, cluster.NewClient("reader"), expected.Bucket)
	}
}

// verifyUsageAndUndelete compares a bucket's stored counters with its listing, and deletes and restores its objects.
func verifyUsageAndUndelete(t *testing.T, store *client.Client, bucket string) {
	ctx := t.Context()
	counted, err := store.GetUsage(ctx, bucket, "")
	require.NoError(t, err)
	require.NoError(t, store.UpdateBucket(ctx, bucket, client.BucketUpdate{Retention: new(time.Hour)}))
	var listed client.Usage
	for entry, err := range store.List(ctx, bucket, client.ListOptions{}) {
		require.NoError(t, err)
		listed.ObjectCount++
		listed.ObjectBytes += entry.Size
		_, err = store.Delete(ctx, bucket, entry.Key, client.DeleteOptions{})
		require.NoError(t, err)
		_, err = store.Undelete(ctx, bucket, entry.Key, client.UndeleteOptions{})
		require.NoError(t, err)
		verifyContent(t, store, bucket, entry.Key)
	}
	require.Equal(t, listed, counted)
}

// waitUntilIndexed waits for a digest, which a shard computes only from its index by disk. v0.1.0 wrote none.
func waitUntilIndexed(t *testing.T, cluster *simcluster.Cluster) {
	for range 60 {
		time.Sleep(time.Minute)
		for _, node := range cluster.ListNodes(config.RoleMetadata) {
			const name = "cpstore_metadata_repair_digested_fragments_total"
			if testutil.ReadMetric(t, node.GetRunning().Metrics(), name) > 0 {
				return
			}
		}
	}
	require.Fail(t, "no shard has computed a digest within an hour")
}

func verifyPhase(t *testing.T, cluster *simcluster.Cluster, expected phase) {
	ctx := t.Context()
	store := cluster.NewClient("reader")
	for _, stored := range expected.Objects {
		require.Equal(t, stored, describeObject(verifyContent(t, store, stored.Bucket, stored.Key)))
		outcome, err := store.Resolve(ctx, stored.Bucket, stored.Key, stored.WriteID)
		require.NoError(t, err)
		require.Equal(t, stored.Version, outcome.Version)
	}
	_, err := store.Stat(ctx, expected.Bucket, deletedKey)
	require.ErrorIs(t, err, client.ErrNotFound)
	outcome, err := store.Resolve(ctx, expected.Bucket, deletedKey, expected.FailedWriteID)
	require.NoError(t, err)
	require.Equal(t, client.OutcomePreconditionFailed, outcome.Kind)
	_, err = store.Put(ctx, expected.WriteOnceBucket, "final", bytes.NewReader(nil), client.PutOptions{})
	require.ErrorIs(t, err, client.ErrPreconditionFailed)

	_, parts, err := store.ListAllParts(ctx, expected.Bucket, openUploadKey, expected.OpenUploadID)
	require.NoError(t, err)
	_, err = store.CompleteUpload(
		ctx, expected.Bucket, openUploadKey, expected.OpenUploadID, parts, client.CompleteOptions{},
	)
	require.NoError(t, err)

	readerConfig := cluster.NewClientConfig("reader")
	readerConfig.AccessKey = expected.AccessKey
	readerConfig.SecretKey = expected.SecretKey
	reader, err := client.New(readerConfig)
	require.NoError(t, err)
	defer reader.Close()
	require.EqualValues(t, uploadSize, verifyContent(t, reader, expected.Bucket, openUploadKey).Size)
	_, err = reader.Delete(ctx, expected.Bucket, openUploadKey, client.DeleteOptions{})
	require.ErrorIs(t, err, client.ErrPermissionDenied)
}

func verifyContent(t *testing.T, store *client.Client, bucket, key string) client.ObjectInfo {
	reader, err := store.Get(t.Context(), bucket, key, client.GetOptions{})
	require.NoError(t, err)
	defer reader.Close()
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(
		t, bytes.Equal(generateContent(key, int(reader.Info().Size)), content), "%s/%s has other content", bucket, key,
	)
	return reader.Info()
}
