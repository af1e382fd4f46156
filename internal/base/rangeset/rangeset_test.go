package rangeset

import (
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const offsetCount = 7

// convertMask returns the set of the bit positions in mask.
func convertMask(mask uint) (set Set) {
	for offset := range uint32(offsetCount + 1) {
		if (mask>>offset&1 == 1) != (len(set)%2 == 1) {
			set = append(set, offset)
		}
	}
	return set
}

func TestOperationsAgreeWithBitMasks(t *testing.T) {
	for mask := range uint(1 << offsetCount) {
		set := convertMask(mask)
		require.NoError(t, set.Validate())
		require.EqualValues(t, bits.OnesCount(mask), set.CountBytes())
		for otherMask := range uint(1 << offsetCount) {
			other := convertMask(otherMask)
			require.Equal(t, convertMask(mask&^otherMask), set.Subtract(other))
			require.Equal(t, convertMask(mask&otherMask), set.Intersect(other))
			require.Equal(t, otherMask&^mask == 0, set.Contains(other))
			if len(other) != 2 {
				continue
			}
			remaining, hasChanged := slices.Clone(set).RemoveRange(other[0], other.CountBytes())
			require.True(t, slices.Equal(set.Subtract(other), remaining), "%v without %v is %v", set, other, remaining)
			require.Equal(t, mask&otherMask != 0, hasChanged)
			position, isFound := set.LocateRange(other[0], other.CountBytes())
			require.Equal(t, set.Contains(other), isFound)
			if isFound {
				require.EqualValues(t, bits.OnesCount(mask&(1<<other[0]-1)), position)
			}
		}
	}
}

func TestValidateRefusesOtherRepresentations(t *testing.T) {
	for _, set := range []Set{{1}, {1, 1}, {2, 1}, {0, 2, 2, 3}} {
		require.Error(t, set.Validate(), "set is %v", set)
	}
}
