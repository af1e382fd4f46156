package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/instrument"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const quotaUnitBytes = 100 << 10

func (f *fixture) setQuota(quotaBytes int64) {
	require.NoError(f.t, f.store.UpdateBucket(f.ctx, bucket, client.BucketUpdate{QuotaBytes: &quotaBytes}))
}

func (f *fixture) putZeros(key string, size int, options client.PutOptions) (client.ObjectInfo, error) {
	return f.store.Put(f.ctx, bucket, key, bytes.NewReader(make([]byte, size)), options)
}

func (f *fixture) requirePutResult(expected error, key string, size int) {
	f.t.Helper()
	_, err := f.putZeros(key, size, client.PutOptions{})
	require.ErrorIs(f.t, err, expected)
}

func (f *fixture) getBucketUsage() client.Usage {
	usage, err := f.store.GetUsage(f.ctx, bucket, "")
	require.NoError(f.t, err)
	return usage
}

func writeQuotaRun(t *testing.T, fileCount int) (directory string) {
	directory = t.TempDir()
	for index := range fileCount {
		path := filepath.Join(directory, fmt.Sprint(index))
		require.NoError(t, os.WriteFile(path, make([]byte, quotaUnitBytes), 0o600))
	}
	return directory
}

func TestQuotaCountsAllShardsAndRetainedVersions(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.requirePutResult(nil, "0", quotaUnitBytes)
		f.setQuota(8 * quotaUnitBytes)
		for index := 1; index < 8; index++ {
			f.requirePutResult(nil, fmt.Sprint(index), quotaUnitBytes)
		}
		f.requirePutResult(client.ErrQuotaExceeded, "refused", quotaUnitBytes)
		f.requireAbsent("refused")
		f.requireContent("0", make([]byte, quotaUnitBytes))
		_, err := f.store.Delete(f.ctx, bucket, "0", client.DeleteOptions{})
		require.NoError(t, err)
		f.requirePutResult(nil, "8", quotaUnitBytes)

		require.NoError(t, f.store.UpdateBucket(f.ctx, bucket, client.BucketUpdate{Retention: new(time.Minute)}))
		for _, key := range []string{"1", "2"} {
			_, err = f.store.Delete(f.ctx, bucket, key, client.DeleteOptions{})
			require.NoError(t, err)
		}
		f.requirePutResult(client.ErrQuotaExceeded, "refused", quotaUnitBytes)
		_, err = f.store.Undelete(f.ctx, bucket, "2", client.UndeleteOptions{})
		require.NoError(t, err)
		time.Sleep(70 * time.Second)
		f.requirePutResult(nil, "9", quotaUnitBytes)
		f.requirePutResult(client.ErrQuotaExceeded, "10", quotaUnitBytes)
		f.setQuota(0)
		f.requirePutResult(nil, "10", quotaUnitBytes)
	})
}

func TestQuotaKeepsTheOutcomeOfEachWriteID(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		largeBytes := stripeSize + quotaUnitBytes
		for _, size := range []int{1, quotaUnitBytes, largeBytes} {
			f.setQuota(0)
			key := fmt.Sprint(size)
			committed := client.PutOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
			first, err := f.putZeros(key, size, committed)
			require.NoError(t, err)
			f.setQuota(1)
			repeated, err := f.putZeros(key, size, committed)
			require.NoError(t, err)
			require.Equal(t, first, repeated)
			_, err = f.putZeros(key, size+1, committed)
			require.ErrorIs(t, err, client.ErrWriteIDConflict)

			refused := client.PutOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
			_, err = f.putZeros("refused", size, refused)
			require.ErrorIs(t, err, client.ErrQuotaExceeded)
			outcome, err := f.store.GetOutcome(f.ctx, bucket, "refused", refused.Identity)
			require.NoError(t, err)
			require.Equal(t, client.OutcomeAborted, outcome.Kind)
		}
	})
}

func TestQuotaRefusalDeniesNoConcurrentCommitOfItsWriteID(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setQuota(2 * stripeSize)
		options := client.PutOptions{Identity: client.Identity{WriteID: f.store.NewWriteID()}}
		content := make([]byte, stripeSize*3/2)
		source := newInterruptedStream(content, stripeSize+quotaUnitBytes, func() {
			time.Sleep(time.Second)
			f.setQuota(0)
			_, err := f.putZeros("key", len(content), options)
			require.NoError(t, err)
			f.setQuota(1)
		})
		_, err := f.store.Put(f.ctx, bucket, "key", source, options)
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		require.NotErrorIs(t, err, client.ErrQuotaExceeded)
		require.Zero(t, f.getBucketUsage().StagedBytes, "the refused put has kept its upload")
	})
}

func TestQuotaRefusesALargePutBeforeItsUpload(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setQuota(stripeSize)
		options := client.PutOptions{Progress: func(int64) { t.Error("a stripe was staged") }}
		_, err := f.putZeros("key", stripeSize+1, options)
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
	})
}

func TestFailedConditionOfALargePutTakesPrecedenceOverTheQuota(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		existing, err := f.putZeros("key", 1, client.PutOptions{})
		require.NoError(t, err)
		f.setQuota(1)
		content := make([]byte, stripeSize+1)
		for _, variant := range []string{"known size", "stream", "resumable"} {
			putContent := func(key string, writeID client.WriteID) error {
				options := client.PutOptions{Identity: client.Identity{WriteID: writeID}}
				options.IfAbsent = true
				var source io.Reader = bytes.NewReader(content)
				if variant == "stream" {
					source = io.MultiReader(source)
				} else {
					options.Size = int64(len(content))
				}
				objectio.SetResumable(&options, variant == "resumable")
				_, err := f.store.Put(f.ctx, bucket, key, source, options)
				return err
			}
			writeID := f.store.NewWriteID()
			for range 2 {
				require.ErrorIs(t, putContent("key", writeID), client.ErrPreconditionFailed, variant)
			}
			outcome, err := f.store.Resolve(f.ctx, bucket, "key", writeID)
			require.NoError(t, err)
			require.Equal(t, client.OutcomePreconditionFailed, outcome.Kind)
			require.Equal(t, existing.Version, outcome.PreviousVersion)
			require.ErrorIs(t, putContent("key", client.WriteID{}), client.ErrPreconditionFailed, variant)
			require.ErrorIs(t, putContent("absent", f.store.NewWriteID()), client.ErrQuotaExceeded, variant)
		}
		require.Equal(t, client.Usage{ObjectCount: 1, ObjectBytes: 1}, f.getBucketUsage())
	})
}

func TestQuotaCountsPartsAndLetsTheirUploadComplete(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.setQuota(quotaUnitBytes * 3 / 2)
		upload, err := f.store.CreateUpload(f.ctx, bucket, "key", client.UploadOptions{})
		require.NoError(t, err)
		stagePart := func(number int) (*client.StagedPart, error) {
			source := bytes.NewReader(make([]byte, quotaUnitBytes))
			return f.store.StagePart(f.ctx, bucket, "key", upload.UploadID, number, source, client.PartOptions{})
		}
		staged, err := stagePart(1)
		require.NoError(t, err)
		_, err = stagePart(2)
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
		f.requirePutResult(client.ErrQuotaExceeded, "other", quotaUnitBytes)
		require.Equal(t, client.Usage{StagedBytes: quotaUnitBytes}, f.getBucketUsage())

		f.setQuota(1)
		part, err := staged.Finish(f.ctx, client.CommitOptions{})
		require.NoError(t, err)
		parts := []client.PartInfo{part}
		_, err = f.store.CompleteUpload(f.ctx, bucket, "key", upload.UploadID, parts, client.CompleteOptions{})
		require.NoError(t, err)
		require.Equal(t, client.Usage{ObjectCount: 1, ObjectBytes: quotaUnitBytes}, f.getBucketUsage())
	})
}

func TestPublishUnderAQuotaRefusesEarlyAndResumes(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const fileCount = 20
		directory := writeQuotaRun(t, fileCount)
		f.requirePutResult(nil, "other", quotaUnitBytes)
		f.setQuota(fileCount * quotaUnitBytes)
		_, err := f.store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
		require.EqualValues(t, quotaUnitBytes, f.getBucketUsage().SumBytes())

		// These keys cannot read the usage, so the shards refuse them. That with a create grant stages its files.
		for _, grant := range []admin.Grant{{CanRead: true, CanWrite: true}, {CanCreate: true}} {
			grant.Bucket = bucket
			grant.Prefix = "run/"
			store := f.newClientWithGrants("user", grant)
			f.setQuota(fileCount * quotaUnitBytes)
			_, err = store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{Concurrency: 1})
			require.ErrorIs(t, err, client.ErrQuotaExceeded)
			f.requireAbsent("run/" + client.ManifestName)
			require.EqualValues(t, fileCount*quotaUnitBytes, f.getBucketUsage().SumBytes())

			f.setQuota((fileCount + 2) * quotaUnitBytes)
			if grant.CanWrite {
				store = f.store
			}
			run, err := store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
			require.NoError(t, err)
			require.Equal(t, 1, run.TransferredCount)

			f.setQuota(1)
			_, err = f.store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
			require.NoError(t, err)
			_, err = f.store.DeletePrefix(f.ctx, bucket, "run/", client.DeletePrefixOptions{})
			require.NoError(t, err)
			require.EqualValues(t, quotaUnitBytes, f.getBucketUsage().SumBytes())
		}
	})
}

func TestPublishUntilWaitsForAHigherQuota(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		directory := writeQuotaRun(t, 4)
		f.setQuota(quotaUnitBytes)
		warnings := make(chan error, 10)
		options := client.PublishOptions{OnWarning: func(err error) { warnings <- err }}
		p := f.startPublisher(f.store, bucket, directory, options)
		require.ErrorIs(t, <-warnings, client.ErrQuotaExceeded)
		require.NoError(t, os.WriteFile(filepath.Join(directory, instrument.MarkerName), nil, 0o600))
		time.Sleep(time.Minute)
		f.setQuota(5 * quotaUnitBytes)
		p.done.Wait()
		require.NoError(t, p.err)
	})
}

func TestPublishUntilFreesTheQuotaOfRemovedFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const fileBytes = 2 << 20
		f.setQuota(fileBytes + quotaUnitBytes)
		directory := t.TempDir()
		getPath := func(name string) string { return filepath.Join(directory, name) }
		require.NoError(t, os.WriteFile(getPath("removed"), make([]byte, fileBytes-1), 0o600))
		p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
		time.Sleep(20 * time.Second)
		require.NoError(t, os.WriteFile(getPath("temporary"), make([]byte, fileBytes), 0o600))
		time.Sleep(20 * time.Second)
		require.EqualValues(t, fileBytes-1, f.getBucketUsage().StagedBytes)

		require.NoError(t, os.Remove(getPath("removed")))
		time.Sleep(20 * time.Second)
		require.EqualValues(t, fileBytes, f.getBucketUsage().StagedBytes)

		require.NoError(t, os.Rename(getPath("temporary"), getPath("final")))
		writeMarker(t, directory)
		time.Sleep(20 * time.Second)
		f.requireContent("run/final", make([]byte, fileBytes))
		f.requirePublished(p, bucket, directory)
	})
}

func TestRepeatedPublishFreesTheQuotaOfRemovedFiles(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.requirePutResult(nil, "other", quotaUnitBytes)
		f.setQuota(4 * quotaUnitBytes)
		store := f.newClientWithGrants("user", admin.Grant{Bucket: bucket, Prefix: "run/", CanCreate: true})
		_, err := store.Publish(f.ctx, writeQuotaRun(t, 4), bucket, "run", client.PublishOptions{Concurrency: 1})
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
		require.EqualValues(t, 3*quotaUnitBytes, f.getBucketUsage().StagedBytes)

		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "new"), make([]byte, quotaUnitBytes), 0o600))
		_, err = store.Publish(f.ctx, directory, bucket, "run", client.PublishOptions{})
		require.NoError(t, err)
	})
}

func TestPublishUntilFreesTheQuotaOfATruncatedFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const fileBytes = stripeSize + (2 << 20)
		f.setQuota(fileBytes + quotaUnitBytes)
		directory := t.TempDir()
		path := filepath.Join(directory, "truncated")
		require.NoError(t, os.WriteFile(path, make([]byte, fileBytes), 0o600))
		p := f.startPublisher(f.store, bucket, directory, client.PublishOptions{})
		time.Sleep(20 * time.Second)
		require.NoError(t, os.Truncate(path, stripeSize))
		time.Sleep(20 * time.Second)
		require.EqualValues(t, fileBytes, f.getBucketUsage().StagedBytes, "a drop without a refusal repeats an upload")

		require.NoError(t, os.WriteFile(filepath.Join(directory, "new"), make([]byte, fileBytes-stripeSize), 0o600))
		writeMarker(t, directory)
		time.Sleep(20 * time.Second)
		f.requireContent("run/truncated", make([]byte, stripeSize))
		f.requirePublished(p, bucket, directory)
	})
}

func TestRepeatedPublishFreesTheQuotaOfATruncatedFile(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.requirePutResult(nil, "other", 4*quotaUnitBytes)
		f.setQuota(stripeSize + 3*quotaUnitBytes + f.getBucketUsage().SumBytes())
		store := f.newClientWithGrants("user", admin.Grant{Bucket: bucket, Prefix: "run/", CanCreate: true})
		directory := t.TempDir()
		path := filepath.Join(directory, "truncated")
		require.NoError(t, os.WriteFile(path, make([]byte, stripeSize+2*quotaUnitBytes), 0o600))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "small"), make([]byte, 2*quotaUnitBytes), 0o600))
		options := client.PublishOptions{Concurrency: 1}
		_, err := store.Publish(f.ctx, directory, bucket, "run", options)
		require.ErrorIs(t, err, client.ErrQuotaExceeded)
		require.EqualValues(t, stripeSize+2*quotaUnitBytes, f.getBucketUsage().StagedBytes)

		require.NoError(t, os.Truncate(path, stripeSize))
		_, err = store.Publish(f.ctx, directory, bucket, "run", options)
		require.NoError(t, err)
		f.requireContent("run/truncated", make([]byte, stripeSize))
	})
}

func TestWaitForAQuotaDelaysNoOtherBucket(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 36 metadata servers")
	}
	// Rounds then pause for longer than a congestion window's target.
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 36
		options.Settings.ShardCount = 1
	}
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.CreateBucket(f.ctx, "unlimited", client.BucketOptions{}))
		measureUnlimitedPut := func() time.Duration {
			startTime := time.Now()
			_, err := f.store.Put(f.ctx, "unlimited", "key", bytes.NewReader(nil), client.PutOptions{})
			require.NoError(t, err)
			return time.Since(startTime)
		}
		idleLatency := measureUnlimitedPut()
		// This quota is too small for a credit.
		f.setQuota(5000)
		endTime := time.Now().Add(2 * time.Second)
		var writers sync.WaitGroup
		defer writers.Wait()
		for index := range 50 {
			writers.Go(func() {
				for time.Now().Before(endTime) {
					_, err := f.putZeros(fmt.Sprint(index), 10, client.PutOptions{})
					assert.NoError(t, err)
				}
			})
		}
		time.Sleep(time.Second)
		for time.Now().Before(endTime) {
			require.Less(t, measureUnlimitedPut(), idleLatency+30*time.Millisecond)
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestQuotaHoldsAfterARestartAndWhileAShardIsUnavailable(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ReplicaCount = 1 }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		f.setQuota(2 * quotaUnitBytes)
		firstKey := "first"
		for f.getShardLeader(firstKey) == f.GetLeader(protocol.ControlGroupID) {
			firstKey += "+"
		}
		holder := f.getShardLeader(firstKey)
		key := "other"
		for f.getShardLeader(key) == holder {
			key += "+"
		}
		f.requirePutResult(nil, firstKey, quotaUnitBytes)
		f.requirePutResult(nil, key, quotaUnitBytes)
		holder.Kill()

		ctx, cancel := context.WithTimeout(f.ctx, 10*time.Second)
		defer cancel()
		source := bytes.NewReader(make([]byte, 2*quotaUnitBytes))
		_, err := f.store.Put(ctx, bucket, key, source, client.PutOptions{})
		require.ErrorContains(t, err, "its usage cannot be read")
		f.requireContent(key, make([]byte, quotaUnitBytes))
		_, err = f.store.Delete(f.ctx, bucket, key, client.DeleteOptions{})
		require.NoError(t, err)

		require.NoError(t, holder.Start())
		f.WaitUntilReady()
		f.requirePutResult(client.ErrQuotaExceeded, key, 2*quotaUnitBytes)
		f.requirePutResult(nil, key, quotaUnitBytes)

		holder.Kill()
		err = f.store.UpdateBucket(f.ctx, bucket, client.BucketUpdate{QuotaBytes: new(int64(0))})
		require.ErrorIs(t, err, client.ErrOutcomeUnknown)
		f.requirePutResult(nil, key, 2*quotaUnitBytes)
	})
}

func TestQuotaAllowsTheRemovalAndRestorationOfARun(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		require.NoError(t, f.store.UpdateBucket(f.ctx, bucket, client.BucketUpdate{Retention: new(time.Hour)}))
		_, err := f.store.Publish(f.ctx, writeQuotaRun(t, 3), bucket, "run", client.PublishOptions{})
		require.NoError(t, err)
		f.setQuota(1)
		_, err = f.store.DeletePrefix(f.ctx, bucket, "run/", client.DeletePrefixOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 4, f.getBucketUsage().DeleteMarkerCount)
		_, err = f.store.UndeletePrefix(f.ctx, bucket, "run/", client.UndeletePrefixOptions{})
		require.NoError(t, err)
		require.EqualValues(t, 4, f.getBucketUsage().ObjectCount)
	})
}

func TestQuotaNeedsAnAdministratorAndRevision4(t *testing.T) {
	runInConfiguredCluster(t, simcluster.UseMinRevision, func(t *testing.T, f *fixture) {
		update := client.BucketUpdate{QuotaBytes: new(int64(1))}
		require.ErrorContains(t, f.store.UpdateBucket(f.ctx, bucket, update), "v0.5.0")
		require.ErrorContains(t, f.store.CreateBucket(f.ctx, "limited", client.BucketOptions{QuotaBytes: 1}), "v0.5.0")
		f.UseLatestRevision()
		for _, node := range f.ListNodes(config.RoleMetadata) {
			require.NoError(t, node.Shutdown())
			require.NoError(t, node.Start())
			f.WaitUntilReady()
		}
		f.WaitUntil(time.Minute, func() error { return f.store.UpdateBucket(f.ctx, bucket, update) })

		user := f.newClientWithGrants("user", admin.Grant{Bucket: "*", CanRead: true, CanWrite: true})
		require.NoError(t, user.UpdateBucket(f.ctx, bucket, client.BucketUpdate{IsRangeGuardDisabled: new(true)}))
		err := user.UpdateBucket(f.ctx, bucket, client.BucketUpdate{QuotaBytes: new(int64(0))})
		require.ErrorIs(t, err, client.ErrPermissionDenied)
		err = f.store.UpdateBucket(f.ctx, bucket, client.BucketUpdate{QuotaBytes: new(int64(-1))})
		require.ErrorIs(t, err, client.ErrInvalidArgument)
		f.requirePutResult(client.ErrQuotaExceeded, "key", 2)
	})
}
