package watcher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/localfile"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ErrInvalidCursor means that a watch cannot continue from its cursor. The cursor is malformed or belongs to another
// watch, the bucket was deleted and created again, or the metadata was recovered from a copy. A watch without a cursor
// reports every current object again.
var ErrInvalidCursor = errors.New("invalid watch cursor")

// maxSkipDelay bounds the delay of a request for the initial positions, by which SkipExisting starts late.
const maxSkipDelay = time.Second

// WatchOptions are the options of Watch.
type WatchOptions struct {
	// Prefix and Suffix select the keys that have both.
	Prefix, Suffix string
	// RunsOnly selects the manifests of published runs. Unlike a Suffix, with which it cannot be combined,
	// it omits a run's own files named ManifestName, which are committed before the run is complete.
	// A copied manifest is reported once all its files are stored.
	RunsOnly bool
	// Cursor, unless empty, is a result of Watcher.GetCursor for the same bucket, Prefix, Suffix and RunsOnly.
	Cursor []byte
	// CursorFile is the path that Watcher.SaveCursor writes. If the file exists, the watch resumes from it.
	// It cannot be combined with Cursor.
	CursorFile string
	// SkipExisting omits the objects that were committed before Watch was called. It has no effect with a cursor.
	// Watch fails with ErrUnavailable if a shard cannot tell them from later ones, as after a restart or a failover.
	SkipExisting bool
}

// Watcher reports the commits of a bucket's keys. Its methods must not be called concurrently.
//
// It reports only committed versions, each at most once, and those of one key in order. It reports every version that
// stays current, but once it is behind, omits those that have been replaced or deleted. Different keys have no order,
// and deletes are not reported. A Watcher that is not read holds a bounded amount of memory, and none on the servers.
type Watcher struct {
	client     *Client
	cursorFile string
	// cursor covers exactly the objects that ReadObjects has returned.
	cursor *watchCursor
	// latestObjects is the latest result of ReadObjects, and previousShards has the positions from before it.
	latestObjects  []objectVersion
	previousShards []shardPosition
	// savedCursor is the content of cursorFile, or nil if that is unknown.
	savedCursor []byte
	poller      *watchPoller
	// fileCheck spares a repeated DeferIncompleteRun of checkedManifest its reads.
	checkedManifest pendingManifest
	fileCheck       *runs.ManifestCheck
	// err, once set, is the result of every ReadObjects.
	err error
}

// objectVersion identifies a reported object.
type objectVersion struct {
	key     string
	version uint64
}

// Watch starts a Watcher, which must be closed. Without a cursor, the Watcher also reports the objects that
// already exist. ctx applies only to this call, which fails with ErrUnavailable in an outage.
func (c *Client) Watch(ctx context.Context, bucket string, options WatchOptions) (*Watcher, error) {
	w := &Watcher{client: c, cursorFile: options.CursorFile}
	err := w.openCursor(ctx, bucket, options)
	if err != nil {
		return nil, objectio.WrapError("watch", bucket, options.Prefix, err)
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
	readAge := w.client.objects.GetRouter().StartStopwatch()
	if options.RunsOnly {
		if options.Suffix != "" {
			return fmt.Errorf("%w: both RunsOnly and Suffix are set", objectio.ErrInvalidArgument)
		}
		options.Suffix = "/" + runs.ManifestName
	}
	err := protocol.ValidateWatchFilter(options.Prefix, options.Suffix)
	if err != nil {
		return objectio.ConvertInvalid(err)
	}
	stored, err := loadWatchCursor(options)
	if err != nil {
		return err
	}
	// GetBucket refreshes the map, which could otherwise be older than the cursor.
	_, err = w.client.objects.GetBucket(ctx, bucket)
	if err != nil {
		return err
	}
	view := w.client.objects.GetRouter().View()
	w.cursor, err = newWatchCursor(view, bucket, options)
	switch {
	case err != nil:
		return err
	case stored != nil:
		return w.cursor.resumeFrom(stored)
	case options.SkipExisting:
		return w.skipExisting(ctx, readAge)
	}
	return nil
}

// skipExisting moves the cursor to the end that every shard's log had at the start of the watch, readAge ago.
func (w *Watcher) skipExisting(ctx context.Context, readAge func() time.Duration) error {
	var mutex sync.Mutex
	initial := w.cursor.clone()
	callServer := func(ctx context.Context, address string, shardIDs []protocol.ShardID) ([]*protocol.Redirect, error) {
		request := initial.newRequest(shardIDs)
		// This also matches the manifest of a run without a prefix.
		request.Suffix = strings.TrimPrefix(request.Suffix, "/")
		response, err := w.client.fetchInitialPositions(ctx, address, request, readAge)
		if err != nil {
			return nil, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		w.cursor.setPositions(response.Positions)
		return response.Redirects, nil
	}
	return w.client.objects.RunStep(ctx, objectio.ErrUnavailable, func(ctx context.Context) error {
		err := w.client.objects.GetRouter().CallShards(
			ctx, objectio.ListShardIDs(uint32(len(initial.Shards))), callServer,
		)
		if protocol.GetCode(err) == protocol.Code_PRECONDITION_FAILED {
			// No retry of this watch can succeed, but a later call can.
			return protocol.Errorf(protocol.Code_UNAVAILABLE, "%v", err)
		}
		return err
	})
}

// fetchInitialPositions repeats a slow request, since the server counts the age of the watch from its arrival.
func (c *Client) fetchInitialPositions(
	ctx context.Context, address string, request *protocol.WatchObjectsRequest, readAge func() time.Duration,
) (*protocol.WatchObjectsResponse, error) {
	request.SkipsExisting = true
	for {
		readDelay := c.objects.GetRouter().StartStopwatch()
		request.WatchAgeNs = int64(readAge())
		response, err := c.callWatch(ctx, address, request)
		if (err != nil) || (readDelay() <= maxSkipDelay) {
			return response, err
		}
	}
}

// ReadObjects blocks until it can return at least one committed object. As in a listing, their maps are nil.
// It continues through outages, and an unreachable shard delays no other.
//
// If ctx ends, the error wraps ctx.Err(), and the Watcher remains usable. Every other error is final, such as
// ErrBucketNotFound, ErrInvalidCursor or, for a revoked key, ErrUnauthenticated.
func (w *Watcher) ReadObjects(ctx context.Context) ([]objectio.ObjectInfo, error) {
	var objects []objectio.ObjectInfo
	w.latestObjects = w.latestObjects[:0]
	for (len(objects) == 0) && (w.err == nil) && (ctx.Err() == nil) {
		w.previousShards = append(w.previousShards[:0], w.cursor.Shards...)
		w.err = w.poller.receiveResponses(ctx, func(events []*protocol.WatchEvent) error {
			decoded, err := decodeWatchEvents(w.cursor.Bucket, events)
			objects = w.appendUnreported(objects, decoded)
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

// appendUnreported appends the received objects that the cursor does not cover to objects, and to latestObjects.
func (w *Watcher) appendUnreported(objects, received []objectio.ObjectInfo) []objectio.ObjectInfo {
	for _, object := range received {
		shardID := w.cursor.computeShardID(object.Key)
		if !w.cursor.Shards[shardID].hasReported(object.Key, object.Version) {
			objects = append(objects, object)
			w.latestObjects = append(w.latestObjects, objectVersion{object.Key, object.Version})
		}
	}
	return objects
}

func decodeWatchEvents(bucket string, events []*protocol.WatchEvent) ([]objectio.ObjectInfo, error) {
	objects := make([]objectio.ObjectInfo, len(events))
	for index, event := range events {
		object := &protocol.Object{}
		err := object.UnmarshalVT(event.Object)
		if err == nil {
			objects[index], err = objectio.NewObjectInfo(bucket, event.Key, object)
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
func (w *Watcher) SaveCursor() error { return w.saveCursor(w.cursor) }

// SavePartialCursor is SaveCursor for a program that stops after the first
// processedCount objects of the latest ReadObjects. A watch that resumes from the file reports the others.
func (w *Watcher) SavePartialCursor(processedCount int) error {
	if (processedCount < 0) || (processedCount > len(w.latestObjects)) {
		return w.wrapError(fmt.Errorf("%w: processedCount is %d, expected 0 to %d",
			objectio.ErrInvalidArgument, processedCount, len(w.latestObjects)))
	}
	if processedCount == len(w.latestObjects) {
		return w.SaveCursor()
	}
	partial := w.cursor.clone()
	copy(partial.Shards, w.previousShards)
	partial.addReportedVersions(w.latestObjects[:processedCount])
	return w.saveCursor(partial)
}

func (w *Watcher) saveCursor(cursor *watchCursor) error {
	if w.cursorFile == "" {
		return nil
	}
	encoded := cursor.encode()
	if bytes.Equal(encoded, w.savedCursor) {
		return nil
	}
	if len(encoded) > maxWatchCursorBytes {
		return w.wrapError(fmt.Errorf("the cursor exceeds %d bytes: the prefix holds too many manifests "+
			"whose files are not stored; delete them, or watch a narrower prefix", maxWatchCursorBytes))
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
	w.err = objectio.ErrClosed
	w.poller.close()
}

func (w *Watcher) wrapError(err error) error {
	return objectio.WrapError("watch", w.cursor.Bucket, w.cursor.Prefix, err)
}
