package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	maxRacerCount = 4
	// maxRunTryCount bounds the repetitions of an interrupted command.
	maxRunTryCount = 3
	// waitTimeout outlasts the racing publishes.
	waitTimeout = 300 * time.Millisecond
)

// Repeating a path raises its probability. The paths are relative to the root of a runGroup.
var (
	// The second run has the first one's path as a prefix, but no removal of either covers the other.
	runPaths      = []string{"/4", "/42", "/4/nested"}
	weightedPaths = append([]string{"/4", "/4", "/4", "/4", "/4"}, runPaths...)
	removalPaths  = append([]string{"", "/4/" + dataDirectory}, weightedPaths...)
)

// runGroup is the runs below one root prefix, the two directories that are published to them, and the calls on them.
type runGroup struct {
	*Workload
	bucket *bucket
	root   string
	// directory holds the sources and the destinations.
	directory string
	sources   [2]runSource

	operationsMutex sync.Mutex
	operations      []history.RunOperation
}

func (w *Workload) newRunGroup(random *rand.Rand, parent *bucket) (*runGroup, error) {
	g := &runGroup{Workload: w, bucket: parent, root: fmt.Sprintf("%016x", random.Uint64())}
	g.directory = filepath.Join(w.localDirectory, g.root)
	first, second := w.drawRunFiles(random)
	var firstErr, secondErr error
	g.sources[0], firstErr = writeRunSource(filepath.Join(g.directory, "first"), first)
	g.sources[1], secondErr = writeRunSource(filepath.Join(g.directory, "second"), second)
	return g, errors.Join(firstErr, secondErr)
}

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// newRunCaller returns a random client's caller for a path below the root.
func (g *runGroup) newRunCaller(random *rand.Rand, path string, timeout time.Duration) (runCaller, context.CancelFunc) {
	caller := g.pickSession(random)
	ctx, cancel := context.WithTimeout(caller.ctx, timeout)
	return runCaller{runGroup: g, ctx: ctx, store: caller.native, prefix: g.root + path}, cancel
}

// raceCommands starts several commands within about the duration of one, and waits for them.
func (g *runGroup) raceCommands(random *rand.Rand) {
	if random.IntN(3) == 0 {
		g.raceRemovalWithCommit(random)
		return
	}
	var racers sync.WaitGroup
	for racerIndex := range 1 + random.IntN(maxRacerCount) {
		racerRandom := forkRandom(random)
		racers.Go(func() {
			time.Sleep(DrawLogUniform(racerRandom, time.Millisecond, 100*time.Millisecond))
			g.runCommand(racerRandom, filepath.Join(g.directory, fmt.Sprint("download-", racerIndex)))
		})
	}
	racers.Wait()
}

// raceRemovalWithCommit starts a removal during the last uploads of a publish, however fast the cluster is.
// The results are in the history.
func (g *runGroup) raceRemovalWithCommit(random *rand.Rand) {
	path := pickElement(random, weightedPaths)
	publisher, cancelPublisher := g.newRunCaller(random, path, longTimeout)
	defer cancelPublisher()
	remover, cancelRemover := g.newRunCaller(random, path, longTimeout)
	defer cancelRemover()
	_ = remover.removeRun(client.DeletePrefixOptions{})

	var removal sync.WaitGroup
	startRemoval := sync.OnceFunc(func() {
		removal.Go(func() { _ = remover.removeRun(client.DeletePrefixOptions{}) })
	})
	remainingFileCount := random.IntN(4)
	onProgress := func(progress client.Progress) {
		if progress.TotalFileCount-progress.DoneFileCount <= remainingFileCount {
			startRemoval()
		}
	}
	// Only a concurrency above 1 allows packs.
	options := client.PublishOptions{Concurrency: 1 + random.IntN(2), Progress: onProgress}
	_ = publisher.publishRun(g.sources[0], options)
	removal.Wait()
	_ = publisher.verifyManifestVersion(true)
}

func (g *runGroup) runCommand(random *rand.Rand, destination string) {
	path := pickElement(random, weightedPaths)
	source := g.sources[random.IntN(4)/3]
	draw := random.IntN(100)
	switch {
	case draw < 12:
		g.publishWhileWriting(random, path, source, destination+"-source")
	case draw < 14:
		g.abortRunUploads(random)
	case draw < 40:
		g.repeatCommand(random, path, func(caller runCaller, onProgress func(client.Progress)) error {
			return caller.publishRun(source, client.PublishOptions{Concurrency: random.IntN(3), Progress: onProgress})
		})
	case draw < 65:
		path = pickElement(random, removalPaths)
		g.repeatCommand(random, path, func(caller runCaller, onProgress func(client.Progress)) error {
			return caller.removeRun(client.DeletePrefixOptions{Progress: onProgress})
		})
	case draw < 75:
		g.repeatCommand(random, path, func(caller runCaller, onProgress func(client.Progress)) error {
			options := client.DownloadOptions{Progress: onProgress, WaitTimeout: time.Duration(draw%2) * waitTimeout}
			return caller.downloadRun(destination, options)
		})
	default:
		g.inspectRun(random, path, source)
	}
}

// repeatCommand interrupts one try in three, after a time or a number of files, and mostly repeats a failed one.
func (g *runGroup) repeatCommand(random *rand.Rand, path string, try func(runCaller, func(client.Progress)) error) {
	for range maxRunTryCount {
		timeout := longTimeout
		maxFileCount := len(runFilePaths) * len(runPaths)
		switch random.IntN(6) {
		case 0:
			timeout = DrawLogUniform(random, time.Millisecond, 200*time.Millisecond)
		case 1:
			maxFileCount = random.IntN(len(runFilePaths))
		}
		caller, cancel := g.newRunCaller(random, path, timeout)
		err := try(caller, func(progress client.Progress) {
			if progress.DoneFileCount > maxFileCount {
				cancel()
			}
		})
		cancel()
		if (err == nil) || errors.Is(err, client.ErrPreconditionFailed) || (random.IntN(4) == 0) || g.isStopped() {
			return
		}
	}
}

// inspectRun reads the files between two lookups of the manifest. The results are in the history.
func (g *runGroup) inspectRun(random *rand.Rand, path string, source runSource) {
	waiter, cancelWait := g.newRunCaller(random, path, waitTimeout)
	defer cancelWait()
	_ = waiter.lookUpManifest(pickElement(random, []history.Kind{history.Wait, history.Stat}))
	caller, cancel := g.newRunCaller(random, path, time.Second)
	defer cancel()
	switch random.IntN(5) {
	case 0:
		_ = caller.verifyRun(random.IntN(2) == 0)
	case 1:
		_ = caller.compareRun(source)
	case 2:
		caller.overwriteRunFile(pickElement(random, runFilePaths))
	default:
		for range 3 {
			_ = caller.getRunFile(pickElement(random, runFilePaths))
		}
	}
	_ = caller.lookUpManifest(history.Stat)
}

// callEachRun stops at the first error.
func (g *runGroup) callEachRun(random *rand.Rand, paths []string, call func(runCaller) error) error {
	timeout := longTimeout
	if g.bucket.mayLoseWrites {
		timeout += 2 * client.DefaultTimeout // A publish waits for the fragments of a file before it rewrites it.
	}
	for _, path := range paths {
		caller, cancel := g.newRunCaller(random, path, timeout)
		err := call(caller)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *runGroup) downloadRuns(random *rand.Rand) error {
	return g.callEachRun(random, runPaths, func(caller runCaller) error {
		return caller.downloadRun(filepath.Join(g.directory, "download"), client.DownloadOptions{})
	})
}

// removeRuns removes the root, and then looks for a file of each run.
func (g *runGroup) removeRuns(random *rand.Rand) error {
	err := g.callEachRun(random, []string{""}, func(caller runCaller) error {
		return caller.removeRun(client.DeletePrefixOptions{})
	})
	if err != nil {
		return err
	}
	return g.callEachRun(random, runPaths, func(caller runCaller) error {
		return caller.getRunFile(pickElement(random, runFilePaths))
	})
}

// retireRuns reads and removes the runs of a group that nobody else uses. After an error it may be called again.
func (g *runGroup) retireRuns(random *rand.Rand) error {
	err := g.downloadRuns(random)
	if err != nil {
		return err
	}
	return g.removeRuns(random)
}

// checkRuns checks the history of each run in operations, and deletes the local files.
func (g *runGroup) checkRuns(operations []history.RunOperation) {
	for _, path := range runPaths {
		run := history.Run{Prefix: g.root + path, IsWriteOnce: g.bucket.isWriteOnce, Operations: operations}
		violation := history.CheckRun(run, checkTimeout)
		if violation != nil {
			reportHistory(&g.recorder, "run "+run.Prefix, violation, g.operations)
		}
	}
	for _, operation := range operations {
		if operation.Result.IsDefinite() {
			g.countCheckedCalls(1)
		}
	}
	g.removeLocalDirectory(g.directory)
}
