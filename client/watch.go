package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ErrInvalidCursor means that a watch cannot continue from its cursor. The cursor is malformed or belongs to another
// watch, the bucket was deleted and created again, or the metadata was recovered from a copy. A watch without a cursor
// reports every current object again.
var ErrInvalidCursor = errors.New("invalid watch cursor")

// WatchOptions are the options of Watch.
type WatchOptions struct {
	// Prefix and Suffix select the keys that have both.
	Prefix, Suffix string
	// RunsOnly selects the manifests of published runs. Unlike a Suffix, with which it cannot be combined,
	// it omits a run's own files named ManifestName, which are committed before the run is complete.
	RunsOnly bool
	// Cursor, unless empty, is a result of Watcher.GetCursor for the same bucket, Prefix and Suffix.
	Cursor []byte
	// CursorFile is the path that Watcher.SaveCursor writes. If the file exists, the watch resumes from it.
	// It cannot be combined with Cursor.
	CursorFile string
	// SkipExisting omits the objects that were committed before Watch was called. It has no effect with a cursor.
	SkipExisting bool
}

// Watcher reports the commits of a bucket's keys. Its methods must not be called concurrently.
//
// It reports only committed versions, each at most once, and those of one key in order. It reports every version that
// stays current, but may omit one that has been replaced or deleted. Different keys have no order, and deletes are not
// reported. A Watcher that is not read holds a bounded amount of memory, and none on the servers.
type Watcher struct {
	client     *Client
	cursorFile string
	// cursor covers exactly the objects that ReadObjects has returned.
	cursor *watchCursor
	// savedCursor is the content of cursorFile, or nil if that is unknown.
	savedCursor []byte
	poller      *watchPoller
	// err, once set, is the result of every ReadObjects.
	err error
}

// Watch starts a Watcher, which must be closed. Without a cursor, the Watcher also reports the objects that
// already exist. ctx applies only to this call.
func (c *Client) Watch(ctx context.Context, bucket string, options WatchOptions) (*Watcher, error) {
	w := &Watcher{client: c, cursorFile: options.CursorFile}
	err := w.openCursor(ctx, bucket, options)
	if err != nil {
		return nil, wrapError("watch", bucket, options.Prefix, err)
	}
	// This fixes the start of a watch with SkipExisting, and detects a path that cannot be written.
	err = w.SaveCursor()
	if err != nil {
		return nil, err
	}
	w.poller = startWatchPoller(c, w.cursor, options.RunsOnly)
	return w, nil
}

func (w *Watcher) openCursor(ctx context.Context, bucket string, options WatchOptions) error {
	if options.RunsOnly {
		if options.Suffix != "" {
			return fmt.Errorf("%w: both RunsOnly and Suffix are set", ErrInvalidArgument)
		}
		options.Suffix = "/" + ManifestName
	}
	err := protocol.ValidateWatchFilter(options.Prefix, options.Suffix)
	if err != nil {
		return convertInvalid(err)
	}
	stored, err := loadWatchCursor(options)
	if err != nil {
		return err
	}
	// GetBucket refreshes the map, which could otherwise be older than the cursor.
	_, err = w.client.GetBucket(ctx, bucket)
	if err != nil {
		return err
	}
	view := w.client.router.View()
	if view.Settings().Revision < protocol.Revision2 {
		return fmt.Errorf("%w: a watch requires v0.3.0 on every metadata server", ErrUnavailable)
	}
	w.cursor, err = newWatchCursor(view, bucket, options)
	switch {
	case err != nil:
		return err
	case stored != nil:
		return w.cursor.resumeFrom(stored)
	case options.SkipExisting:
		return w.skipExisting(ctx)
	}
	return nil
}

// skipExisting moves the cursor to the end of every shard's log.
func (w *Watcher) skipExisting(ctx context.Context) error {
	var mutex sync.Mutex
	initial := w.cursor.clone()
	callServer := func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		request := initial.newRequest(shardIDs)
		request.SkipsExisting = true
		response, err := w.client.callWatch(ctx, address, request)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		w.cursor.setPositions(response.Positions)
		return response.Redirects, nil
	}
	return w.client.runStep(ctx, ErrUnavailable, func(ctx context.Context) error {
		return w.client.router.CallShards(ctx, listShardIDs(uint32(len(initial.Shards))), callServer)
	})
}

// ReadObjects blocks until it can return at least one committed object. As in a listing, their maps are nil.
// It continues through outages, and an unreachable shard delays no other.
//
// If ctx ends, the error wraps ctx.Err(), and the Watcher remains usable. Every other error is final, such as
// ErrBucketNotFound, ErrInvalidCursor or, for a revoked key, ErrUnauthenticated.
func (w *Watcher) ReadObjects(ctx context.Context) ([]ObjectInfo, error) {
	var objects []ObjectInfo
	for (len(objects) == 0) && (w.err == nil) && (ctx.Err() == nil) {
		w.err = w.poller.receiveResponses(ctx, func(events []*protocol.WatchEvent) error {
			decoded, err := decodeWatchEvents(w.cursor.Bucket, events)
			objects = append(objects, decoded...)
			return err
		})
	}
	switch {
	case len(objects) > 0:
		return objects, nil
	case w.err != nil:
		return nil, w.wrapError(w.err)
	}
	return nil, w.wrapError(ctx.Err())
}

func decodeWatchEvents(bucket string, events []*protocol.WatchEvent) ([]ObjectInfo, error) {
	objects := make([]ObjectInfo, len(events))
	for index, event := range events {
		object := &protocol.Object{}
		err := object.UnmarshalVT(event.Object)
		if err == nil {
			objects[index], err = newObjectInfo(bucket, event.Key, object)
		}
		if err != nil {
			return nil, fmt.Errorf("decode the event of key %q: %w", event.Key, err)
		}
	}
	return objects, nil
}

// GetCursor returns a value for WatchOptions.Cursor that resumes after the objects that ReadObjects has returned.
// It also advances while ReadObjects waits, and a recent cursor resumes without a scan of the prefix.
func (w *Watcher) GetCursor() []byte { return w.cursor.encode() }

// SaveCursor atomically and durably writes the result of GetCursor to WatchOptions.CursorFile, if that is set.
// A program that calls it after it has processed the objects gets each of them at least once, across crashes.
func (w *Watcher) SaveCursor() error {
	if w.cursorFile == "" {
		return nil
	}
	encoded := w.GetCursor()
	if bytes.Equal(encoded, w.savedCursor) {
		return nil
	}
	err := localfile.WriteFile(context.Background(), w.cursorFile, func(file *os.File, _ bool) error {
		_, err := file.Write(encoded)
		return err
	})
	if err != nil {
		return w.wrapError(fmt.Errorf("save the cursor to %q: %w", w.cursorFile, err))
	}
	w.savedCursor = encoded
	return nil
}

// Close ends the Watcher's requests. It does not save the cursor, and is idempotent.
func (w *Watcher) Close() {
	w.err = ErrClosed
	w.poller.close()
}

func (w *Watcher) wrapError(err error) error {
	return wrapError("watch", w.cursor.Bucket, w.cursor.Prefix, err)
}
