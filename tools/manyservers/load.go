package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/histogram"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

const (
	bucketName = "load"
	// One operation in putInterval is a put.
	putInterval     = 5
	passConcurrency = 64
)

// object has one operation at a time, so a get must return one of its values.
type object struct {
	key   string
	mutex sync.Mutex
	// values has the last acknowledged value, and that of each put which has failed and so may commit at any time.
	values []payload.Value
}

// loadFigures describes the operations that have ended in one period.
type loadFigures struct {
	OperationCount int64   `json:"operation_count"`
	FailureCount   int64   `json:"failure_count"`
	ViolationCount int64   `json:"violation_count"`
	P99Ms          float64 `json:"p99_ms"`
	LongestMs      int64   `json:"longest_ms"`
	FirstError     string  `json:"first_error,omitempty"`
	// LongestTrace has the start time and the main stages of the operation that spent the longest in its client.
	LongestTrace         string `json:"longest_trace,omitempty"`
	longestTraceDuration time.Duration
}

// load is an open loop of overwrites and gets. It outlasts the phases, so it verifies what each restart has kept.
type load struct {
	clients     []*client.Client
	objects     []*object
	objectBytes int

	mutex     sync.Mutex
	figures   loadFigures
	latencies histogram.Histogram
}

func (l *load) close() {
	for _, store := range l.clients {
		store.Close()
	}
}

// fill creates the clients, the bucket and the objects.
func (l *load) fill(ctx context.Context, c *cluster) error {
	l.latencies = histogram.Histogram{}
	l.objectBytes = c.objectBytes
	for range c.clientCount {
		store, err := client.New(client.Config(c.client), client.WithTraceHook(l.recordTrace))
		if err != nil {
			return err
		}
		l.clients = append(l.clients, store)
	}
	for index := range c.keyCount {
		l.objects = append(l.objects, &object{key: fmt.Sprintf("objects/%d", index)})
	}
	err := l.clients[0].CreateBucket(ctx, bucketName, client.BucketOptions{})
	if err != nil {
		return err
	}
	return l.visitObjects(ctx, l.putObject)
}

func (l *load) visitObjects(ctx context.Context, operate func(context.Context, *object) error) error {
	var operations errgroup.Group
	operations.SetLimit(passConcurrency)
	for _, visited := range l.objects {
		operations.Go(func() error { return l.runOperation(ctx, visited, time.Now(), operate) })
	}
	return operations.Wait()
}

// run returns once stopped has ended, and the operations in progress have too.
func (l *load) run(ctx, stopped context.Context, rate int) {
	var operations sync.WaitGroup
	defer operations.Wait()
	for index, dueTime := 0, time.Now(); async.Sleep(stopped, time.Until(dueTime)) == nil; index++ {
		operate := l.getObject
		if rand.N(putInterval) == 0 {
			operate = l.putObject
		}
		startTime := dueTime
		operations.Go(func() { _ = l.runOperation(ctx, l.objects[index%len(l.objects)], startTime, operate) })
		dueTime = dueTime.Add(time.Second / time.Duration(rate))
	}
}

// runOperation records the result. Its latency includes the wait for the object's previous operation.
func (l *load) runOperation(
	ctx context.Context, target *object, startTime time.Time, operate func(context.Context, *object) error,
) error {
	target.mutex.Lock()
	err := operate(ctx, target)
	target.mutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.figures.OperationCount++
	l.figures.LongestMs = max(l.figures.LongestMs, time.Since(startTime).Milliseconds())
	l.latencies.AddLatency(time.Since(startTime))
	switch {
	case err == nil:
		return nil
	case errors.Is(err, payload.ErrWrongContent) || errors.Is(err, client.ErrNotFound):
		l.figures.ViolationCount++
	default:
		l.figures.FailureCount++
	}
	if l.figures.FirstError == "" {
		l.figures.FirstError = fmt.Sprintf("%.300v", err)
	}
	return err
}

func (l *load) recordTrace(_ context.Context, trace client.Trace) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if trace.Duration <= l.figures.longestTraceDuration {
		return
	}
	stages := slices.DeleteFunc(trace.Stages, func(stage client.TraceStage) bool {
		return stage.Duration < trace.Duration/10
	})
	startTime := time.Now().Add(-trace.Duration).Format("15:04:05.000")
	l.figures.LongestTrace = fmt.Sprint(trace.Operation, " at ", startTime, " ", stages)
	l.figures.longestTraceDuration = trace.Duration
}

func (l *load) pickClient() *client.Client { return l.clients[rand.N(len(l.clients))] }

func (l *load) putObject(ctx context.Context, target *object) error {
	value := payload.NewValue(target.key, int64(l.objectBytes))
	_, err := l.pickClient().Put(ctx, bucketName, target.key, value.NewReader(), client.PutOptions{})
	if (err == nil) && (len(target.values) > 0) {
		target.values[0] = value
	} else {
		target.values = append(target.values, value)
	}
	return err
}

func (l *load) getObject(ctx context.Context, target *object) error {
	reader, err := l.pickClient().Get(ctx, bucketName, target.key, client.GetOptions{})
	if err != nil {
		return err
	}
	defer reader.Close()
	verifier := new(payload.Verifier)
	_, err = io.Copy(verifier, reader)
	if err != nil {
		return err
	}
	if !slices.Contains(target.values, verifier.Value()) {
		return fmt.Errorf("%w: key %s has %+v, expected one of %+v",
			payload.ErrWrongContent, target.key, verifier.Value(), target.values)
	}
	return verifier.CheckComplete(target.key)
}

// takeFigures starts a new period.
func (l *load) takeFigures() loadFigures {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	figures := l.figures
	figures.P99Ms = l.latencies.GetQuantileMs(0.99)
	l.figures = loadFigures{}
	clear(l.latencies)
	return figures
}
