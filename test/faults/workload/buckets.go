package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

// pinnedKey is an object that keeps the write-once bucket from being empty until the end of the run.
const pinnedKey = "pinned"

// bucket is a bucket name, across all its incarnations.
type bucket struct {
	name        string
	isWriteOnce bool
	auditsReads bool
	retention   time.Duration
	// mayLoseWrites turns off the checks of single replies that a recovery would fail.
	mayLoseWrites bool
	// presentSince is the recorder's clock from which on the bucket has certainly existed, or maybeAbsent.
	presentSince atomic.Int64
	// isPaused keeps the workers from writing to the bucket while it is being emptied.
	isPaused         atomic.Bool
	deletionRequests chan struct{}
}

// bucketSet holds the buckets of a run. All but shared are its own, and are deleted at its end.
type bucketSet struct {
	shared *bucket
	// Every deletion of writeOnce must be refused. Those of recreated often succeed.
	writeOnce, recreated *bucket
	// sequences receives writes that cannot be resolved. Only its deletion fences them.
	sequences *bucket
	// retained belongs to the undo clients.
	retained *bucket
	// expiring belongs to the expiry clients.
	expiring *bucket
	// runs and writeOnceRuns belong to the run clients.
	runs, writeOnceRuns *bucket
	// sparseRuns belongs to the clients of sparse runs.
	sparseRuns *bucket
	// recovered exists only during a RecoveryLoad.
	recovered *bucket
}

func newBucketSet(options Options) bucketSet {
	prefix := options.Bucket + "-" + strings.ToLower(strings.ReplaceAll(options.Prefix, "/", "-"))
	return bucketSet{
		shared:    &bucket{name: options.Bucket},
		writeOnce: &bucket{name: prefix + "write-once", isWriteOnce: true, auditsReads: options.AuditsReads},
		recreated: &bucket{
			name: prefix + "recreated", auditsReads: options.AuditsReads, deletionRequests: make(chan struct{}, 1),
		},
		sequences:     &bucket{name: prefix + "sequences"},
		expiring:      &bucket{name: prefix + "expiring"},
		runs:          &bucket{name: prefix + "runs"},
		writeOnceRuns: &bucket{name: prefix + "write-once-runs", isWriteOnce: true},
		sparseRuns:    &bucket{name: prefix + "sparse-runs"},
		recovered:     &bucket{name: prefix + "recovered", mayLoseWrites: true},
		retained: &bucket{
			name: prefix + "retained", retention: options.Settings.ReadLease.Duration*5/4 + retentionSlack,
		},
	}
}

// listHotBuckets returns the bucket of each hot group, from the busiest on.
func (s bucketSet) listHotBuckets() (buckets [hotGroupCount]*bucket) {
	for index := range buckets {
		buckets[index] = s.shared
	}
	buckets[recreatedSlotIndex] = s.recreated
	buckets[writeOnceSlotIndex] = s.writeOnce
	return buckets
}

// drawHotCallCount returns for how many calls a new group is hot. A write-once key changes at most twice.
func (b *bucket) drawHotCallCount(random *rand.Rand) int {
	if b.isWriteOnce {
		return 16 << random.IntN(4)
	}
	return 16 << random.IntN(8)
}

func (s *session) createBucketIfAbsent(created *bucket) error {
	options := client.BucketOptions{
		IsWriteOnce: created.isWriteOnce, Retention: created.retention, AuditsReads: created.auditsReads,
	}
	err := s.native.CreateBucket(s.ctx, created.name, options)
	if errors.Is(err, client.ErrBucketExists) {
		return nil
	}
	return err
}

func (w *Workload) createBuckets() error {
	caller := w.sessions[0].Load()
	set := w.buckets
	buckets := []*bucket{
		set.shared, set.writeOnce, set.recreated, set.sequences, set.retained, set.expiring,
		set.runs, set.writeOnceRuns, set.sparseRuns,
	}
	for _, created := range buckets {
		err := caller.createBucketIfAbsent(created)
		if err != nil {
			return err
		}
	}
	update := client.BucketUpdate{LifecycleRules: &[]client.LifecycleRule{{ObjectAge: expiryAge}}}
	err := caller.native.UpdateBucket(caller.ctx, set.expiring.name, update)
	if err != nil {
		return err
	}
	_, err = caller.native.Put(caller.ctx, w.buckets.writeOnce.name, pinnedKey, strings.NewReader(""),
		client.PutOptions{})
	return err
}

// removeBucket deletes a bucket with its objects, outside any history. It requires Stop.
func (w *Workload) removeBucket(removed *bucket) {
	caller := w.sessions[0].Load()
	err := w.retryFinalCall(func() error {
		err := deleteBucketWithObjects(caller.ctx, caller.native.Client, removed.name)
		if errors.Is(err, client.ErrBucketNotFound) {
			return nil
		}
		return err
	})
	if err != nil {
		w.AddViolation(history.Progress, "after the faults ended: %v", err)
	}
}

func deleteBucketWithObjects(ctx context.Context, native *client.Client, name string) error {
	for entry, err := range native.List(ctx, name, client.ListOptions{}) {
		if err == nil {
			_, err = native.Delete(ctx, name, entry.Key, client.DeleteOptions{})
		}
		if err != nil {
			return err
		}
	}
	return native.DeleteBucket(ctx, name)
}

// removeWriteOnceBucket also requires that the name cannot be used again.
func (w *Workload) removeWriteOnceBucket() {
	w.removeBucket(w.buckets.writeOnce)
	caller := w.sessions[0].Load()
	err := caller.native.CreateBucket(caller.ctx, w.buckets.writeOnce.name, client.BucketOptions{})
	if !errors.Is(err, client.ErrBucketExists) {
		w.AddViolation(history.Contract, "creating a deleted write-once bucket returned the error %v", err)
	}
}
