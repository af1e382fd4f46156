package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	// Beyond maxOpenSurgeCallCount, the calls of a surge are skipped.
	maxOpenSurgeCallCount = 4096
	// surgeCallsPerOverwrite keeps a version current for long enough that its fragments become hot.
	surgeCallsPerOverwrite = 2000
)

// RunSurge starts callsPerSecond calls for duration, in an open loop. Most get one striped object from one client, so
// the servers publish lookup routes and fill caches. The other clients call too seldom to know of either.
func (w *Workload) RunSurge(random *rand.Rand, callsPerSecond int, duration time.Duration) {
	hotGroup := w.keys.newPrivateGroup(w.buckets.shared)
	busySession := &w.sessions[random.IntN(len(w.sessions))]
	var calls errgroup.Group
	calls.SetLimit(maxOpenSurgeCallCount)
	startTime := time.Now()
	for callIndex := 0; time.Since(startTime) < duration; callIndex++ {
		dueTime := startTime.Add(time.Duration(callIndex) * time.Second / time.Duration(callsPerSecond))
		time.Sleep(time.Until(dueTime))
		caller := busySession.Load()
		if random.IntN(500) == 0 {
			caller = w.pickSession(random)
		}
		callRandom := forkRandom(random)
		calls.TryGo(func() error {
			w.runSurgeCall(callRandom, caller, hotGroup, callIndex)
			return nil
		})
	}
	_ = calls.Wait() // The results are in the history.
	w.keys.addColdGroup(hotGroup)
}

func (w *Workload) runSurgeCall(random *rand.Rand, caller *session, hotGroup *group, callIndex int) {
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
	defer cancel()
	target := caller.native
	// Servers that share a host publish no routes, so some lookups take random paths.
	target.followsRoutes = random.IntN(4) > 0
	putObject := func(k *key, minSize int64) {
		size := minSize + random.Int64N(contendedSizeSpread)
		operation := history.Operation{Kind: history.Put, WriteID: target.NewWriteID(), Size: size}
		w.sendWrite(ctx, target, write{key: k, Operation: operation})
	}
	minStripedSize := int64(w.options.Settings.InlineLimit) + 1
	switch {
	case callIndex%surgeCallsPerOverwrite == 0:
		putObject(hotGroup.keys[0], minStripedSize)
	case random.IntN(50) == 0:
		putObject(hotGroup.keys[1+random.IntN(keysPerGroup-1)], minStripedSize*random.Int64N(2))
	default:
		_, _ = w.readObject(ctx, target, hotGroup.keys[0], nil) // The result is in the history.
	}
}
