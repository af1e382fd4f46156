package control

import (
	"testing"
	"time"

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
		{protocol.Revision5, 0, 3}, {protocol.Revision5, 2, 2}, {protocol.Revision4, 3, 2},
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
	require.ErrorContains(t, f.requestObjectLayout(4), "expected 1 to 3")
	require.NoError(t, f.requestObjectLayout(2))
	require.ErrorContains(t, f.requestObjectLayout(1), "never decreases")
	require.NoError(t, f.requestObjectLayout(0))
	require.Equal(t, protocol.ObjectLayout2, f.Settings().GetEffectiveObjectLayout())

	olderNode := newStorageNode(2)
	olderNode.Revision = protocol.Revision3
	_, err := f.send(f.newRegistration(olderNode))
	require.ErrorContains(t, err, "does not support the cluster's object_layout 2")
}

func TestObjectLayout3NeedsRevision5OnEveryNode(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(1)
	f.setRevision(protocol.Revision5)
	f.changeDraft(func(d *draft) {
		d.Settings.ObjectLayout = protocol.ObjectLayout2
		d.Nodes[len(d.Nodes)-1].Revision = protocol.Revision4
	})
	require.ErrorContains(t, f.requestObjectLayout(3), "needs v0.6.0 on every node")
	f.setRevision(protocol.Revision5)
	require.NoError(t, f.requestObjectLayout(3))

	olderNode := newStorageNode(2)
	olderNode.Revision = protocol.Revision4
	_, err := f.send(f.newRegistration(olderNode))
	require.ErrorContains(t, err, "does not support the cluster's object_layout 3; install v0.6.0")
}

// The versions of a key keep growing only if it stays in its shard.
func TestRecreatedBucketKeepsItsLayout(t *testing.T) {
	f := newMapFixture(t)
	f.changeDraft(func(d *draft) { d.Settings.ObjectLayout = protocol.ObjectLayout2 })
	createBucket := func(name string, requestID byte) protocol.BucketID {
		request := &protocol.CreateBucketRequest{Name: name, RequestId: []byte{requestID}, KnownEpoch: f.Epoch()}
		require.NoError(t, f.createBucket(request))
		return f.BucketByName(name).Id
	}
	require.Equal(t, protocol.BucketID(1), createBucket("runs", 1))
	require.NoError(t, f.commit(func(d *draft) error {
		d.Buckets[0].IsDeleted = true
		return nil
	}))
	require.NoError(t, f.requestObjectLayout(3))
	require.Equal(t, protocol.SiblingGroupFlag|2, createBucket("later", 2))
	require.Equal(t, protocol.BucketID(1), createBucket("runs", 3))
	require.Equal(t, protocol.SiblingGroupFlag|3, createBucket("last", 4))
}

// The lost map may have had a later layout than the surviving one.
func TestRecoverySkipsLostBucketIDsOfEitherLayout(t *testing.T) {
	for _, layout := range []uint32{protocol.ObjectLayout2, protocol.ObjectLayout3} {
		surviving := newTestGenesis(newTestSettings(4), "", "", "")
		surviving.Settings.ObjectLayout = layout
		target := surviving.Nodes[0]
		assignment := &protocol.GroupAssignment{GroupId: protocol.ControlGroupID, StoreId: target.StoreId}
		recovered, err := NewRecoveredMap(surviving, target, assignment, time.Unix(1, 0))
		require.NoError(t, err)
		d := newDraft(recovered)
		d.restoreBucket(protocol.SiblingGroupFlag|1, d.Epoch)
		id := d.getNextBucketID()
		require.Equal(t, layout == protocol.ObjectLayout3, id.HasSiblingGroups())
		require.Greater(t, id.GetSequence(), protocol.BucketID(skippedBucketIDCount))
	}
}
