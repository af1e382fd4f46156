package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	// finalTimeout is how long a healed cluster may fail the final calls of one group.
	finalTimeout     = time.Minute
	finalConcurrency = 16
)

// hasCompleteOutcome reports whether a reply tells the checker all that it needs about a write ID.
func hasCompleteOutcome(operation history.Operation) bool {
	return operation.Result == history.Committed || operation.Result == history.Aborted ||
		(operation.Result == history.PreconditionFailed && operation.HasPreviousVersion)
}

// hasShortRetention reports whether a write ID may expire before its key retires.
func (w *Workload) hasShortRetention() bool {
	return w.options.Settings.WriteIDRetention.Duration <= time.Hour
}

// resolveWritesOfKey resolves each write ID that lacks a complete outcome, and again a sample of the others.
func (w *Workload) resolveWritesOfKey(ctx context.Context, random *rand.Rand, target nativeStore, k *key) error {
	k.mutex.Lock()
	isResolvedByID := maps.Clone(k.isResolvedByID)
	k.mutex.Unlock()
	for writeID, isResolved := range isResolvedByID {
		if isResolved && random.IntN(16) != 0 {
			continue
		}
		err := w.resolveWrite(ctx, target, k, writeID)
		isExpected := isResolved && w.hasShortRetention() && errors.Is(err, client.ErrWriteIDExpired)
		if err != nil && !isExpected {
			return err
		}
	}
	return nil
}

// resolveBeforeExpiry resolves a write in the background if its outcome could be forgotten before the key retires.
func (w *Workload) resolveBeforeExpiry(k *key, writeID client.WriteID) {
	if !w.hasShortRetention() || k.group.bucket.mayLoseWrites {
		return
	}
	retention := w.options.Settings.WriteIDRetention.Duration
	k.group.userCount.Add(1)
	w.goroutines.Go(func() {
		defer k.group.userCount.Add(-1)
		deadline := time.Now().Add(retention)
		for w.sleep(retention / 16); !k.isResolved(writeID) &&
			time.Now().Before(deadline); time.Sleep(rand.N(time.Second)) {
			caller := w.sessions[rand.IntN(len(w.sessions))].Load()
			ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
			err := w.resolveWrite(ctx, caller.native, k, writeID)
			cancel()
			w.restoreBucketAfterStop(k.group.bucket, err)
		}
	})
}

// verifyGroup resolves the writes of a group that nobody else uses, and reads its objects. It returns their keys.
func (w *Workload) verifyGroup(random *rand.Rand, verified *group) (presentKeys []*key, err error) {
	caller := w.pickSession(random)
	for _, k := range verified.keys {
		ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
		isFound := false
		err = w.resolveWritesOfKey(ctx, random, caller.native, k)
		if err == nil {
			isFound, err = w.readObject(ctx, caller.native, k, nil)
		}
		cancel()
		if err != nil {
			return nil, err
		}
		if isFound {
			presentKeys = append(presentKeys, k)
		}
	}
	return presentKeys, nil
}

func (w *Workload) deleteKey(ctx context.Context, target nativeStore, k *key) history.Result {
	deletion := write{key: k, Operation: history.Operation{Kind: history.Delete, WriteID: target.NewWriteID()}}
	defer k.addFinishedWrite(deletion)
	return w.sendWrite(ctx, target, deletion)
}

// retireGroup verifies a group, deletes its objects and checks its histories. After an error it may be called again.
func (w *Workload) retireGroup(random *rand.Rand, retired *group) error {
	presentKeys, err := w.verifyGroup(random, retired)
	if err == nil {
		err = w.waitForEvents(presentKeys)
	}
	if err != nil {
		return err
	}
	caller := w.pickSession(random)
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
	defer cancel()
	for _, k := range presentKeys {
		result := w.deleteKey(ctx, caller.native, k)
		if result != history.Committed {
			return fmt.Errorf("the delete of %s has the result %s", k.name, result)
		}
	}
	w.checkGroup(retired)
	return nil
}

// retryFinalCall repeats call until it succeeds, finalTimeout has passed or the run has failed.
func (w *Workload) retryFinalCall(call func() error) error {
	deadline := time.Now().Add(finalTimeout)
	for {
		err := call()
		if err == nil || time.Now().After(deadline) || w.HasViolation() {
			return err
		}
		time.Sleep(time.Second)
	}
}

// requireFinalCall reports a violation unless call succeeds within finalTimeout.
func (w *Workload) requireFinalCall(call func() error) (hasSucceeded bool) {
	err := w.retryFinalCall(call)
	if err == nil {
		return true
	}
	promise := history.Progress
	if errors.Is(err, client.ErrUnreadable) {
		promise = history.Durability
	}
	if errors.Is(err, errEventMissed) {
		promise = history.Watch
	}
	w.AddViolation(promise, "after the faults ended: %v", err)
	return false
}

// finishGroups requires that finish succeeds for each group within finalTimeout.
func (w *Workload) finishGroups(groups []*group, finish func(*rand.Rand, *group) error) {
	var calls errgroup.Group
	calls.SetLimit(finalConcurrency)
	for index, remaining := range groups {
		calls.Go(func() error {
			random := rand.New(rand.NewPCG(w.options.Seed, uint64(index)))
			isFinished := w.requireFinalCall(func() error {
				err := finish(random, remaining)
				w.restoreBucketAfterStop(remaining.bucket, err)
				return err
			})
			if !isFinished {
				w.checkGroup(remaining)
			}
			return nil
		})
	}
	_ = calls.Wait() // Failures are violations.
}

// VerifyObjects resolves the open writes and reads every remaining object. It requires Stop, and returns the object
// count.
func (w *Workload) VerifyObjects() int64 {
	w.removeBucket(w.buckets.sequences)
	w.removeRetainedBucket()
	w.removeExpiringBucket()
	w.removeRunBuckets()
	w.removeBucket(w.buckets.sparseRuns)
	var objectCount atomic.Int64
	objectCount.Add(1) // pinnedKey
	w.finishGroups(w.keys.listGroups(), func(random *rand.Rand, verified *group) error {
		presentKeys, err := w.verifyGroup(random, verified)
		objectCount.Add(int64(len(presentKeys)))
		return err
	})
	return objectCount.Load()
}

// RetireObjects deletes every remaining object and upload and the run's own buckets, and checks the remaining
// histories. It requires Stop.
func (w *Workload) RetireObjects() {
	w.finishGroups(w.keys.listGroups(), w.retireGroup)
	w.goroutines.Wait()
	w.stopWatchers()
	w.removeBucket(w.buckets.recreated)
	w.removeWriteOnceBucket()
	err := w.abortUploads(w.sessions[0].Load())
	if err != nil {
		w.AddViolation(history.Progress, "abort the unfinished uploads: %v", err)
	}
}

func (w *Workload) abortUploads(caller *session) error {
	for {
		page, err := caller.native.ListUploads(
			caller.ctx, w.options.Bucket, client.ListUploadsOptions{Prefix: w.options.Prefix},
		)
		if err != nil || len(page.Uploads) == 0 {
			return err
		}
		for _, upload := range page.Uploads {
			err := caller.native.AbortUpload(caller.ctx, w.options.Bucket, upload.Key, upload.UploadID)
			if err != nil && !errors.Is(err, client.ErrUploadNotFound) {
				return err
			}
		}
	}
}
