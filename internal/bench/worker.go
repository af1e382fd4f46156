package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

// slowWriteThreshold selects the writes that may have been retried through a
// failover. Their outcomes are resolved after the run.
const slowWriteThreshold = 250 * time.Millisecond

// worker performs verified operations on one goroutine at a time, and records them without locks.
type worker struct {
	*generator
	// ctx makes the client store each operation's trace in latestTrace.
	ctx         context.Context
	latestTrace client.Trace
	random      *rand.Rand
	// ownStore, if set, performs all of the worker's operations.
	ownStore store
	// intendedStart is when the current operation was due; its latency counts from there. It is 0 outside a
	// measurement.
	intendedStart int64
	samples       []sample
	zones         []zone
	slowWrites    []slowWrite
}

// slowWrite is a put with the version that it returned, or 0, and its error.
type slowWrite struct {
	key     string
	id      client.WriteID
	version uint64
	err     error
}

func (g *generator) newWorker() *worker {
	created := &worker{generator: g, random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	created.ctx = context.WithValue(g.ctx, latestTraceKey{}, &created.latestTrace)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.workers = append(g.workers, created)
	return created
}

func (w *worker) pickStore() store {
	if w.ownStore != nil {
		return w.ownStore
	}
	return w.generator.pickStore()
}

// record ends the current operation. The worker's next one starts now.
func (w *worker) record(kind operationKind, byteCount int64, err error) {
	now := w.getTime()
	if err != nil {
		kind = w.reportFailure(kind, time.Duration(now-w.intendedStart), err)
		byteCount = 0
	}
	ended := sample{kind: kind, start: w.intendedStart, end: now, byteCount: byteCount}
	w.samples = append(w.samples, ended)
	w.stages.addSample(ended, &w.latestTrace)
	w.intendedStart = now
}

// put writes a new value and adds it to the history.
func (w *worker) put(key string, size int64, condition client.Condition) error {
	content := payload.NewValue(key, size)
	target := w.pickStore()
	options := client.PutOptions{Condition: condition, Identity: client.Identity{WriteID: client.NewWriteID()}}
	start := w.getTime()
	written, err := target.put(w.ctx, key, content.NewReader(), options)
	w.addWrite(content, start, err)
	isSlow := w.intendedStart != 0 && w.getTime()-start > int64(slowWriteThreshold)
	_, isNative := target.(nativeStore)
	if isNative && (isSlow || errors.Is(err, client.ErrOutcomeUnknown)) {
		w.slowWrites = append(w.slowWrites, slowWrite{
			key: key, id: options.WriteID, version: written.IfVersion, err: err,
		})
	}
	return err
}

// addWrite leaves a refused write out of the history, which makes any read of its value a violation.
func (w *worker) addWrite(content payload.Value, start int64, err error) {
	margin := int64(w.ClockUncertainty)
	switch {
	case err == nil:
		w.zones = append(w.zones, newWriteZone(content, start-margin, w.getTime()+margin))
	case errors.Is(err, client.ErrOutcomeUnknown):
		w.zones = append(w.zones, newWriteZone(content, start-margin, unbounded))
	}
}

// get reads a key that must exist, verifies it and adds it to the history.
func (w *worker) get(key string) (payload.Value, revision, error) { return w.getWithPause(key, 0) }

// getWithPause is get for a reader that stops for pause after its first bytes.
func (w *worker) getWithPause(key string, pause time.Duration) (payload.Value, revision, error) {
	var check payload.Verifier
	var destination io.Writer = &check
	if pause > 0 {
		destination = &pausingWriter{destination: destination, pause: pause}
	}
	start := w.getTime()
	current, err := w.pickStore().get(w.ctx, key, nil, destination)
	if err == nil {
		err = check.CheckComplete(key)
	}
	if err == nil {
		margin := int64(w.ClockUncertainty)
		w.zones = append(w.zones, newReadZone(check.Value(), start-margin, w.getTime()+margin))
	}
	return check.Value(), current, w.checkReadError(key, err)
}

// getRange reads and verifies a range of a key that holds content.
func (w *worker) getRange(key string, content payload.Value, byteRange client.Range) error {
	check := payload.NewVerifier(content, byteRange.Offset)
	_, err := w.pickStore().get(w.ctx, key, &byteRange, check)
	if err == nil && check.Offset() != byteRange.Offset+byteRange.Length {
		err = fmt.Errorf("%w: the range %+v ended at offset %d", payload.ErrWrongContent, byteRange, check.Offset())
	}
	return w.checkReadError(key, err)
}

// checkReadError reports the errors that break a promise about a key that must exist, and returns err.
func (w *worker) checkReadError(key string, err error) error {
	if errors.Is(err, payload.ErrWrongContent) || errors.Is(err, client.ErrNotFound) ||
		errors.Is(err, client.ErrChecksumMismatch) {
		w.reportViolation(fmt.Errorf("read %s: %w", key, err))
	}
	return err
}

// checkAbsent reads a key that must not exist.
func (w *worker) checkAbsent(key string) error {
	_, err := w.pickStore().stat(w.ctx, key)
	if err == nil {
		w.reportViolation(fmt.Errorf("key %s exists, but no write to it committed", key))
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}
	return nil
}

type pausingWriter struct {
	destination io.Writer
	pause       time.Duration
}

func (p *pausingWriter) Write(data []byte) (int, error) {
	time.Sleep(p.pause)
	p.pause = 0
	return p.destination.Write(data)
}

// resolveWrites checks that each slow write has one outcome, which agrees with its reply.
func (g *generator) resolveWrites() error {
	var writes []slowWrite
	for _, recorded := range g.workers {
		writes = append(writes, recorded.slowWrites...)
	}
	g.addCount("resolved_write_count", int64(len(writes)))
	return g.forEach(len(writes), setupConcurrency, func(_ *worker, index int) error {
		write := writes[index]
		outcome, err := g.pickStore().(nativeStore).client.Resolve(g.ctx, g.Bucket, write.key, write.id)
		switch {
		case err != nil:
			g.reportError(err)
		case errors.Is(write.err, client.ErrOutcomeUnknown):
			g.addCount("unknown_write_count", 1)
		case outcome.Version != write.version:
			//nolint:errorlint // The error may be nil.
			g.reportViolation(fmt.Errorf(
				"write %s returned version %d and the error %v, but resolves to %+v", write.id, write.version,
				write.err, outcome,
			))
		}
		return nil
	})
}
