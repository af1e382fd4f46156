package workload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	runClientCount = 2
	// racesPerRunGroup keeps a history short enough for the search among its calls in doubt.
	racesPerRunGroup = 8
	// maxKeptRunGroupCount bounds the groups that a runClient retires only after the faults.
	maxKeptRunGroupCount = 6
	// minRunPause bounds the load of a runClient if the workers have no ThinkTime.
	minRunPause = 100 * time.Millisecond
)

// runClient races commands on one runGroup after another.
type runClient struct {
	*Workload
	random *rand.Rand
	// keptGroups holds the groups that it has not retired.
	keptGroups []*runGroup
}

func (w *Workload) startRunClients() {
	for index := range uint64(runClientCount) {
		stream := math.MaxUint64 - 1 - undoClientCount - expiryClientCount - index
		c := &runClient{Workload: w, random: rand.New(rand.NewPCG(w.options.Seed, stream))}
		w.runClients = append(w.runClients, c)
		w.goroutines.Go(c.runGroups)
	}
}

// pause waits until a burst starts at the latest, and reports whether the workload is still running.
func (c *runClient) pause() bool {
	select {
	case <-time.After(time.Duration(c.random.ExpFloat64() * float64(max(c.options.ThinkTime, minRunPause)))):
	case <-*c.burstStarted.Load():
	case <-c.stopped:
	}
	return !c.isStopped()
}

func (c *runClient) runGroups() {
	for groupCount := 0; !c.isStopped(); groupCount++ {
		parent := c.buckets.runs
		if groupCount%5 == 4 {
			parent = c.buckets.writeOnceRuns
		}
		g, err := c.newRunGroup(c.random, parent)
		if err != nil {
			c.AddViolation(history.Undecided, "create the directories of a run: %v", err)
			return
		}
		for raceCount := 0; (raceCount < racesPerRunGroup) && c.pause(); raceCount++ {
			g.raceCommands(c.random)
		}
		g.racePublishInPlace(forkRandom(c.random))
		isKept := (groupCount%4 == 0) && (len(c.keptGroups) < maxKeptRunGroupCount)
		if isKept || !c.retireBeforeStop(g) {
			c.keptGroups = append(c.keptGroups, g)
		}
	}
}

// retireBeforeStop gives up after a few tries, each of which lengthens the history.
func (c *runClient) retireBeforeStop(g *runGroup) (isRetired bool) {
	for tryCount := 0; (tryCount < maxRunTryCount) && c.pause(); tryCount++ {
		if g.retireRuns(c.random) == nil {
			g.checkRuns(g.operations)
			return true
		}
	}
	return false
}

// removeRunBuckets retires the remaining groups. It requires Stop.
func (w *Workload) removeRunBuckets() {
	for _, c := range w.runClients {
		for _, g := range c.keptGroups {
			w.requireFinalCall(func() error { return g.retireRuns(c.random) })
			g.checkRuns(g.operations)
		}
	}
	w.removeBucket(w.buckets.runs)
	w.removeBucket(w.buckets.writeOnceRuns)
}
