package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	sparseRunClientCount = 2
	// A sparse run has this many files for each shard, up to maxSparseFileCount, so that they share packs.
	sparseFilesPerShard = 5
	maxSparseFileCount  = 40
	maxSparseFileBytes  = 48 << 10
	// sparseRunStream is the first random stream of those clients. No other client has one near it.
	sparseRunStream = 1 << 62
)

// sparseRun is a published run whose files are deleted a few at a time, so that its packs are rewritten.
// Nobody else uses it, so each file that it has not tried to delete must have its published bytes.
type sparseRun struct {
	*Workload
	random *rand.Rand
	// contents holds those files by key.
	contents map[string]payload.Value
}

func (w *Workload) startSparseRunClients() {
	for index := range uint64(sparseRunClientCount) {
		random := rand.New(rand.NewPCG(w.options.Seed, sparseRunStream+index))
		w.goroutines.Go(func() {
			for w.sleep(time.Second) {
				run := &sparseRun{Workload: w, random: random, contents: map[string]payload.Value{}}
				isRunning := run.publishFiles()
				for isRunning && (len(run.contents) > 0) {
					isRunning = run.deleteSomeFiles()
				}
			}
		})
	}
}

func (r *sparseRun) publishFiles() (isPublished bool) {
	prefix := fmt.Sprintf("%016x", r.random.Uint64())
	directory := filepath.Join(r.localDirectory, "sparse-"+prefix)
	defer r.removeLocalDirectory(directory)
	err := os.Mkdir(directory, 0o700)
	for index := range min(sparseFilesPerShard*int(r.options.Settings.ShardCount), maxSparseFileCount) {
		content := payload.Value{Seed: r.random.Uint64(), Size: 1 + r.random.Int64N(maxSparseFileBytes)}
		r.contents[fmt.Sprint(prefix, "/", index)] = content
		data, readErr := io.ReadAll(content.NewReader())
		err = errors.Join(err, readErr, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), data, 0o600))
	}
	if err != nil {
		r.AddViolation(history.Undecided, "create the directory of a sparse run: %v", err)
		return false
	}
	caller := r.pickSession(r.random)
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
	defer cancel()
	_, err = caller.native.Publish(ctx, directory, r.buckets.sparseRuns.name, prefix, client.PublishOptions{})
	return err == nil
}

// deleteSomeFiles reads the others afterwards, through readers that it has opened before the deletes.
// It reports whether the workload is still running.
func (r *sparseRun) deleteSomeFiles() bool {
	lease := r.options.Settings.ReadLease.Duration
	caller := r.pickSession(r.random)
	ctx, cancel := context.WithTimeout(caller.ctx, (MaxHoldFactor+1)*lease+longTimeout)
	defer cancel()
	start := time.Now()
	readers := map[string]*client.Reader{}
	for _, name := range slices.Sorted(maps.Keys(r.contents)) {
		if r.random.IntN(2) == 0 {
			deleteCtx, cancelDelete := context.WithTimeout(ctx, time.Second)
			// If the delete fails, the file stays until the bucket is removed.
			_, _ = caller.native.Delete(deleteCtx, r.buckets.sparseRuns.name, name, client.DeleteOptions{})
			cancelDelete()
			delete(r.contents, name)
			continue
		}
		reader, err := caller.native.Get(ctx, r.buckets.sparseRuns.name, name, client.GetOptions{})
		if err != nil {
			r.checkFileError(ctx, name, start, err)
			continue
		}
		defer reader.Close()
		readers[name] = reader
	}
	isRunning := r.sleep(time.Duration((0.5 + (MaxHoldFactor-0.5)*r.random.Float64()) * float64(lease)))
	for name, reader := range readers {
		content := r.contents[name]
		err := verifyBody(io.NewSectionReader(reader, 0, content.Size+1), content, 0, content.Size)
		if err != nil {
			r.checkFileError(ctx, name, start, err)
		} else {
			r.countEvent("file read after its neighbours' deletes")
		}
	}
	return isRunning
}

func (r *sparseRun) checkFileError(ctx context.Context, name string, start time.Time, err error) {
	if errors.Is(err, client.ErrNotFound) {
		r.AddViolation(history.Durability, "%s was published and never deleted: %v", name, err)
		return
	}
	r.checkReadError(&key{name: name}, start, false, errors.Join(err, ctx.Err()))
}

// RunRecoding changes the coding of several buckets about once per meanInterval, until ctx ends. So all their objects
// are rewritten again and again. It then tries to stop the re-coding.
func (w *Workload) RunRecoding(ctx context.Context, random *rand.Rand, meanInterval time.Duration) {
	set := w.buckets
	w.recodeBuckets(ctx, random, meanInterval, set.shared, set.retained, set.runs, set.sparseRuns)
}

func (w *Workload) recodeBuckets(
	ctx context.Context, random *rand.Rand, meanInterval time.Duration, buckets ...*bucket,
) {
	updateBuckets := func(update client.BucketUpdate) {
		for _, updated := range buckets {
			caller := w.pickSession(random)
			updateCtx, cancel := context.WithTimeout(caller.ctx, time.Second)
			// Any coding must keep every promise, so the outcome does not matter.
			err := caller.native.UpdateBucket(updateCtx, updated.name, update)
			cancel()
			if err == nil {
				w.countEvent("coding changed")
			}
		}
	}
	defer updateBuckets(client.BucketUpdate{StopsRecoding: true})
	settings := w.options.Settings
	// A wider coding could need more servers than the faults leave.
	narrower := client.Coding{DataFragments: settings.DataFragments - 1, ParityFragments: settings.ParityFragments}
	codings := []client.Coding{narrower, {}}
	for index, isRunning := 0, true; isRunning; index++ {
		updateBuckets(client.BucketUpdate{Coding: &codings[index%len(codings)]})
		isRunning = pauseRandomly(ctx, random, meanInterval)
	}
}
