package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	racingWriterCount = 64
	// contendedSizeSpread bounds by how many bytes a contended object exceeds the inline limit.
	contendedSizeSpread = 2048
)

// RunContention makes racingWriterCount writers replace one striped object with conditional puts, until they have
// staged putCount or ctx ends. Nearly all lose, and some never commit, so one shard gets many aborted writes.
func (w *Workload) RunContention(ctx context.Context, random *rand.Rand, putCount int64) {
	w.keys.addColdGroup(w.contendForKey(ctx, random, putCount))
}

// RunFinalContention is RunContention after RetireObjects. It deletes the object and checks its history.
func (w *Workload) RunFinalContention(ctx context.Context, random *rand.Rand, putCount int64) {
	contended := w.contendForKey(ctx, random, putCount)
	w.finishGroups([]*group{contended}, w.retireGroup)
	w.goroutines.Wait()
}

func (w *Workload) contendForKey(ctx context.Context, random *rand.Rand, putCount int64) *group {
	contended := w.keys.newPrivateGroup(w.buckets.shared)
	abandonProbability := []float64{0.01, 0.25, 0.5}[random.IntN(3)]
	var startedCount atomic.Int64
	var writers sync.WaitGroup
	for range racingWriterCount {
		writerRandom := forkRandom(random)
		writers.Go(func() {
			for ctx.Err() == nil {
				putNumber := startedCount.Add(1)
				if putNumber > putCount {
					return
				}
				w.runRacingPut(writerRandom, contended.keys[0], writerRandom.Float64() < abandonProbability)
			}
		})
	}
	writers.Wait()
	return contended
}

func (w *Workload) runRacingPut(random *rand.Rand, k *key, isAbandoned bool) {
	caller := w.pickSession(random)
	ctx, cancel := caller.newCallContext(random)
	defer cancel()
	seenVersion := k.seenVersion.Load()
	// Sizes may repeat, because only listings are matched by size and none covers a private group.
	request := write{key: k, isContended: true, Operation: history.Operation{
		Kind: history.Put, WriteID: caller.native.NewWriteID(), IfVersion: seenVersion, IfAbsent: seenVersion == 0,
		Size: int64(w.options.Settings.InlineLimit) + 1 + random.Int64N(contendedSizeSpread),
	}}
	if !isAbandoned {
		w.sendWrite(ctx, caller.native, request)
		return
	}
	// The history omits this put, so any reply that shows it is a violation.
	_, err := caller.native.Stage(ctx, k.getBucketName(), k.name, request.newSource(), request.getPutOptions())
	if err == nil {
		w.countEvent("contended put: abandoned")
	}
}
