package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	defaultWatchInterval = 10 * time.Second
	watchedManifestBytes = 256
	watchedSuffix        = "/" + client.ManifestName
)

// watchedPrefix has one writer of manifests and any number of watchers. Each key holds the time at which its put began.
type watchedPrefix struct {
	prefix string
	// writing ends once the writer has stopped. Only then may the watchers read committedKeys.
	writing       context.Context
	endWriting    context.CancelFunc
	committedKeys []string
}

// startWatchers distributes the watchers evenly over their prefixes.
func (g *generator) startWatchers(startWorker func(store, func(*worker, context.Context))) {
	prefixes := make([]*watchedPrefix, min(max(g.getShare(g.WatchPrefixCount), 1), len(g.watcherStores)))
	for index := range prefixes {
		watched := &watchedPrefix{prefix: newUniqueKey("watched/") + "/"}
		watched.writing, watched.endWriting = context.WithCancel(context.Background())
		prefixes[index] = watched
		startWorker(nil, func(w *worker, ctx context.Context) { w.putManifests(ctx, watched) })
	}
	for index, watcherStore := range g.watcherStores {
		startWorker(watcherStore, func(w *worker, _ context.Context) {
			err := w.watchManifests(prefixes[index%len(prefixes)])
			if (err != nil) && (g.ctx.Err() == nil) {
				w.reportError(err)
			}
		})
	}
}

// putManifests commits a new manifest every WatchInterval, until ctx ends.
func (w *worker) putManifests(ctx context.Context, watched *watchedPrefix) {
	defer watched.endWriting()
	for dueTime := w.getTime() + rand.Int64N(int64(w.WatchInterval)); ; dueTime += int64(w.WatchInterval) {
		_ = async.Sleep(ctx, time.Duration(dueTime-w.getTime())) // ctx is checked next.
		if ctx.Err() != nil {
			return
		}
		w.intendedStart = w.getTime()
		key := watched.prefix + strconv.FormatInt(w.intendedStart, 10) + watchedSuffix
		err := w.put(key, watchedManifestBytes, client.Condition{})
		w.record(kindWatchedPut, watchedManifestBytes, err)
		if err == nil {
			watched.committedKeys = append(watched.committedKeys, key)
		}
	}
}

// watchManifests returns once the writer has stopped and each of its manifests has been reported.
func (w *worker) watchManifests(watched *watchedPrefix) error {
	options := client.WatchOptions{Prefix: watched.prefix, Suffix: watchedSuffix}
	watcher, err := w.ownStore.(nativeStore).client.Watch(w.generator.ctx, w.Bucket, options)
	if err != nil {
		return err
	}
	defer watcher.Close()
	isReported := map[string]bool{}
	readEvents := func(ctx context.Context) error {
		objects, err := watcher.ReadObjects(ctx)
		for _, object := range objects {
			timeText := strings.TrimSuffix(strings.TrimPrefix(object.Key, watched.prefix), watchedSuffix)
			putStart, parseErr := strconv.ParseInt(timeText, 10, 64)
			if (parseErr != nil) || isReported[object.Key] {
				w.reportViolation(fmt.Errorf("the watch of %s has an extra event for %s", watched.prefix, object.Key))
				continue
			}
			isReported[object.Key] = true
			w.intendedStart = putStart
			w.record(kindWatchEvent, 0, nil)
		}
		return err
	}
	for err == nil {
		err = readEvents(watched.writing)
	}
	if watched.writing.Err() == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(w.generator.ctx, w.getRequestTimeout())
	defer cancel()
	for _, key := range watched.committedKeys {
		for !isReported[key] {
			err = readEvents(ctx)
			if err != nil {
				return fmt.Errorf("no event for the committed key %s: %w", key, err)
			}
		}
	}
	return nil
}
