package placement

import (
	"math/rand/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Subset holds the seed of a picker's draws for each fragment of a stripe. Picks with equal seeds return the same disks
// while those remain valid. With random seeds, each pick has the distribution of any other, and obeys the same rules.
type Subset [protocol.MaxStripeFragments]uint64

// NewSubset returns a random subset.
func NewSubset() *Subset {
	subset := &Subset{}
	for index := range subset {
		subset[index] = rand.Uint64()
	}
	return subset
}

// ReplaceFragment returns a copy of s with a new seed for fragmentIndex.
func (s *Subset) ReplaceFragment(fragmentIndex int) *Subset {
	replaced := *s
	replaced[fragmentIndex] = rand.Uint64()
	return &replaced
}

// PreferSubset returns a picker that draws with the seeds of subset, or p if that is nil. Call it after PreferClass.
func (p *Picker) PreferSubset(subset *Subset) *Picker {
	if (p == nil) || (subset == nil) {
		return p
	}
	seeded := *p
	seeded.spillPicker = p.spillPicker.PreferSubset(subset)
	seeded.subset = subset
	return &seeded
}

// getSeed returns a random seed if s is nil.
func (s *Subset) getSeed(fragmentIndex int) uint64 {
	if (s == nil) || (fragmentIndex >= len(s)) {
		return rand.Uint64()
	}
	return s[fragmentIndex]
}
