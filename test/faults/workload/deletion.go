package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	// maybeAbsent is bucket.presentSince while a deletion has or may have taken effect.
	maybeAbsent = math.MaxInt64
	// maxOpenUploadCount uploads stay open in each bucket, so that a deletion meets them on several shards.
	maxOpenUploadCount = 4
	racingCallCount    = 24
)

// bucketDeleter tries to delete one bucket again and again under load, and creates it again. The histories of
// the bucket's keys continue across its incarnations.
type bucketDeleter struct {
	*Workload
	random  *rand.Rand
	bucket  *bucket
	uploads []openUpload
}

type openUpload struct {
	client.UploadInfo
	// call is the recorder's clock before the upload was created.
	call int64
}

// RequestRecreation makes the next deletion of a bucket start now. It does not wait.
func (w *Workload) RequestRecreation() {
	select {
	case w.buckets.recreated.deletionRequests <- struct{}{}:
	default:
	}
}

// StartRecreatedBucketBurst is StartBurst with every call going to the bucket that is deleted and created again.
func (w *Workload) StartRecreatedBucketBurst(callCount int64) {
	w.keys.recreatedCallCount.Store(callCount)
	w.StartBurst(callCount)
}

// checkBucketAbsence reports ErrBucketNotFound from a bucket that has existed since the recorder's clock was call.
func (w *Workload) checkBucketAbsence(checked *bucket, call int64, err error) {
	if errors.Is(err, client.ErrBucketNotFound) && checked.presentSince.Load() < call {
		w.AddViolation(history.Linearizability, "bucket %s exists, but a call returned: %v", checked.name, err)
	}
}

// restoreBucketAfterStop creates a bucket that callErr reports as absent, once its bucketDeleter no longer does.
func (w *Workload) restoreBucketAfterStop(restored *bucket, callErr error) {
	if errors.Is(callErr, client.ErrBucketNotFound) && w.isStopped() {
		_ = w.sessions[0].Load().createBucketIfAbsent(restored) // The caller's next call repeats it.
	}
}

func (d *bucketDeleter) run() {
	stageTimeout := d.options.Settings.StageTimeout.Duration
	for {
		select {
		case <-time.After(DrawLogUniform(d.random, stageTimeout/20, stageTimeout/2+2*time.Second)):
		case <-d.bucket.deletionRequests:
		case <-d.stopped:
			return
		}
		d.openUpload()
		if d.bucket.isWriteOnce {
			d.deletePinnedBucket()
		} else {
			d.recreateBucket()
		}
		d.checkUploads()
	}
}

// callRandomClient runs call with a random client and timeout.
func (d *bucketDeleter) callRandomClient(call func(context.Context, nativeStore) error) error {
	caller := d.pickSession(d.random)
	ctx, cancel := caller.newCallContext(d.random)
	defer cancel()
	return call(ctx, caller.native)
}

// deleteBucket returns Committed, Refused, Unknown, or Absent if there was no bucket.
func (d *bucketDeleter) deleteBucket() history.Result {
	call := d.clock.Add(1)
	err := d.callRandomClient(func(ctx context.Context, native nativeStore) error {
		return native.DeleteBucket(ctx, d.bucket.name)
	})
	result := history.Unknown
	switch {
	case err == nil:
		result = history.Committed
	case errors.Is(err, client.ErrOutcomeUnknown):
	case errors.Is(err, client.ErrBucketNotFound):
		result = history.Absent
		d.checkBucketAbsence(d.bucket, call, err)
	case errors.Is(err, client.ErrBucketNotEmpty) || isUnavailable(err):
		result = history.Refused
	default:
		d.AddViolation(history.Contract, "%v", err)
	}
	d.countEvent("delete bucket: " + string(result))
	return result
}

func (d *bucketDeleter) deletePinnedBucket() {
	result := d.deleteBucket()
	if result == history.Committed {
		d.AddViolation(history.Durability, "bucket %s was deleted although it holds %s", d.bucket.name, pinnedKey)
	}
}

func (d *bucketDeleter) recreateBucket() {
	if d.random.IntN(8) > 0 {
		d.bucket.isPaused.Store(true)
		d.deleteObjects()
	}
	if d.random.IntN(4) == 0 {
		d.bucket.isPaused.Store(false)
		d.StartRecreatedBucketBurst(racingCallCount)
	}
	presentSince := d.bucket.presentSince.Swap(maybeAbsent)
	result := d.deleteBucket()
	d.bucket.isPaused.Store(false)
	if result == history.Refused {
		d.bucket.presentSince.Store(presentSince)
		return
	}
	if result == history.Absent && presentSince != maybeAbsent {
		d.AddViolation(history.Linearizability, "bucket %s is absent, but was not deleted", d.bucket.name)
	}

	if d.random.IntN(4) == 0 {
		d.StartRecreatedBucketBurst(racingCallCount)
		time.Sleep(DrawLogUniform(d.random, time.Millisecond, 100*time.Millisecond))
	}
	err := d.createBucket()
	// ErrBucketExists leaves open that a deletion with an unknown outcome takes effect later.
	if err == nil || (errors.Is(err, client.ErrBucketExists) && result != history.Unknown) {
		d.bucket.presentSince.Store(d.clock.Add(1))
		d.StartRecreatedBucketBurst(racingCallCount)
	}
}

// deleteObjects tries to delete the objects on the first page of the bucket's listing.
func (d *bucketDeleter) deleteObjects() {
	keysByName := map[string]*key{}
	groups := d.keys.acquireGroups(d.bucket)
	for _, acquired := range groups {
		defer acquired.userCount.Add(-1)
		for _, k := range acquired.keys {
			keysByName[k.name] = k
		}
	}
	// After a failure the deletion of the bucket is refused.
	_ = d.callRandomClient(func(ctx context.Context, native nativeStore) error {
		page, err := native.list(ctx, d.bucket.name, client.ListOptions{})
		for _, entry := range page.Entries {
			k, isAcquired := keysByName[entry.Key]
			if isAcquired {
				d.deleteKey(ctx, native, k)
			}
		}
		return err
	})
}

// createBucket retries until it gets a definite reply or the workload stops.
func (d *bucketDeleter) createBucket() error {
	for {
		err := d.callRandomClient(func(ctx context.Context, native nativeStore) error {
			return native.CreateBucket(ctx, d.bucket.name, client.BucketOptions{AuditsReads: d.bucket.auditsReads})
		})
		if err == nil || errors.Is(err, client.ErrBucketExists) {
			return err
		}
		if !errors.Is(err, client.ErrOutcomeUnknown) && !isUnavailable(err) {
			d.AddViolation(history.Contract, "%v", err)
		}
		isRunning := d.sleep(50*time.Millisecond + d.options.ThinkTime/10)
		if !isRunning {
			return err
		}
	}
}

func (d *bucketDeleter) openUpload() {
	if len(d.uploads) == maxOpenUploadCount {
		return
	}
	upload := openUpload{call: d.clock.Add(1)}
	err := d.callRandomClient(func(ctx context.Context, native nativeStore) (err error) {
		name := fmt.Sprint("upload-", upload.call)
		upload.UploadInfo, err = native.CreateUpload(ctx, d.bucket.name, name, client.UploadOptions{})
		return err
	})
	if err == nil {
		d.uploads = append(d.uploads, upload)
	}
}

// checkUploads requires that only a deletion that may have taken effect aborts an upload.
func (d *bucketDeleter) checkUploads() {
	var remaining []openUpload
	for _, upload := range d.uploads {
		if d.bucket.presentSince.Load() > upload.call {
			continue
		}
		err := d.callRandomClient(func(ctx context.Context, native nativeStore) error {
			_, err := native.GetUpload(ctx, d.bucket.name, upload.Key, upload.UploadID)
			return err
		})
		if isAnyOf(err, client.ErrUploadNotFound, client.ErrBucketNotFound) {
			d.AddViolation(history.Refusal, "every deletion of bucket %s was refused, but: %v", d.bucket.name, err)
			continue
		}
		remaining = append(remaining, upload)
	}
	d.uploads = remaining
}
