package workload

import (
	"context"
	"errors"
	"fmt"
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

// settleKey resolves each write ID from before cutoff that lacks a complete outcome, and again a share of the others.
func (w *Workload) settleKey(ctx context.Context, target nativeStore, k *key, cutoff time.Time, repeatedShare float64) error {
	isSettledByID := map[client.WriteID]bool{}
	for _, operation := range k.getOperations() {
		if operation.Kind == history.Put || operation.Kind == history.Delete || operation.Kind == history.Resolve {
			isComplete := operation.Result.IsDefinite() && (operation.Result != history.PreconditionFailed || operation.HasPreviousVersion)
			if wasSettled, isListed := isSettledByID[operation.WriteID]; isListed || operation.CallUnixMs <= cutoff.UnixMilli() {
				isSettledByID[operation.WriteID] = wasSettled || isComplete
			}
		}
	}
	for writeID, isSettled := range isSettledByID {
		if isSettled && rand.Float64() >= repeatedShare {
			continue
		}
		if err := w.resolveWrite(ctx, target, k, writeID); err != nil && (!isSettled || !errors.Is(err, client.ErrWriteIDExpired)) {
			return err
		}
	}
	return nil
}

// settleOldWrites resolves the writes in doubt before write_id_retention forgets their outcomes.
func (w *Workload) settleOldWrites(random *rand.Rand) {
	for interval := w.options.Settings.WriteIDRetention.Duration / 16; w.sleep(interval); {
		var calls errgroup.Group
		calls.SetLimit(finalConcurrency)
		for _, used := range w.keys.acquireGroups() {
			caller := w.pickSession(random)
			calls.Go(func() error {
				defer used.userCount.Add(-1)
				ctx, cancel := context.WithTimeout(caller.ctx, interval/4)
				defer cancel()
				for _, k := range used.keys {
					_ = w.settleKey(ctx, caller.native, k, time.Now().Add(-interval), 0) // The next pass repeats it.
				}
				return nil
			})
		}
		_ = calls.Wait()
	}
}

// verifyGroup settles the writes of a group that nobody else uses, and reads its objects. It returns their keys.
func (w *Workload) verifyGroup(random *rand.Rand, verified *group) (presentKeys []*key, err error) {
	caller := w.pickSession(random)
	for _, k := range verified.keys {
		ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
		isFound := false
		if err = w.settleKey(ctx, caller.native, k, time.Now(), 1.0/16); err == nil {
			isFound, err = w.readObject(ctx, caller.native, k, nil)
		}
		if cancel(); err != nil {
			return nil, err
		}
		if isFound {
			presentKeys = append(presentKeys, k)
		}
	}
	return presentKeys, nil
}

// retireGroup verifies a group, deletes its objects and checks its histories. After an error it may be called again.
func (w *Workload) retireGroup(random *rand.Rand, retired *group) error {
	presentKeys, err := w.verifyGroup(random, retired)
	if err != nil {
		return err
	}
	caller := w.pickSession(random)
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
	defer cancel()
	for _, k := range presentKeys {
		deletion := write{key: k, Operation: history.Operation{Kind: history.Delete, WriteID: caller.native.NewWriteID()}}
		if result := w.sendWrite(ctx, caller.native, deletion); result != history.Committed {
			return fmt.Errorf("the delete of %s has the result %s", k.name, result)
		}
	}
	w.checkGroup(retired)
	return nil
}

// finishGroups calls finish for each remaining group until it succeeds or finalTimeout has passed.
func (w *Workload) finishGroups(finish func(*rand.Rand, *group) error) {
	var calls errgroup.Group
	calls.SetLimit(finalConcurrency)
	for index, remaining := range w.keys.acquireGroups() {
		calls.Go(func() error {
			random, start := rand.New(rand.NewPCG(w.options.Seed, uint64(index))), time.Now()
			err := finish(random, remaining)
			for ; err != nil && time.Since(start) < finalTimeout && !w.HasViolation(); err = finish(random, remaining) {
				time.Sleep(time.Second)
			}
			if err == nil {
				return nil
			}
			promise := history.Progress
			if errors.Is(err, client.ErrUnreadable) {
				promise = history.Durability
			}
			w.AddViolation(promise, "after the faults ended: %v", err)
			w.checkGroup(remaining)
			return nil
		})
	}
	_ = calls.Wait() // Failures are violations.
}

// VerifyObjects resolves the open writes and reads every remaining object. It requires Stop, and returns the object count.
func (w *Workload) VerifyObjects() int64 {
	var objectCount atomic.Int64
	w.finishGroups(func(random *rand.Rand, verified *group) error {
		presentKeys, err := w.verifyGroup(random, verified)
		objectCount.Add(int64(len(presentKeys)))
		return err
	})
	return objectCount.Load()
}

// RetireObjects deletes every remaining object and upload, and checks the remaining histories. It requires Stop.
func (w *Workload) RetireObjects() {
	w.finishGroups(w.retireGroup)
	if err := w.abortUploads(w.sessions[0].Load()); err != nil {
		w.AddViolation(history.Progress, "abort the unfinished uploads: %v", err)
	}
}

func (w *Workload) abortUploads(caller *session) error {
	for {
		page, err := caller.native.ListUploads(caller.ctx, w.options.Bucket, client.ListUploadsOptions{Prefix: w.options.Prefix})
		if err != nil || len(page.Uploads) == 0 {
			return err
		}
		for _, upload := range page.Uploads {
			if err := caller.native.AbortUpload(caller.ctx, w.options.Bucket, upload.Key, upload.UploadID); err != nil && !errors.Is(err, client.ErrUploadNotFound) {
				return err
			}
		}
	}
}
