package client

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/admission"
)

// deleteConcurrency lets each shard commit many deletes with one sync.
const deleteConcurrency = 512

// DeletePrefixOptions are the options of DeletePrefix.
type DeletePrefixOptions struct {
	// Progress is never called concurrently. The totals grow until every key has been listed.
	Progress func(Progress)
}

// DeletedObjects counts what DeletePrefix has deleted.
type DeletedObjects struct {
	ObjectCount int
	TotalBytes  int64
}

// prefixDeletion is the state of one DeletePrefix call.
type prefixDeletion struct {
	client *Client
	// prefix ends with a slash.
	bucket, prefix string
	report         func(Progress)

	mutex    sync.Mutex
	progress Progress
}

// DeletePrefix deletes every object below PREFIX/. It deletes all manifests before any other object, so that no run
// appears published while it lacks files. It is not atomic: after an error, it returns what it has deleted, and
// may be repeated. An object that is written meanwhile may remain. The prefix must not be empty.
func (c *Client) DeletePrefix(
	ctx context.Context, bucket, prefix string, options DeletePrefixOptions,
) (DeletedObjects, error) {
	d := &prefixDeletion{client: c, bucket: bucket, prefix: joinKey(prefix, ""), report: options.Progress}
	err := d.deleteAll(admission.WithoutQueueBound(ctx))
	deleted := DeletedObjects{ObjectCount: d.progress.DoneFileCount, TotalBytes: d.progress.DoneBytes}
	return deleted, wrapError("delete", bucket, prefix, err)
}

// deleteAll lists the prefix twice, so that its memory grows only with the number of manifests.
func (d *prefixDeletion) deleteAll(ctx context.Context) error {
	if d.prefix == "" {
		return fmt.Errorf("%w: the prefix is empty, which would select the whole bucket", ErrInvalidArgument)
	}
	entries := d.client.List(ctx, d.bucket, ListOptions{Prefix: d.prefix})
	manifestsByDepth := map[int][]ListEntry{}
	for entry, err := range entries {
		if err != nil {
			return err
		}
		d.updateProgress(func(progress *Progress) {
			progress.TotalFileCount++
			progress.TotalBytes += entry.Size
		})
		if strings.HasSuffix(entry.Key, "/"+ManifestName) {
			depth := strings.Count(entry.Key, "/")
			manifestsByDepth[depth] = append(manifestsByDepth[depth], entry)
		}
	}
	// A deeper key of that name may be a file of an enclosing run.
	for _, depth := range slices.Sorted(maps.Keys(manifestsByDepth)) {
		err := d.deleteConcurrently(ctx, iterateEntries(manifestsByDepth[depth]))
		if err != nil {
			return err
		}
	}
	return d.deleteConcurrently(ctx, entries)
}

func iterateEntries(entries []ListEntry) iter.Seq2[ListEntry, error] {
	return func(yield func(ListEntry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	}
}

func (d *prefixDeletion) deleteConcurrently(parent context.Context, entries iter.Seq2[ListEntry, error]) error {
	group, ctx := errgroup.WithContext(parent)
	// The deletes continue while the next page is fetched.
	selected := make(chan ListEntry, MaxPageSize)
	group.Go(func() error {
		defer close(selected)
		for entry, err := range entries {
			if err != nil {
				return err
			}
			select {
			case selected <- entry:
			case <-ctx.Done():
				return convertError(ctx, ctx.Err(), ErrUnavailable)
			}
		}
		return nil
	})
	for range deleteConcurrency {
		group.Go(func() error { return d.deleteEntries(ctx, selected) })
	}
	return group.Wait()
}

func (d *prefixDeletion) deleteEntries(ctx context.Context, entries <-chan ListEntry) error {
	for entry := range entries {
		_, err := d.client.Delete(ctx, d.bucket, entry.Key, DeleteOptions{})
		if err != nil && ctx.Err() != nil {
			// The caller repeats the whole call, so it need not resolve the deletes that were in flight.
			return ctx.Err()
		}
		if err != nil {
			return err
		}
		d.updateProgress(func(progress *Progress) {
			progress.DoneFileCount++
			progress.DoneBytes += entry.Size
		})
	}
	return nil
}

func (d *prefixDeletion) updateProgress(update func(*Progress)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update(&d.progress)
	if d.report != nil {
		d.report(d.progress)
	}
}
