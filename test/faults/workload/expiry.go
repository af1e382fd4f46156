package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	expiryClientCount = 4
	expiryAge         = 20 * time.Second
	// minExpiryAge allows for a server's clock that is wrong by too little to be corrected.
	minExpiryAge = expiryAge * 3 / 4
)

// expiringPaths are the objects of one run, in the order of their puts. They must expire in the reverse order.
var expiringPaths = []string{"a/file", "a/" + client.ManifestName, client.ManifestName}

// expiringRun is a run in a bucket whose lifecycle rule has expiryAge.
type expiringRun struct {
	*Workload
	random *rand.Rand
	prefix string
	// putTimes holds the start of the put of each of expiringPaths.
	putTimes []time.Time
}

func (w *Workload) startExpiryClients() {
	for index := range uint64(expiryClientCount) {
		random := rand.New(rand.NewPCG(w.options.Seed, math.MaxUint64-1-undoClientCount-index))
		w.goroutines.Go(func() {
			for w.sleep(DrawLogUniform(random, expiryAge/100, expiryAge/4)) {
				run := &expiringRun{Workload: w, random: random, prefix: fmt.Sprintf("%016x/", random.Uint64())}
				if run.putObjects() {
					run.observeExpiry()
				}
			}
		})
	}
}

// putObjects reports whether the run was complete before any of its objects could be due.
func (r *expiringRun) putObjects() bool {
	for _, path := range expiringPaths {
		r.sleep(DrawLogUniform(r.random, expiryAge/20, expiryAge/4))
		r.putTimes = append(r.putTimes, time.Now())
		caller := r.pickSession(r.random)
		ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
		source := strings.NewReader(path)
		_, err := caller.native.Put(ctx, r.buckets.expiring.name, r.prefix+path, source, client.PutOptions{})
		cancel()
		if err != nil {
			return false
		}
	}
	return time.Since(r.putTimes[0]) < minExpiryAge
}

// observeExpiry looks up the objects until all are absent.
func (r *expiringRun) observeExpiry() {
	isAbsent := make([]bool, len(expiringPaths))
	for slices.Contains(isAbsent, false) && r.sleep(DrawLogUniform(r.random, expiryAge/100, expiryAge/8)) {
		for index, path := range expiringPaths {
			caller := r.pickSession(r.random)
			ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
			_, err := caller.native.Stat(ctx, r.buckets.expiring.name, r.prefix+path)
			cancel()
			if r.wrongClocks.wereSeveralWrongSince(r.putTimes[0]) {
				return
			}
			age := time.Since(r.putTimes[index])
			switch {
			case (err == nil) && slices.Contains(isAbsent[:index+1], true):
				r.AddViolation(history.Contract, "%s%s exists after it or one of its files has expired", r.prefix, path)
				return
			case errors.Is(err, client.ErrNotFound) && (age < minExpiryAge):
				r.AddViolation(history.Durability, "%s%s is absent after %s, but its lifecycle rule has the age %s",
					r.prefix, path, age, expiryAge)
				return
			case errors.Is(err, client.ErrNotFound):
				isAbsent[index] = true
			}
		}
	}
	if !slices.Contains(isAbsent, false) {
		r.countEvent("run expired")
	}
}

// removeExpiringBucket requires that no run is overdue, and then removes the rest. It requires Stop.
func (w *Workload) removeExpiringBucket() {
	caller := w.sessions[0].Load()
	dueTime := time.Now().Add(-expiryAge)
	err := w.retryFinalCall(func() error {
		isYoungByPrefix := map[string]bool{}
		for entry, err := range caller.native.List(caller.ctx, w.buckets.expiring.name, client.ListOptions{}) {
			if err != nil {
				return err
			}
			prefix, _, _ := strings.Cut(entry.Key, "/")
			isYoungByPrefix[prefix] = isYoungByPrefix[prefix] || entry.ModifiedAt.After(dueTime)
		}
		for prefix, isYoung := range isYoungByPrefix {
			if !isYoung {
				return fmt.Errorf("the run %s has not expired", prefix)
			}
		}
		return nil
	})
	if err != nil {
		w.AddViolation(history.Progress, "after the faults ended: %v", err)
	}
	w.removeBucket(w.buckets.expiring)
}
