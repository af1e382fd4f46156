package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
)

// A save on 3 of 6 members need not share two members with a quorum of 4, until a transfer has copied it.
func TestWitnessQuorumChangesOnlyThroughAJointGroup(t *testing.T) {
	f := newMapFixture(t)
	setParityCount := func(parityCount uint32) {
		f.changeDraft(func(d *draft) { d.Settings.ParityFragmentCount = parityCount })
	}
	finishChange := func() {
		f.changeDraft(func(d *draft) { d.finishWitnessChange(d.getWitnessGroup().Epoch, false) })
	}
	listQuorumSizes := func() (sizes []int) {
		for _, set := range f.ListWitnessSets() {
			sizes = append(sizes, set.GetQuorumSize(clustermap.BasicQuorum))
		}
		return sizes
	}
	f.changeDraft(func(d *draft) { d.Settings.DataFragmentCount = 3 })
	setParityCount(3)
	f.addStorageNodes(6)
	f.plan(f.observeNodes(0))
	finishChange()
	require.Equal(t, []int{3}, listQuorumSizes())

	setParityCount(2)
	require.Equal(t, []int{3}, listQuorumSizes())
	f.plan(f.observeNodes(0))
	require.Equal(t, []int{4, 3}, listQuorumSizes())
	finishChange()
	require.Equal(t, []int{4}, listQuorumSizes())
}
