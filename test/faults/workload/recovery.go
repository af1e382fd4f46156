package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	recoveryWriterCount = 8
	// A writer moves on to new keys or runs after this many calls or races, so that some stay as the copy has them.
	callsPerRecoveryGroup = 40
	racesPerRecoveryGroup = 3
	meanKeyPause          = 50 * time.Millisecond
	meanRacePause         = 400 * time.Millisecond
)

// RecoveryLoad writes keys and runs across the loss of a metadata majority. Its histories may lose writes, so it
// runs only while the rest of the Workload is stopped.
type RecoveryLoad struct {
	*Workload
	// Recovery is filled in by the caller, before it calls VerifyRecovery.
	Recovery history.Recovery

	bucket   *bucket
	random   *rand.Rand
	stopLoad context.CancelFunc
	writers  sync.WaitGroup

	groupsMutex sync.Mutex
	keyGroups   []*group
	runGroups   []*runGroup
}

// StartRecoveryLoad requires Stop, and a cluster without faults.
func (w *Workload) StartRecoveryLoad(random *rand.Rand) (*RecoveryLoad, error) {
	l := &RecoveryLoad{Workload: w, bucket: w.buckets.recovered, random: forkRandom(random)}
	err := w.sessions[0].Load().createBucketIfAbsent(l.bucket)
	if err != nil {
		return nil, err
	}
	var ctx context.Context
	ctx, l.stopLoad = context.WithCancel(context.Background())
	for range recoveryWriterCount {
		keyRandom := forkRandom(random)
		runRandom := forkRandom(random)
		l.writers.Go(func() { l.writeKeys(ctx, keyRandom) })
		l.writers.Go(func() { l.writeRuns(ctx, runRandom) })
	}
	recodingRandom := forkRandom(random)
	l.writers.Go(func() { l.recodeBuckets(ctx, recodingRandom, w.options.Settings.ReadLease.Duration, l.bucket) })
	return l, nil
}

// ReadClock returns a value between the calls that have returned and those that have not started.
func (l *RecoveryLoad) ReadClock() int64 { return l.clock.Add(1) }

func pauseRandomly(ctx context.Context, random *rand.Rand, mean time.Duration) (isRunning bool) {
	return async.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(mean))) == nil
}

func (l *RecoveryLoad) writeKeys(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		written := l.keys.newPrivateGroup(l.bucket)
		l.groupsMutex.Lock()
		l.keyGroups = append(l.keyGroups, written)
		l.groupsMutex.Unlock()
		for index := 0; (index < callsPerRecoveryGroup) && pauseRandomly(ctx, random, meanKeyPause); index++ {
			l.callKey(random, written.keys[random.IntN(1+random.IntN(keysPerGroup))])
		}
	}
}

func (l *RecoveryLoad) callKey(random *rand.Rand, k *key) {
	kind := pickElement(random, []history.Kind{history.Put, history.Put, history.Delete, history.Get})
	if kind == history.Get {
		l.runRead(random, k, nil)
		return
	}
	request := l.newWrite(random, k, kind)
	result := l.tryWrite(random, request)
	if result == history.Unknown {
		// The abort of a write that only a deposed leader has logged must outlast a recovery from that log.
		l.writers.Go(func() { l.resolveOnce(request) })
	}
}

func (l *RecoveryLoad) resolveOnce(request write) {
	caller := l.sessions[rand.IntN(len(l.sessions))].Load()
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout/2)
	defer cancel()
	_ = l.resolveWrite(ctx, caller.native, request.key, request.WriteID) // The result is in the history.
}

func (l *RecoveryLoad) writeRuns(ctx context.Context, random *rand.Rand) {
	for ctx.Err() == nil {
		g, err := l.newRunGroup(random, l.bucket)
		if err != nil {
			l.AddViolation(history.Undecided, "create the directories of a run: %v", err)
			return
		}
		l.groupsMutex.Lock()
		l.runGroups = append(l.runGroups, g)
		l.groupsMutex.Unlock()
		for index := 0; (index < racesPerRecoveryGroup) && pauseRandomly(ctx, random, meanRacePause); index++ {
			g.raceCommands(random)
		}
	}
}

// StopLoad waits for the calls in progress.
func (l *RecoveryLoad) StopLoad() {
	l.stopLoad()
	l.writers.Wait()
}

// callEachGroup requires that the calls succeed in a cluster without faults.
func (l *RecoveryLoad) callEachGroup(
	callKey func(*rand.Rand, *key) error, callRuns func(*rand.Rand, *runGroup) error,
) {
	var calls errgroup.Group
	calls.SetLimit(finalConcurrency)
	startCall := func(call func(*rand.Rand) error) {
		random := forkRandom(l.random)
		calls.Go(func() error {
			l.requireFinalCall(func() error { return call(random) })
			return nil
		})
	}
	for _, written := range l.keyGroups {
		for _, k := range written.keys {
			startCall(func(random *rand.Rand) error { return callKey(random, k) })
		}
	}
	for _, g := range l.runGroups {
		startCall(func(random *rand.Rand) error { return callRuns(random, g) })
	}
	_ = calls.Wait() // Failures are violations.
}

// VerifyRecovery resolves every write and reads every key and run. As an operator must, it removes those that a lost
// change has left unreadable. It requires StopLoad, and that no shard is searching for fragments.
func (l *RecoveryLoad) VerifyRecovery() { l.callEachGroup(l.verifyKey, l.verifyRuns) }

func (l *RecoveryLoad) verifyKey(random *rand.Rand, k *key) error {
	caller := l.pickSession(random)
	ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
	defer cancel()
	for _, request := range slices.Clone(k.operations) {
		if ((request.Kind != history.Put) && (request.Kind != history.Delete)) || !l.Recovery.MayLose(request) {
			continue
		}
		err := l.resolveWrite(ctx, caller.native, k, request.WriteID)
		if errors.Is(err, client.ErrWriteIDExpired) && (request.Result == history.Committed) {
			l.countEvent("acknowledged write unknown after recovery")
		} else if (err != nil) && !errors.Is(err, client.ErrWriteIDExpired) {
			return err
		}
	}
	err := l.readKey(random, k, time.Second)
	if !errors.Is(err, client.ErrUnreadable) {
		return err
	}
	info, statErr := caller.native.stat(ctx, k)
	if (statErr != nil) || !l.Recovery.MayHaveReclaimed(k.operations, info.Version) {
		return err
	}
	l.countEvent("object unreadable after recovery")
	result := l.deleteKey(ctx, caller.native, k)
	if result != history.Committed {
		return fmt.Errorf("the delete of %s has the result %s", k.name, result)
	}
	return nil
}

// readKey takes all of timeout if the object is unreadable.
func (l *RecoveryLoad) readKey(random *rand.Rand, k *key, timeout time.Duration) error {
	caller := l.pickSession(random)
	ctx, cancel := context.WithTimeout(caller.ctx, timeout)
	defer cancel()
	_, err := l.readObject(ctx, caller.native, k, nil)
	return err
}

// verifyRuns publishes each run again, which must leave it readable whatever was lost.
func (l *RecoveryLoad) verifyRuns(random *rand.Rand, g *runGroup) error {
	hasLostRemoval := slices.ContainsFunc(g.operations, func(operation history.RunOperation) bool {
		return (operation.Kind == history.Remove) && l.Recovery.MayLose(operation.Operation)
	})
	err := g.callEachRun(random, runPaths, func(caller runCaller) error {
		err := caller.verifyManifestVersion(hasLostRemoval)
		if (err != nil) || !slices.ContainsFunc(g.operations, func(operation history.RunOperation) bool {
			return (operation.Prefix == caller.prefix) && (operation.Kind == history.Publish)
		}) {
			return err
		}
		err = caller.publishRun(g.sources[0], client.PublishOptions{})
		switch {
		case errors.Is(err, client.ErrPreconditionFailed):
			return nil
		case err != nil:
			return err
		}
		return caller.verifyRun(false)
	})
	if (err != nil) || !hasLostRemoval {
		return err
	}
	return g.removeRuns(random)
}

// RetireLoad reads everything once more, checks the histories, and deletes the bucket. It requires VerifyRecovery.
func (l *RecoveryLoad) RetireLoad() {
	l.callEachGroup(
		func(random *rand.Rand, k *key) error { return l.readKey(random, k, longTimeout) },
		func(random *rand.Rand, g *runGroup) error { return g.retireRuns(random) },
	)
	for _, written := range l.keyGroups {
		l.checkGroupWith(written, l.Recovery.CheckKey)
	}
	for _, g := range l.runGroups {
		g.checkRuns(l.Recovery.ConvertRunHistory(g.operations))
	}
	l.removeBucket(l.bucket)
}
