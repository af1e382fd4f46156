package bench

import (
	"context"
	"fmt"
	"strconv"
	"sync"

	"github.com/curlew-genomics/cpstore/client"
)

const manifestSize = 1 << 10

// pendingRun is an unpublished run whose pipeline is already waiting.
type pendingRun struct {
	prefix string
	// woken receives the result of the pipeline's wait.
	woken  chan error
	wokeAt int64
	cancel context.CancelFunc
}

func (r *pendingRun) getManifestKey() string { return r.prefix + client.ManifestName }

// runPublish keeps one pipeline waiting for each unit of concurrency. An operation
// publishes one run of KeyCount files and then consumes it, so Rate counts runs.
func runPublish(g *generator) error {
	ctx, cancel := context.WithCancel(g.ctx)
	var pipelines sync.WaitGroup
	defer pipelines.Wait()
	defer cancel()
	runs := make(chan *pendingRun, g.getShare(g.Concurrency))
	startPipeline := func() {
		runContext, cancelRun := context.WithCancel(ctx)
		run := &pendingRun{prefix: newUniqueKey("runs/") + "/", woken: make(chan error, 1), cancel: cancelRun}
		pipelines.Go(func() {
			err := g.pickStore().wait(runContext, run.getManifestKey())
			run.wokeAt = g.getTime()
			run.woken <- err
		})
		runs <- run
	}
	for range cap(runs) {
		startPipeline()
	}
	return g.measure(g.Warmup, g.Duration, func(w *worker) bool {
		run := <-runs
		defer run.cancel()
		startPipeline()
		if w.publishRun(run) {
			w.consumeRun(run)
		}
		return true
	})
}

// publishRun reports whether the pipeline has seen the manifest. The wake-up
// latency counts from the start of the manifest's put, so it includes the commit.
func (w *worker) publishRun(run *pendingRun) bool {
	put := func(key string, size int64) bool {
		err := w.put(key, size, client.Condition{IfAbsent: true})
		w.record(kindPut, size, err)
		return err == nil
	}
	for index := range w.KeyCount {
		if !put(run.prefix+strconv.Itoa(index), int64(w.Size)) {
			return false
		}
	}
	w.record(kindStat, 0, w.checkAbsent(run.getManifestKey()))
	manifestStart := w.getTime()
	if !put(run.getManifestKey(), manifestSize) {
		return false
	}
	err := <-run.woken
	if err != nil {
		w.record(kindWake, 0, err)
		return false
	}
	if run.wokeAt < manifestStart {
		w.reportViolation(fmt.Errorf("a pipeline saw %s before it was written", run.getManifestKey()))
	}
	w.samples = append(w.samples, sample{kind: kindWake, start: manifestStart, end: run.wokeAt})
	w.intendedStart = w.getTime()
	return true
}

func (w *worker) consumeRun(run *pendingRun) {
	keys, err := w.pickStore().list(w.ctx, run.prefix, "")
	w.record(kindList, 0, err)
	expectedCount := min(w.KeyCount+1, client.MaxPageSize)
	if err == nil && len(keys) != expectedCount {
		w.reportViolation(fmt.Errorf("run %s lists %d keys, expected %d", run.prefix, len(keys), expectedCount))
	}
	for _, key := range keys {
		content, _, err := w.get(key)
		w.record(kindGet, content.Size, err)
	}
}
