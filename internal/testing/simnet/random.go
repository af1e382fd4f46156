package simnet

import (
	"math/rand/v2"
	"sync"
	"time"
)

// Random draws the losses and delays of a test network. It is safe for concurrent use.
// A seed repeats the sequence of draws, but not the order in which goroutines take them.
type Random struct {
	*rand.Rand
	source *lockedSource
}

type lockedSource struct {
	mutex     sync.Mutex
	seed      uint64
	generator rand.PCG
}

func (s *lockedSource) Uint64() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.generator.Uint64()
}

// NewRandom returns a generator at the start of the sequence of seed.
func NewRandom(seed uint64) Random {
	source := new(lockedSource)
	random := Random{rand.New(source), source}
	random.SetSeed(seed)
	return random
}

// SetSeed starts the sequence of seed, unless that is the current seed.
func (r Random) SetSeed(seed uint64) {
	r.source.mutex.Lock()
	defer r.source.mutex.Unlock()
	if seed != r.source.seed {
		r.source.seed = seed
		r.source.generator.Seed(seed, 0)
	}
}

// DrawDuration returns a duration in [0, limit).
func (r Random) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(r.Int64N(int64(limit)))
}

// DrawRetransmissionDelay returns the time until TCP delivers a segment whose transmissions are each lost with
// lossProbability. The retransmission timeout doubles with each loss.
func (r Random) DrawRetransmissionDelay(lossProbability float64) (delay time.Duration) {
	const minTimeout, maxTimeout = 50 * time.Millisecond, 2 * time.Second
	if lossProbability == 0 {
		return 0
	}
	for timeout := minTimeout; (timeout <= maxTimeout) && (r.Float64() < lossProbability); timeout *= 2 {
		delay += timeout
	}
	return delay
}
