// Package workload drives a cluster with every kind of client call, records each call and
// reply, and checks them. It runs alike in real and in simulated time.
package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/history"
)

// MaxHoldFactor bounds a slow read in read leases, and a held commit in stage timeouts.
const MaxHoldFactor = 3

// Options describes a workload.
type Options struct {
	Seed uint64
	// Nobody else may write under Prefix. The names of the run's own buckets are derived from both.
	Bucket, Prefix  string
	ClientNames     []string
	NewClientConfig func(clientName string) client.Config
	S3Endpoints     []*url.URL
	Settings        config.Settings
	WorkerCount     int
	// ThinkTime is a worker's mean pause between calls, except during a burst.
	ThinkTime time.Duration
	// ColdGroupCount bounds the groups of 8 keys that are kept after their turn as hot keys.
	ColdGroupCount int
	// MayBeUnreadable reports whether more than m storage servers may have failed a read that began at start.
	MayBeUnreadable func(start time.Time) bool
	// MayHaveDrainedDisk reports whether a disk may have been draining or replaced since a time,
	// which expires its staged data.
	MayHaveDrainedDisk func(since time.Time) bool
	// AuditsReads makes two of the busy buckets record their reads, for CheckReadAudit.
	AuditsReads bool
	// OutputDirectory, if set, receives each history that has a violation, and holds the local files of runs.
	OutputDirectory string
}

// Workload is a set of running clients.
type Workload struct {
	recorder
	options     Options
	keys        keySpace
	buckets     bucketSet
	watchers    watcherSet
	undoClients []*undoClient
	runClients  []*runClient
	// localDirectory holds the directories that are published and downloaded.
	localDirectory string
	sessions       []atomic.Pointer[session]
	// Each of these bounds the calls of one kind that run beside the workers.
	slowReadSlots, heldPutSlots, waitSlots, sequenceSlots, retirementSlots chan struct{}

	wrongClocks    wrongClocks
	lastCommitTime atomic.Int64
	burstCallCount atomic.Int64
	// burstStarted is closed and replaced by each burst.
	burstStarted atomic.Pointer[chan struct{}]
	stopped      chan struct{}
	goroutines   sync.WaitGroup
}

// Start creates the buckets and starts the workers.
func Start(options Options) (*Workload, error) {
	newSlots := func() chan struct{} { return make(chan struct{}, max(options.WorkerCount/2, 8)) }
	w := &Workload{
		recorder: recorder{
			outputDirectory: options.OutputDirectory, violationCounts: map[history.Promise]int{},
			report: Report{Counts: map[string]int64{}},
		},
		options: options, keys: keySpace{prefix: options.Prefix, maxColdGroupCount: options.ColdGroupCount},
		sessions: make([]atomic.Pointer[session], len(options.ClientNames)), stopped: make(chan struct{}),
		slowReadSlots: newSlots(), heldPutSlots: newSlots(), waitSlots: newSlots(), retirementSlots: newSlots(),
		sequenceSlots: newSlots(), buckets: newBucketSet(options),
	}
	w.wrongClocks.faultCountsByName = map[string]int{}
	w.watchers.ctx, w.watchers.cancel = context.WithCancel(context.Background())
	w.keys.hotBuckets = w.buckets.listHotBuckets()
	w.burstStarted.Store(new(make(chan struct{})))
	for index := range w.sessions {
		err := w.KillClient(index)
		if err != nil {
			return nil, err
		}
	}
	err := w.createBuckets()
	if err == nil {
		w.localDirectory, err = os.MkdirTemp(options.OutputDirectory, "runs-")
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	random := rand.New(rand.NewPCG(options.Seed, math.MaxUint64))
	w.startWatchers(random)
	w.startUndoClients()
	w.startExpiryClients()
	w.startRunClients()
	w.startSparseRunClients()
	for index := range options.WorkerCount {
		w.goroutines.Go(func() { w.runWorker(rand.New(rand.NewPCG(options.Seed, uint64(index)+1))) })
	}
	for _, deleted := range []*bucket{w.buckets.writeOnce, w.buckets.recreated} {
		deleter := &bucketDeleter{Workload: w, random: forkRandom(random), bucket: deleted}
		w.goroutines.Go(deleter.run)
	}
	return w, nil
}

// StartBurst makes the workers issue callCount calls without a pause, so that a fault meets calls in progress.
func (w *Workload) StartBurst(callCount int64) {
	w.burstCallCount.Store(callCount)
	close(*w.burstStarted.Swap(new(make(chan struct{}))))
}

// GetLastCommitTime returns when a write last succeeded.
func (w *Workload) GetLastCommitTime() time.Time { return time.Unix(0, w.lastCommitTime.Load()) }

// Stop waits for the calls in progress. It abandons the held commits.
func (w *Workload) Stop() {
	close(w.stopped)
	w.goroutines.Wait()
}

// Close closes the clients. It requires Stop.
func (w *Workload) Close() {
	w.stopWatchers()
	for index := range w.sessions {
		w.sessions[index].Load().close()
	}
	w.removeLocalDirectory(w.localDirectory)
}

func (w *Workload) isStopped() bool {
	select {
	case <-w.stopped:
		return true
	default:
		return false
	}
}

// sleep reports whether the workload is still running.
func (w *Workload) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-w.stopped:
		return false
	}
}

// DrawLogUniform gives each order of magnitude in [low, high) the same probability.
func DrawLogUniform(random *rand.Rand, low, high time.Duration) time.Duration {
	return time.Duration(float64(low) * math.Pow(float64(high)/float64(low), random.Float64()))
}

func forkRandom(random *rand.Rand) *rand.Rand {
	return rand.New(rand.NewPCG(random.Uint64(), random.Uint64()))
}

func (w *Workload) runWorker(random *rand.Rand) {
	zipf := rand.NewZipf(random, zipfExponent, 1, keysPerGroup-1)
	for !w.isStopped() {
		burstStarted := *w.burstStarted.Load()
		if w.options.ThinkTime > 0 && w.burstCallCount.Add(-1) < 0 {
			select {
			case <-time.After(time.Duration(random.ExpFloat64() * float64(w.options.ThinkTime))):
			case <-burstStarted:
			case <-w.stopped:
				return
			}
		}
		k, isCold := w.keys.acquireKey(random, zipf)
		switch {
		case random.IntN(16) == 0 || (k.group.bucket == w.buckets.recreated && random.IntN(4) == 0):
			w.runLateRetry(random, k)
		case random.IntN(128) == 0:
			private := w.keys.newPrivateGroup(w.buckets.sequences)
			w.runBeside(random, w.sequenceSlots, private, func(random *rand.Rand) { w.runSequence(random, private) })
		case isCold:
			w.runRead(random, k, nil)
		default:
			w.runCall(random, k)
		}
		releaseKey(k)
		surplus := w.keys.takeSurplusGroup(random)
		if surplus != nil && !w.runBeside(random, w.retirementSlots, surplus, func(random *rand.Rand) {
			if w.retireGroup(random, surplus) != nil {
				w.keys.addColdGroup(surplus)
			}
		}) {
			w.keys.addColdGroup(surplus)
		}
	}
}

// runBeside runs task on its own goroutine, as a user of a group, unless slots is full.
func (w *Workload) runBeside(
	random *rand.Rand, slots chan struct{}, used *group, task func(*rand.Rand),
) (isStarted bool) {
	select {
	case slots <- struct{}{}:
	default:
		return false
	}
	used.userCount.Add(1)
	taskRandom := forkRandom(random)
	w.goroutines.Go(func() {
		task(taskRandom)
		used.userCount.Add(-1)
		<-slots
	})
	return true
}

func (w *Workload) runCall(random *rand.Rand, k *key) {
	draw := random.IntN(100)
	switch {
	case draw < 24:
		w.runWrite(random, w.newWrite(random, k, history.Put))
	case draw < 29:
		w.runWrite(random, w.newWrite(random, k, history.Delete))
	case draw < 30 && random.IntN(2) == 0:
		w.runTruncatedPut(random, w.newWrite(random, k, history.Put))
	case draw < 30:
		w.runHeldPut(random, w.newWrite(random, k, history.Put), -1)
	case draw < 32:
		// A rarely written key keeps a late commit's version until it is read.
		k = k.group.keys[random.IntN(keysPerGroup)]
		w.runBeside(random, w.heldPutSlots, k.group, func(random *rand.Rand) {
			w.runHeldPut(random, w.newWrite(random, k, history.Put), w.drawHold(random))
		})
	case draw < 34:
		w.runBeside(random, w.slowReadSlots, k.group, func(random *rand.Rand) { w.runSlowRead(random, k) })
	case draw < 36:
		w.runBeside(random, w.waitSlots, k.group, func(random *rand.Rand) { w.runWait(random, k) })
	case draw < 54:
		caller := w.pickSession(random)
		ctx, cancel := caller.newCallContext(random)
		defer cancel()
		switch {
		case draw == 53:
			w.readGroup(ctx, caller, k.group)
		case draw >= 40:
			w.statKey(ctx, caller.pickStore(random), k)
		case k.group.repeatsContent:
			// An S3 listing has no versions, and the sizes of this group identify no put.
			w.listPage(ctx, random, caller.native, k.group)
		default:
			w.listPage(ctx, random, caller.pickStore(random), k.group)
		}
	case draw < 66:
		w.runRead(random, k, &client.Range{
			Offset: random.Int64N(1 << (1 + random.IntN(17))), Length: 1 + random.Int64N(96<<10),
		})
	default:
		w.runRead(random, k, nil)
	}
}

// drawHold returns a delay well before the abort, around it, or well after it.
func (w *Workload) drawHold(random *rand.Rand) time.Duration {
	factors := [][2]float64{{0.05, 0.5}, {0.95, 1.2}, {1.2, 2}}[random.IntN(3)]
	return time.Duration(
		(factors[0] + random.Float64()*(factors[1]-factors[0])) * float64(w.options.Settings.StageTimeout.Duration),
	)
}
