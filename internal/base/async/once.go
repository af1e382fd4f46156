package async

import "sync"

// OnceValues is sync.OnceValues for a function that waits for the network. Concurrent callers block on a channel,
// because a goroutine that blocks on a mutex stops the simulated time of testing/synctest.
func OnceValues[T1, T2 any](compute func() (T1, T2)) func() (T1, T2) {
	computeOnce := sync.OnceValues(compute)
	lock := make(chan struct{}, 1)
	return func() (T1, T2) {
		lock <- struct{}{}
		defer func() { <-lock }()
		return computeOnce()
	}
}
