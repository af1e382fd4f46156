package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

const (
	bucketName  = "growth"
	objectBytes = 64
	// Each run adds filesPerRun keys under every instrument, so inserts are spread over the whole key space.
	instrumentCount = 1000
	filesPerRun     = 100
	objectsPerRun   = instrumentCount * filesPerRun

	overloadRetryDelay = 100 * time.Millisecond
	progressInterval   = 1_000_000
)

func formatKey(index int) string {
	instrument := index / filesPerRun % instrumentCount
	return fmt.Sprintf("instrument-%03d/run-%06d/file-%02d", instrument, index/objectsPerRun, index%filesPerRun)
}

// runConcurrently calls operate for each index below count, and stops at the first error.
func runConcurrently(ctx context.Context, count, concurrency int, operate func(context.Context, int) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	var startedCount atomic.Int64
	for range concurrency {
		workers.Go(func() error {
			// A context shared by all workers would serialize them on its channel.
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			for {
				index := int(startedCount.Add(1) - 1)
				if index >= count {
					return nil
				}
				err := operate(ctx, index)
				if err != nil {
					return err
				}
			}
		})
	}
	return workers.Wait()
}

type filler struct {
	firstRun, runCount             int
	generatorCount, generatorIndex int
	concurrency                    int
}

func (f *filler) putObjects(ctx context.Context, clientConfig client.Config) error {
	if (f.generatorIndex < 0) || (f.generatorIndex >= f.generatorCount) {
		return fmt.Errorf("--generator-index is %d, but --generator-count is %d", f.generatorIndex, f.generatorCount)
	}
	store, err := client.New(clientConfig)
	if err != nil {
		return err
	}
	defer store.Close()
	err = store.CreateBucket(ctx, bucketName, client.BucketOptions{})
	if (err != nil) && !errors.Is(err, client.ErrBucketExists) {
		return err
	}
	// A generator has the same keys whatever firstRun is, so each can resume by itself.
	firstIndex := f.firstRun * objectsPerRun
	for firstIndex%f.generatorCount != f.generatorIndex {
		firstIndex++
	}
	putCount := (f.runCount*objectsPerRun - firstIndex + f.generatorCount - 1) / f.generatorCount
	return runConcurrently(ctx, putCount, f.concurrency, func(ctx context.Context, putIndex int) error {
		index := firstIndex + putIndex*f.generatorCount
		if index%progressInterval < f.generatorCount {
			slog.Info("filling", "object_index", index)
		}
		key := formatKey(index)
		for {
			_, err := store.Put(
				ctx, bucketName, key, payload.NewValue(key, objectBytes).NewReader(), client.PutOptions{},
			)
			if !errors.Is(err, client.ErrOverloaded) {
				return err
			}
			time.Sleep(overloadRetryDelay)
		}
	})
}

type reader struct {
	runCount int
	store    *client.Client
}

func (r *reader) measureReads(ctx context.Context, clientConfig client.Config) (err error) {
	const minRunCount = client.MaxPageSize/filesPerRun + 1
	if r.runCount < minRunCount {
		return fmt.Errorf("--runs is %d, expected at least %d", r.runCount, minRunCount)
	}
	r.store, err = client.New(clientConfig)
	if err != nil {
		return err
	}
	defer r.store.Close()
	err = printLatencies(ctx, "get", 20_000, 16, r.getObject)
	if err != nil {
		return err
	}
	return printLatencies(ctx, "list page", 300, 1, r.listPage)
}

func printLatencies(ctx context.Context, name string, count, concurrency int, run func(context.Context) error) error {
	latenciesMs := make([]float64, count)
	err := runConcurrently(ctx, count, concurrency, func(ctx context.Context, index int) error {
		startTime := time.Now()
		err := run(ctx)
		latenciesMs[index] = time.Since(startTime).Seconds() * 1000
		return err
	})
	if err != nil {
		return err
	}
	slices.Sort(latenciesMs)
	fmt.Printf("%s: p50 %.1f ms, p99 %.1f ms\n", name, latenciesMs[count/2], latenciesMs[count*99/100])
	return nil
}

func (r *reader) getObject(ctx context.Context) error {
	key := formatKey(rand.IntN(r.runCount * objectsPerRun))
	var verifier payload.Verifier
	_, err := r.store.GetTo(ctx, bucketName, key, &verifier, client.GetOptions{})
	if err != nil {
		return err
	}
	return verifier.CheckComplete(key)
}

// formatSortedKey returns the key that has rank keys before it in byte order.
func (r *reader) formatSortedKey(rank int) string {
	run := rank / filesPerRun % r.runCount
	instrument := rank / filesPerRun / r.runCount
	return formatKey(run*objectsPerRun + instrument*filesPerRun + rank%filesPerRun)
}

// listPage lists keys of one instrument.
func (r *reader) listPage(ctx context.Context) error {
	keysPerInstrument := r.runCount * filesPerRun
	rank := rand.IntN(instrumentCount)*keysPerInstrument + rand.IntN(keysPerInstrument-client.MaxPageSize)
	options := client.ListOptions{StartAfter: r.formatSortedKey(rank)}
	page, err := r.store.ListPage(ctx, bucketName, options)
	if err != nil {
		return err
	}
	isExpected := len(page.Entries) == client.MaxPageSize
	for offset, entry := range page.Entries {
		isExpected = isExpected && (entry.Key == r.formatSortedKey(rank+1+offset))
	}
	if !isExpected {
		return fmt.Errorf(
			"the %d keys listed after %s are not the expected ones", len(page.Entries), options.StartAfter,
		)
	}
	return nil
}
