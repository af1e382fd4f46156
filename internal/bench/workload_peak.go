package bench

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
)

const (
	abandonedFraction  = 0.01
	lateCommitFraction = 0.001
	// createdKeyCount is how many newer keys are created before a created key is deleted.
	createdKeyCount = 2000
	maxMixWeight    = 10_000
)

// sizeClass is a key set with its share of the operations.
type sizeClass struct {
	*keySet
	fraction         float64
	putKind, getKind operationKind
}

// traffic is the state of peak and mixed-size.
type traffic struct {
	classes     []sizeClass
	createdKeys chan string
	lateCommits sync.WaitGroup
}

type trafficOperation func(*traffic, *worker, sizeClass)

var trafficOperations = map[string]trafficOperation{
	"put": (*traffic).put, "create": (*traffic).create, "get": (*traffic).get, "stat": (*traffic).stat,
	"absent": (*traffic).statAbsent, "list": (*traffic).list, "delete": (*traffic).putAndDelete,
}

func validateMix(mix map[string]int) error {
	for name, weight := range mix {
		if trafficOperations[name] == nil || weight < 1 || weight > maxMixWeight {
			return fmt.Errorf("mix has %s=%d, expected a weight from 1 to %d for one of %s",
				name, weight, maxMixWeight, strings.Join(slices.Sorted(maps.Keys(trafficOperations)), ", "))
		}
	}
	return nil
}

func runPeak(g *generator) error {
	size := int64(g.Size)
	return g.runTraffic(sizeClass{newKeySet("small/", g.KeyCount, size, size), 1, kindPut, kindGet})
}

// runColdPeak picks keys uniformly, so that no cache smaller than the data set is effective.
func runColdPeak(g *generator) error {
	size := int64(g.Size)
	keys := &keySet{prefix: "small/", count: g.KeyCount, minSize: size, maxSize: size}
	return g.runTraffic(sizeClass{keys, 1, kindPut, kindGet})
}

// runMixedSize picks the size class first, so that the popularity of a large key cannot distort the mix.
func runMixedSize(g *generator) error {
	size := int64(g.Size)
	return g.runTraffic(
		sizeClass{newKeySet("small/", g.KeyCount, size, 4*size), 0.95, kindPut, kindGet},
		sizeClass{newKeySet("medium/", max(1, g.KeyCount/20), 4*size, 128*size), 0.0499, kindLargePut, kindLargeGet},
		sizeClass{
			newKeySet("large/", max(1, g.KeyCount/10_000), 1526*size, 4096*size), 0.0001, kindLargePut, kindLargeGet,
		},
	)
}

func (g *generator) runTraffic(classes ...sizeClass) error {
	t := &traffic{classes: classes, createdKeys: make(chan string, max(1, g.getShare(createdKeyCount)))}
	var weighted []trafficOperation
	for name, weight := range g.Mix {
		weighted = append(weighted, slices.Repeat([]trafficOperation{trafficOperations[name]}, weight)...)
	}
	for _, class := range classes {
		err := g.load(class.keySet)
		if err != nil {
			return err
		}
	}
	err := g.measure(g.Warmup, g.Duration, func(w *worker) bool {
		weighted[w.random.IntN(len(weighted))](t, w, t.pickClass(w))
		return true
	})
	t.lateCommits.Wait()
	err = errors.Join(err, g.waitForAll())
	if err != nil {
		return err
	}
	for _, class := range classes {
		err := g.readBack(class.keySet)
		if err != nil {
			return err
		}
	}
	return g.forEach(len(t.createdKeys), exchangeConcurrency, func(w *worker, _ int) error {
		w.readBack(<-t.createdKeys)
		return nil
	})
}

func (t *traffic) pickClass(w *worker) sizeClass {
	remaining := w.random.Float64()
	for _, class := range t.classes {
		remaining -= class.fraction
		if remaining < 0 {
			return class
		}
	}
	return t.classes[0]
}

func (t *traffic) put(w *worker, class sizeClass) { t.write(w, class, w.random.IntN(2) == 0) }

// create is a put that never overwrites.
func (t *traffic) create(w *worker, class sizeClass) { t.write(w, class, true) }

func (t *traffic) write(w *worker, class sizeClass, isNew bool) {
	key := class.pickKey()
	size := class.pickSize()
	if isNew {
		key = newUniqueKey("created/")
	}
	draw := w.random.Float64()
	switch {
	case draw < abandonedFraction:
		w.record(kindAbandonedPut, size, w.pickStore().abandon(w.ctx, key, payload.NewValue(key, size).NewReader()))
	case draw < abandonedFraction+lateCommitFraction && len(w.LateCommitDelays) > 0:
		late := w.newWorker()
		t.lateCommits.Go(func() { late.commitLate(size) })
	default:
		err := w.put(key, size, client.Condition{})
		w.record(class.putKind, size, err)
		if isNew && err == nil {
			t.addCreatedKey(w, key)
		}
	}
}

// addCreatedKey queues a key, and deletes the oldest ones if the queue is full.
func (t *traffic) addCreatedKey(w *worker, key string) {
	var expiredKeys []string
	for isQueued := false; !isQueued; {
		select {
		case t.createdKeys <- key:
			isQueued = true
		default:
			select {
			case oldest := <-t.createdKeys:
				expiredKeys = append(expiredKeys, oldest)
			default:
			}
		}
	}
	for _, expired := range expiredKeys {
		w.record(kindCleanupDelete, 0, w.pickStore().remove(w.ctx, expired))
	}
}

func (*traffic) get(w *worker, class sizeClass) {
	content, _, err := w.get(class.pickKey())
	w.record(class.getKind, content.Size, err)
}

func (*traffic) stat(w *worker, class sizeClass) {
	key := class.pickKey()
	size, err := w.pickStore().stat(w.ctx, key)
	if err == nil && (size < class.minSize || size > class.maxSize) {
		err = fmt.Errorf("%w: size is %d", payload.ErrWrongContent, size)
	}
	w.record(kindStat, 0, w.checkReadError(key, err))
}

func (*traffic) statAbsent(w *worker, _ sizeClass) {
	w.record(kindStat, 0, w.checkAbsent(newUniqueKey("absent/")))
}

func (*traffic) list(w *worker, class sizeClass) {
	afterIndex := w.random.IntN(max(1, class.count-client.MaxPageSize))
	keys, err := w.pickStore().list(w.ctx, class.prefix, class.getKey(afterIndex))
	w.record(kindList, 0, err)
	isExpected := len(keys) == min(client.MaxPageSize, class.count-afterIndex-1)
	for index, key := range keys {
		isExpected = isExpected && key == class.getKey(afterIndex+1+index)
	}
	if err == nil && !isExpected {
		w.reportViolation(fmt.Errorf(
			"the %d keys listed after %s are not the expected ones", len(keys), class.getKey(afterIndex),
		))
	}
}

func (*traffic) putAndDelete(w *worker, class sizeClass) {
	key := newUniqueKey("deleted/")
	size := class.pickSize()
	err := w.put(key, size, client.Condition{})
	w.record(class.putKind, size, err)
	err = w.pickStore().remove(w.ctx, key)
	w.record(kindDelete, 0, err)
	if err == nil {
		w.record(kindStat, 0, w.checkAbsent(key))
	}
}

// commitLate stages a new key and commits it after a delay. The object must then
// be either readable or, if the commit was refused, absent.
func (w *worker) commitLate(size int64) {
	key := newUniqueKey("late/")
	content := payload.NewValue(key, size)
	start := w.getTime()
	staged, err := w.pickStore().(nativeStore).stage(w.ctx, key, content.NewReader())
	if err == nil {
		// The jitter spreads a delay that equals stage_timeout over both sides of the abort.
		delay := w.LateCommitDelays[w.random.IntN(len(w.LateCommitDelays))]
		err = async.Sleep(w.ctx, time.Duration(float64(delay)*(0.9+0.2*w.random.Float64())))
	}
	if err == nil {
		_, err = staged.Commit(w.ctx, client.CommitOptions{})
		w.addWrite(content, start, err)
	}
	switch {
	case err == nil:
		w.addCount("late_commit_count", 1)
		// A wrong deletion would follow the commit, so give it time to happen.
		err = async.Sleep(w.ctx, 10*time.Second)
		if err == nil {
			_, _, err = w.get(key)
		}
	case errors.Is(err, client.ErrAttemptExpired):
		w.addCount("refused_late_commit_count", 1)
		err = w.checkAbsent(key)
	}
	if err != nil {
		w.reportError(err)
	}
}
