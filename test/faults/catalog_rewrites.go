package faults

import (
	"context"
	"math/rand/v2"
	"sync"
)

// planRecoding is a load, not a failure: it gives the other faults of its round rewrites to interrupt.
func (f *fault) planRecoding() {
	f.delay = 0
	f.duration = max(f.duration, f.maxShortDuration)
	random := rand.New(rand.NewPCG(f.random.Uint64(), 0))
	f.inject = func() error {
		ctx, cancel := context.WithCancel(context.Background())
		var recoding sync.WaitGroup
		recoding.Go(func() { f.workload.RunRecoding(ctx, random, f.maxShortDuration/8) })
		f.addUndo(func() error {
			cancel()
			recoding.Wait()
			return nil
		})
		return nil
	}
}
