package stripeio

import (
	"bytes"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (f *fixture) stageWithWholeFragment(size int) (*protocol.Stripe, []byte) {
	clusterMap := f.transfer.router.View().Delta(0).CloneVT()
	clusterMap.Epoch++
	clusterMap.Settings.Epoch = clusterMap.Epoch
	clusterMap.Settings.ObjectLayout = protocol.ObjectLayout2
	clusterMap.Settings.Revision = protocol.Revision4
	f.transfer.router.Install(clusterMap)
	stripe, data := f.stageData(size)
	require.True(f.t, stripe.IsFirstFragmentWhole)
	return stripe, data
}

func TestWholeFragmentServesAReadAlone(t *testing.T) {
	runWithServers(t, func(f *fixture) {
		stripe, data := f.stageWithWholeFragment(64 << 10)
		require.Equal(t, 20, f.countRequests(func() {
			for range 20 {
				f.requireRange(stripe, data, 0, len(data))
			}
		}))
	})
}

func TestStripeWithWholeFragmentSurvivesAnyTwoLosses(t *testing.T) {
	for _, size := range []int{64 << 10, 90_001} {
		for lost := range protocol.FragmentSet(1 << 4) {
			if bits.OnesCount(uint(lost)) > 2 {
				continue
			}
			runWithServers(t, func(f *fixture) {
				stripe, data := f.stageWithWholeFragment(size)
				var originals [][]byte
				for index := range stripe.DiskIds {
					stored := f.getFragment(stripe, index)
					originals = append(originals, bytes.Clone(stored.data))
					if lost.HasIndex(index) {
						stored.data[len(stored.data)-1] ^= 1
					}
				}
				for _, bounds := range [][2]int{{0, size}, {10, 20}, {size - 20, size}, {100, size - 100}} {
					f.requireRange(stripe, data, bounds[0], bounds[1])
				}
				for index, original := range originals {
					rebuilt, err := f.transfer.ReadFragments(f.t.Context(), stripe, []int{index})
					require.NoError(f.t, err)
					require.True(f.t, bytes.Equal(original, rebuilt[0].Bytes), "fragment %d without %b", index, lost)
				}
			})
		}
	}
}
