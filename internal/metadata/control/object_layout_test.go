package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (f *mapFixture) requestObjectLayout(layout uint32) error {
	settings := f.Settings().CloneVT()
	settings.ObjectLayout = layout
	return f.commit(func(d *draft) error { return d.updateSettings(settings) })
}

func TestNewClusterHasLatestLayoutThatItsServersSupport(t *testing.T) {
	for _, test := range []struct{ revision, configured, expected uint32 }{
		{protocol.Revision4, 0, 2}, {protocol.Revision4, 1, 1}, {protocol.Revision3, 0, 1}, {protocol.Revision3, 2, 1},
	} {
		settings := newTestSettings(1)
		settings.ObjectLayout = test.configured
		node := newMetadataNode(1, "")
		node.Revision = test.revision
		genesis := NewGenesis(settings, []*protocol.Node{node}, &protocol.AccessKey{})
		require.Equal(t, test.expected, genesis.Settings.ObjectLayout, "%+v", test)
	}
}

func TestObjectLayoutRisesOnlyWithEveryNodeAndNeverFalls(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(1)
	f.setRevision(protocol.Revision4)
	setStorageRevision := func(revision uint32) {
		f.changeDraft(func(d *draft) { d.Nodes[len(d.Nodes)-1].Revision = revision })
	}
	f.changeDraft(func(d *draft) { d.Settings.ObjectLayout = 0 })
	setStorageRevision(protocol.Revision3)
	require.ErrorContains(t, f.requestObjectLayout(2), newStorageNode(1).Name)
	require.NoError(t, f.requestObjectLayout(1))
	require.Equal(t, protocol.ObjectLayout1, f.Settings().GetEffectiveObjectLayout())

	setStorageRevision(protocol.Revision4)
	require.ErrorContains(t, f.requestObjectLayout(3), "expected 1 or 2")
	require.NoError(t, f.requestObjectLayout(2))
	require.ErrorContains(t, f.requestObjectLayout(1), "never decreases")
	require.NoError(t, f.requestObjectLayout(0))
	require.Equal(t, protocol.ObjectLayout2, f.Settings().GetEffectiveObjectLayout())

	olderNode := newStorageNode(2)
	olderNode.Revision = protocol.Revision3
	_, err := f.send(f.newRegistration(olderNode))
	require.ErrorContains(t, err, "does not support the cluster's object_layout 2")
}
