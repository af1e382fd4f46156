package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/test/history"
)

// ObjectSet is a group of keys that a fault writes at one step and reads at a later one.
type ObjectSet struct {
	workload       *Workload
	group          *group
	committedCount atomic.Int64
}

// PutStripedObjects tries once to put a full stripe in each key of a new set, which the caller must release.
func (w *Workload) PutStripedObjects(random *rand.Rand) *ObjectSet {
	set := &ObjectSet{workload: w, group: w.keys.newPrivateGroup(w.buckets.shared)}
	settings := w.options.Settings
	size := int64(settings.InlineLimit) + int64(settings.DataFragments)*int64(settings.MinFragmentSize)
	var puts sync.WaitGroup
	for _, k := range set.group.keys {
		caller := w.pickSession(random)
		puts.Go(func() {
			ctx, cancel := context.WithTimeout(caller.ctx, longTimeout)
			defer cancel()
			operation := history.Operation{Kind: history.Put, WriteID: caller.native.NewWriteID(), Size: size}
			result := w.sendWrite(ctx, caller.native, write{key: k, Operation: operation})
			if result == history.Committed {
				set.committedCount.Add(1)
			}
		})
	}
	puts.Wait()
	return set
}

// IsComplete reports whether every put has committed.
func (s *ObjectSet) IsComplete() bool { return s.committedCount.Load() == keysPerGroup }

// ReadObjects gets and verifies each key, and returns the first error.
func (s *ObjectSet) ReadObjects(ctx context.Context) error {
	for _, k := range s.group.keys {
		_, err := s.workload.readObject(ctx, s.workload.sessions[0].Load().native, k, nil)
		if err != nil {
			return err
		}
	}
	return nil
}

// Release passes the keys to the workers, which read and retire them like any others.
func (s *ObjectSet) Release() { s.workload.keys.addColdGroup(s.group) }
