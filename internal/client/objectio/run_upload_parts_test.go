package objectio

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestAppendsNeverExceedThePartLimit(t *testing.T) {
	const stripeBytes = 4 << 20
	stored := map[uint32]*protocol.Part{}
	// Each append is the smallest that can keep the last part, which maximizes their number.
	for size := int64(1); size < protocol.MaxObjectBytes; {
		plan := planParts(stored, size, stripeBytes)
		require.LessOrEqual(t, len(plan), MaxPartCount)
		last := plan[len(plan)-1]
		require.Equal(t, size, last.offset+last.size)
		require.Len(t, stored, len(plan)-1, "an append of size %d has changed a stored part", last.size)
		stored[last.number] = &protocol.Part{Size: uint64(last.size)}
		if len(plan) < maxShortPartNumber {
			size++
		} else {
			size += min(max(minGrowingPartBytes, size/partGrowthDivisor), computeFullPartBytes(size, stripeBytes))
		}
	}
}

func TestShortPartsAreMergedAfterTheLimit(t *testing.T) {
	stored := map[uint32]*protocol.Part{}
	for number := range uint32(maxShortPartNumber + 1) {
		stored[number+1] = &protocol.Part{Size: 10}
	}
	plan := planParts(stored, 10*(maxShortPartNumber+2), 4<<20)
	require.Equal(t, []partRange{{number: maxShortPartNumber + 1, offset: 10 * maxShortPartNumber, size: 20}},
		plan[maxShortPartNumber:])
}
