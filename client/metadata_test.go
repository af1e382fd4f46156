package client_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestWriteIdentitiesCommitOnce(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		data := testutil.GenerateBytes(smallSize)
		for key, identity := range map[string]client.Identity{
			"id": {WriteID: f.store.NewWriteID()}, "idempotency": {IdempotencyKey: "request 1"},
		} {
			outcome, err := f.store.GetOutcome(f.ctx, bucket, key, identity)
			require.NoError(t, err)
			require.Equal(t, client.OutcomeUnrecorded, outcome.Kind)
			options := client.PutOptions{Identity: identity, Condition: client.Condition{IfAbsent: true}}
			first, err := f.store.Put(f.ctx, bucket, key, bytes.NewReader(data), options)
			require.NoError(t, err)

			deletion := client.DeleteOptions{
				Identity:  client.Identity{IdempotencyKey: "request 2"},
				Condition: client.Condition{IfVersion: first.Version},
			}
			for range 2 {
				time.Sleep(time.Second)
				outcome, err = f.store.Delete(f.ctx, bucket, key, deletion)
				require.NoError(t, err)
				require.Equal(t, first.Version, outcome.PreviousVersion)
			}
			repeated, err := f.store.Put(f.ctx, bucket, key, newStream(data), options)
			require.NoError(t, err)
			require.Equal(t, first, repeated)
			f.requireAbsent(key)
			_, err = f.store.Put(f.ctx, bucket, key, newStream(data[1:]), options)
			require.ErrorIs(t, err, client.ErrWriteIDConflict)
		}
		_, err := f.store.Resolve(f.ctx, bucket, "id", client.WriteID{5: 1, 6: 0x70})
		require.ErrorIs(t, err, client.ErrWriteIDExpired)
	})
}

func TestMetadataAndTagsAreStored(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		staged, err := f.store.Stage(f.ctx, bucket, "key", strings.NewReader("data"), client.PutOptions{
			UserMetadata: map[string]string{"sample": "NA12878"}, SystemMetadata: map[string]string{"a": "1", "b": "2"},
			Tags: map[string]string{"state": "raw"},
		})
		require.NoError(t, err)
		f.requireAbsent("key")
		expected, err := staged.Commit(f.ctx, client.CommitOptions{
			ETag: "etag", SystemMetadata: map[string]string{"b": "3"},
		})
		require.NoError(t, err)
		require.Equal(t, map[string]string{"a": "1", "b": "3"}, expected.SystemMetadata)
		require.Equal(t, "etag", expected.ETag)

		expected.Tags = map[string]string{"state": "aligned"}
		require.NoError(t, f.store.SetTags(f.ctx, bucket, "key", expected.Tags))
		reader := f.openObject("key", client.GetOptions{IfVersion: expected.Version})
		require.Equal(t, expected, reader.Info())
		require.NoError(t, reader.Close())
		_, err = f.store.Get(f.ctx, bucket, "key", client.GetOptions{IfVersion: expected.Version + 1})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)
		require.ErrorIs(t, f.store.SetTags(f.ctx, bucket, "absent", nil), client.ErrNotFound)
	})
}

func TestWaitReturnsAtTheCommitAndSurvivesAnOutage(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		first := f.putData("key", nil)
		ctx, cancel := context.WithTimeout(f.ctx, 3*time.Second)
		defer cancel()
		_, err := f.store.Wait(ctx, bucket, "key", first.Version)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		waiter := f.newClient("waiter")
		woken := make(chan client.ObjectInfo)
		go func() {
			info, err := waiter.Wait(f.ctx, bucket, "key", first.Version)
			assert.NoError(t, err)
			woken <- info
		}()
		time.Sleep(time.Second)
		f.Network.Isolate("waiter")
		time.Sleep(2 * client.DefaultTimeout)
		f.Network.Heal()
		time.Sleep(10 * time.Second)
		second := f.putData("key", nil)
		committedAt := time.Now()
		require.Equal(t, second, <-woken)
		require.Less(t, time.Since(committedAt), 20*time.Millisecond)
	})
}

// listExpected is the specification of a listing over sorted keys.
func listExpected(keys []string, options client.ListOptions) (entries []string) {
	for _, key := range keys {
		rest, hasPrefix := strings.CutPrefix(key, options.Prefix)
		index := strings.Index(rest, options.Delimiter)
		if options.Delimiter != "" && index >= 0 {
			key = options.Prefix + rest[:index] + options.Delimiter
		}
		if hasPrefix && key > options.StartAfter {
			entries = append(entries, key)
		}
	}
	return slices.Compact(entries)
}

func TestListMergesShardsIntoFullPages(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		generateText := func(maxLength int) (text string) {
			for range rand.N(maxLength + 1) {
				text += []string{"a", "b", "/", "\x00", "\U0010FFFF"}[rand.N(5)]
			}
			return text
		}
		var keys []string
		for range 150 {
			key := generateText(5)
			if key != "" {
				keys = append(keys, f.putData(key, nil).Key)
			}
		}
		slices.Sort(keys)
		for range 200 {
			options := client.ListOptions{
				Prefix: generateText(1), Delimiter: []string{"", "/", "ab"}[rand.N(3)], StartAfter: generateText(3),
				Limit: 1 + rand.N(30),
			}
			expected := listExpected(keys, options)
			var actual []string
			for entry, err := range f.store.List(f.ctx, bucket, options) {
				require.NoError(t, err)
				require.Equal(t, entry.IsPrefix, entry.Version == 0)
				actual = append(actual, entry.Key)
			}
			require.Equal(t, expected, actual, "%#v", options)
			page, err := f.store.ListPage(f.ctx, bucket, options)
			require.NoError(t, err)
			require.Len(t, page.Entries, min(options.Limit, len(expected)), "%#v", options)
			require.Equal(t, len(expected) > options.Limit, page.IsTruncated, "%#v", options)
		}

		for _, node := range f.ListNodes(config.RoleMetadata)[:2] {
			node.Kill()
		}
		_, err := f.store.ListPage(f.ctx, bucket, client.ListOptions{})
		require.ErrorIs(t, err, client.ErrUnavailable)
	})
}

func TestClientFollowsARecreatedBucket(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		other := f.newClient("other")
		require.ErrorIs(t, other.CreateBucket(f.ctx, bucket, client.BucketOptions{}), client.ErrBucketExists)
		f.putData("key", nil)
		require.ErrorIs(t, other.DeleteBucket(f.ctx, bucket), client.ErrBucketNotEmpty)
		_, err := f.store.Delete(f.ctx, bucket, "key", client.DeleteOptions{})
		require.NoError(t, err)

		data := testutil.GenerateBytes(smallSize)
		recreateBucket := sync.OnceFunc(func() {
			require.NoError(t, other.DeleteBucket(f.ctx, bucket))
			_, err = f.store.Stat(f.ctx, bucket, "key")
			require.ErrorIs(t, err, client.ErrBucketNotFound)
			_, err = f.store.ListPage(f.ctx, bucket, client.ListOptions{})
			require.ErrorIs(t, err, client.ErrBucketNotFound)
			require.NoError(t, other.CreateBucket(f.ctx, bucket, client.BucketOptions{IsWriteOnce: true}))
		})
		_, err = f.store.Put(f.ctx, bucket, "key", bytes.NewReader(data), client.PutOptions{Progress: func(int64) {
			recreateBucket()
		}})
		require.NoError(t, err)
		f.requireContent("key", data)
		_, err = f.store.Put(f.ctx, bucket, "key", bytes.NewReader(data[1:]), client.PutOptions{})
		require.ErrorIs(t, err, client.ErrPreconditionFailed)

		info, err := f.store.GetBucket(f.ctx, bucket)
		require.NoError(t, err)
		require.True(t, info.IsWriteOnce)
		buckets, err := f.store.ListBuckets(f.ctx)
		require.NoError(t, err)
		require.Equal(t, []client.BucketInfo{info}, buckets)
	})
}

func TestMultipartUpload(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		upload, err := f.store.CreateUpload(
			f.ctx, bucket, "key", client.UploadOptions{UserMetadata: map[string]string{"lane": "1"}},
		)
		require.NoError(t, err)
		aborted, err := f.store.CreateUpload(f.ctx, bucket, "other", client.UploadOptions{})
		require.NoError(t, err)
		page, err := f.store.ListUploads(f.ctx, bucket, client.ListUploadsOptions{Limit: 1})
		require.NoError(t, err)
		require.True(t, page.IsTruncated)
		require.Equal(t, upload.UploadID, page.Uploads[0].UploadID)
		require.NoError(t, f.store.AbortUpload(f.ctx, bucket, "other", aborted.UploadID))
		for _, uploadID := range []string{aborted.UploadID, "malformed"} {
			_, err = f.store.StagePart(
				f.ctx, bucket, "other", uploadID, 1, strings.NewReader("data"), client.PartOptions{},
			)
			require.ErrorIs(t, err, client.ErrUploadNotFound)
		}

		uploadPart := func(number int, data []byte) client.PartInfo {
			staged, err := f.store.StagePart(
				f.ctx, bucket, "key", upload.UploadID, number, newStream(data), client.PartOptions{},
			)
			require.NoError(t, err)
			part, err := staged.Finish(f.ctx, client.CommitOptions{ETag: "etag"})
			require.NoError(t, err)
			return part
		}
		replaced := uploadPart(1, testutil.GenerateBytes(100))
		contents := [][]byte{testutil.GenerateBytes(stripeSize + 5), nil, testutil.GenerateBytes(7), nil}
		for index, data := range contents {
			uploadPart(1+2*index, data)
		}
		_, err = f.store.CompleteUpload(
			f.ctx, bucket, "key", upload.UploadID, []client.PartInfo{replaced}, client.CompleteOptions{},
		)
		require.ErrorIs(t, err, client.ErrInvalidPart)
		listed, parts, err := f.store.ListAllParts(f.ctx, bucket, "key", upload.UploadID)
		require.NoError(t, err)
		require.Equal(t, upload.UserMetadata, listed.UserMetadata)
		require.Len(t, parts, len(contents))
		f.requireAbsent("key")

		options := client.CompleteOptions{
			Identity: client.Identity{IdempotencyKey: upload.UploadID}, Condition: client.Condition{IfAbsent: true},
		}
		first, err := f.store.CompleteUpload(f.ctx, bucket, "key", upload.UploadID, parts, options)
		require.NoError(t, err)
		repeated, err := f.store.CompleteUpload(f.ctx, bucket, "key", upload.UploadID, parts, options)
		require.NoError(t, err)
		require.Equal(t, first, repeated)
		_, err = f.store.GetUpload(f.ctx, bucket, "key", upload.UploadID)
		require.ErrorIs(t, err, client.ErrUploadNotFound)
		f.requireContent("key", slices.Concat(contents...))
		stored, err := f.store.StatWithOptions(f.ctx, bucket, "key", client.StatOptions{IncludeParts: true})
		require.NoError(t, err)
		require.Len(t, stored.Parts, len(contents))
	})
}

func TestWholeReadChecksTheObjectChecksum(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		for _, size := range []int{100, 3 << 20} {
			staged := f.stageData("key", testutil.GenerateBytes(size))
			objectio.CorruptChecksum(staged)
			_, err := staged.Commit(f.ctx, client.CommitOptions{})
			require.NoError(t, err)
			var deliveredCount int64
			reader, err := f.store.Get(f.ctx, bucket, "key", client.GetOptions{})
			if err == nil {
				deliveredCount, err = io.Copy(io.Discard, reader)
			}
			require.ErrorIs(t, err, client.ErrChecksumMismatch)
			require.Less(t, deliveredCount, int64(size))
		}
	})
}
