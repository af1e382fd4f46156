package namespace

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

// replyDelay exceeds each guaranteed delay. Unlike a delayed request, a delayed reply describes an old state.
const replyDelay = 500 * time.Millisecond

func (f *fixture) setReplyDelay(delay time.Duration) {
	for _, node := range f.cluster.ListNodes("") {
		f.cluster.Network.SetDelay(node.Config.Name, "reader", delay)
	}
}

// measureStaleness calls isStale continuously, and applyChange after changeDelay. It returns the time from the end of
// applyChange to the start of the last stale call.
func measureStaleness(changeDelay time.Duration, applyChange func(), isStale func() bool) time.Duration {
	var lastStaleTime time.Time
	var reader sync.WaitGroup
	deadline := time.Now().Add(changeDelay + 10*replyDelay)
	reader.Go(func() {
		for startTime := time.Now(); startTime.Before(deadline); startTime = time.Now() {
			if isStale() {
				lastStaleTime = startTime
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	time.Sleep(changeDelay)
	applyChange()
	changeTime := time.Now()
	reader.Wait()
	return lastStaleTime.Sub(changeTime)
}

// runInEachPhase gives test a new run, and a changeDelay for each fifth of a request's duration.
func runInEachPhase(t *testing.T, test func(f *fixture, prefix string, changeDelay time.Duration)) {
	runInCluster(t, func(f *fixture) {
		for phase := range time.Duration(5) {
			prefix := fmt.Sprintf("lab/%d", phase)
			f.publishRun(prefix, contents{"Data/1": ""})
			test(f, prefix, 10*replyDelay+phase*replyDelay/5)
			f.setReplyDelay(0)
		}
	})
}

func TestSlowRepliesDelayNoObjectBelowARun(t *testing.T) {
	runInEachPhase(t, func(f *fixture, prefix string, changeDelay time.Duration) {
		directory := f.requireEntry(prefix + "/Data")
		f.setReplyDelay(replyDelay)
		putObject := func() { f.putObject(prefix+"/Data/2", "", client.PutOptions{}) }
		require.LessOrEqual(f, measureStaleness(changeDelay, putObject, func() bool {
			entries, err := f.List(directory)
			assert.NoError(f, err)
			return len(entries) == 1
		}), 300*time.Millisecond)
	})
}

func TestSlowRepliesDelayNoRemovalOfTheMountedRun(t *testing.T) {
	runInEachPhase(t, func(f *fixture, prefix string, changeDelay time.Duration) {
		f.mountPrefix(prefix)
		f.requireEntry("Data")
		f.setReplyDelay(replyDelay)
		removeManifest := func() { f.deleteObject(prefix + "/manifest.json") }
		require.LessOrEqual(f, measureStaleness(changeDelay, removeManifest, func() bool {
			_, err := f.resolvePath("Data")
			if err != nil {
				assert.ErrorIs(f, err, ErrStale)
			}
			return err == nil
		}), 200*time.Millisecond)
	})
}

func TestSlowRepliesDelayNoRemovalOfARun(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 190 * time.Millisecond, replyDelay} {
		t.Run(delay.String(), func(t *testing.T) {
			runInEachPhase(t, func(f *fixture, prefix string, changeDelay time.Duration) {
				cache := newDentryCache(f)
				f.setReplyDelay(delay)
				removeManifest := func() { f.deleteObject(prefix + "/manifest.json") }
				require.LessOrEqual(f, measureStaleness(changeDelay, removeManifest, func() bool {
					_, err := cache.resolveCachedPath(prefix)
					return err == nil
				}), 200*time.Millisecond)
			})
		})
	}
}
