package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

const watchPollInterval = 100 * time.Millisecond

var errEventMissed = errors.New("a watch has not reported a current version")

// watcherSet holds the watchers, which run from Start until the last group has retired.
type watcherSet struct {
	members    []*watcher
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// watcher is one consumer of a watch. Whenever it reopens the watch, it passes its cursor to a random client.
type watcher struct {
	*Workload
	name   string
	bucket *bucket
	suffix string
	// isIntermittent makes it close its watch and pause at random times. The others reopen only after a client's death.
	isIntermittent bool
	// rewindsCursor makes an intermittent watcher also resume from older cursors, and from none.
	rewindsCursor bool
	random        *rand.Rand
	checkpoint    watchProgress

	// progressMutex guards progress.versionsByKey against the other goroutines, which only read it.
	progressMutex sync.Mutex
	progress      watchProgress
}

// watchProgress is a cursor and the last version of each key that was reported up to it.
type watchProgress struct {
	cursor        []byte
	versionsByKey map[string]uint64
}

func (p watchProgress) clone() watchProgress {
	versionsByKey := map[string]uint64{}
	maps.Copy(versionsByKey, p.versionsByKey)
	return watchProgress{cursor: p.cursor, versionsByKey: versionsByKey}
}

func (w *Workload) startWatchers(random *rand.Rand) {
	w.watchers.members = []*watcher{
		{name: "continuous watcher", bucket: w.buckets.shared},
		{name: "intermittent watcher", bucket: w.buckets.shared, isIntermittent: true},
		{name: "rewinding watcher", bucket: w.buckets.shared, suffix: "/kb", isIntermittent: true, rewindsCursor: true},
		{name: "write-once watcher", bucket: w.buckets.writeOnce, isIntermittent: true},
	}
	for _, member := range w.watchers.members {
		member.Workload = w
		member.random = forkRandom(random)
		member.restoreProgress(watchProgress{})
		w.watchers.goroutines.Go(member.run)
	}
}

func (w *Workload) stopWatchers() {
	w.watchers.cancel()
	w.watchers.goroutines.Wait()
}

func (c *watcher) run() {
	maxInterval := max(c.options.Settings.StageTimeout.Duration/5, 3*time.Second)
	for (c.watchers.ctx.Err() == nil) && !c.HasViolation() {
		if !c.isIntermittent || c.isStopped() {
			c.consumeEvents(c.watchers.ctx)
			time.Sleep(watchPollInterval)
			continue
		}
		ctx, cancel := context.WithTimeout(c.watchers.ctx, DrawLogUniform(c.random, 2*time.Millisecond, maxInterval))
		c.consumeEvents(ctx)
		cancel()
		if c.rewindsCursor {
			c.drawCursor()
		}
		c.sleep(DrawLogUniform(c.random, maxInterval/100, maxInterval))
	}
}

// drawCursor sometimes discards the cursor, returns to the checkpoint, or sets that.
func (c *watcher) drawCursor() {
	switch c.random.IntN(8) {
	case 0:
		c.restoreProgress(watchProgress{})
	case 1, 2:
		c.restoreProgress(c.checkpoint)
	case 3:
		c.checkpoint = c.progress.clone()
	}
}

func (c *watcher) restoreProgress(saved watchProgress) {
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	c.progress = saved.clone()
}

// consumeEvents resumes the watch on a random client, and reads it until ctx ends or that client is killed.
func (c *watcher) consumeEvents(ctx context.Context) {
	caller := c.pickSession(c.random)
	options := client.WatchOptions{Prefix: c.options.Prefix, Suffix: c.suffix, Cursor: c.progress.cursor}
	watch, err := caller.native.Watch(ctx, c.bucket.name, options)
	if err != nil {
		if !isUnavailable(err) {
			c.AddViolation(history.Watch, "the %s cannot resume: %v", c.name, err)
		}
		return
	}
	defer watch.Close()
	c.countEvent("watch opened")
	for err == nil {
		var objects []client.ObjectInfo
		objects, err = watch.ReadObjects(ctx)
		for _, object := range objects {
			c.recordEvent(object)
		}
	}
	c.progress.cursor = watch.GetCursor()
	if !errors.Is(err, client.ErrClosed) && !errors.Is(err, ctx.Err()) {
		c.AddViolation(history.Watch, "the watch of the %s has ended: %v", c.name, err)
	}
}

// recordEvent checks the filter and the order of an event, and adds it to its key's history.
func (c *watcher) recordEvent(object client.ObjectInfo) {
	c.countEvent("watch event")
	c.progressMutex.Lock()
	lastVersion := c.progress.versionsByKey[object.Key]
	c.progress.versionsByKey[object.Key] = object.Version
	c.progressMutex.Unlock()
	if object.Version <= lastVersion {
		c.AddViolation(history.Watch, "the %s got version %d of %s after version %d",
			c.name, object.Version, object.Key, lastVersion)
	}
	if c.bucket.isWriteOnce && (object.Key == pinnedKey) {
		return
	}
	k := c.keys.findKey(object.Key)
	if (k == nil) || !c.matchesKey(k) {
		c.AddViolation(history.Watch, "the %s got the key %q, which it does not watch", c.name, object.Key)
		return
	}
	event := history.Operation{
		Kind: history.Event, Result: history.Reported, Client: c.name, Call: c.clock.Add(1),
		Version: object.Version, WriteID: object.WriteID, Size: object.Size,
	}
	c.endCall(&event)
	isAccepted := k.addEvent(event)
	if !isAccepted {
		c.AddViolation(history.Watch, "the %s got version %d of %s (write ID %s, %d bytes), which no put committed",
			c.name, object.Version, object.Key, object.WriteID, object.Size)
	}
}

func (c *watcher) matchesKey(k *key) bool {
	return (k.group.bucket == c.bucket) && strings.HasSuffix(k.name, c.suffix)
}

// checkLastEvent returns errEventMissed if the watcher lacks the newest version of a present key.
func (c *watcher) checkLastEvent(k *key) error {
	expectedVersion := k.getNewestVersion()
	c.progressMutex.Lock()
	defer c.progressMutex.Unlock()
	lastVersion := c.progress.versionsByKey[k.name]
	if c.matchesKey(k) && (lastVersion < expectedVersion) {
		return fmt.Errorf("%w: the %s has version %d of %s, expected %d",
			errEventMissed, c.name, lastVersion, k.name, expectedVersion)
	}
	return nil
}

// waitForEvents waits up to longTimeout until every running watcher has the current versions of presentKeys.
// No object is deleted at its retirement before that, so a missed event is still missing at the end of the run.
func (w *Workload) waitForEvents(presentKeys []*key) error {
	deadline := time.Now().Add(longTimeout)
	for _, member := range w.watchers.members {
		for _, k := range presentKeys {
			for (w.watchers.ctx.Err() == nil) && !w.HasViolation() {
				err := member.checkLastEvent(k)
				if err == nil {
					break
				}
				if time.Now().After(deadline) {
					return err
				}
				time.Sleep(watchPollInterval)
			}
		}
	}
	return nil
}
