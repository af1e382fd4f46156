package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestWitnessQuorumsIntersectAndTolerateFailures(t *testing.T) {
	for parityCount := range 8 {
		for size := 1; size <= 20; size++ {
			set := NewWitnessSet(make([]protocol.NodeID, size), uint32(parityCount))
			basicSize := set.GetQuorumSize(BasicQuorum)
			majoritySize := set.GetQuorumSize(MajorityQuorum)
			require.Greater(t, basicSize+majoritySize, size)
			require.LessOrEqual(t, basicSize, majoritySize)
			require.GreaterOrEqual(t, size-basicSize, min(parityCount, size/2))
			require.GreaterOrEqual(t, size-majoritySize, min(parityCount, (size-1)/2))
			if (size >= 2*parityCount+4) && (size%2 == 0) {
				halved := set.ApplyHalfQuorum(true)
				require.Equal(t, size/2, halved.GetQuorumSize(BasicQuorum))
				require.Equal(t, 2, halved.GetQuorumSize(BasicQuorum)+halved.GetQuorumSize(MajorityQuorum)-size)
				require.GreaterOrEqual(t, size-halved.GetQuorumSize(MajorityQuorum), parityCount)
			}
			if size >= 2*parityCount+2 {
				require.GreaterOrEqual(t, 2*basicSize-size, 2, "size %d, m = %d", size, parityCount)
			}
		}
	}
}
