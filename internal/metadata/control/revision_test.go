package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// setRevision makes the cluster one that an earlier release has created.
func (f *mapFixture) setRevision(revision uint32) {
	f.changeDraft(func(d *draft) {
		d.Settings.Revision = revision
		for _, node := range d.Nodes {
			node.Revision = revision
		}
	})
}

func TestBucketChangesWaitForMigration(t *testing.T) {
	f := newMapFixture(t)
	bucket := f.createRunsBucket()
	f.setRevision(protocol.Revision0)
	err := f.createBucket(&protocol.CreateBucketRequest{Name: "other", RequestId: []byte{1}})
	require.ErrorContains(t, err, "not migrated yet")
	err = f.commit(func(d *draft) error {
		_, err := d.beginDeletion(bucket.Id, f.Epoch())
		return err
	})
	require.ErrorContains(t, err, "not migrated yet")
}

func TestRevisionRisesOnlyAfterEveryMetadataServerSupportsIt(t *testing.T) {
	f := newMapFixture(t)
	f.addStorageNodes(1)
	f.setRevision(protocol.Revision1)
	for nodeID := protocol.NodeID(1); nodeID <= 3; nodeID++ {
		require.Equal(t, protocol.Revision1, f.Settings().Revision)
		observed := newObservation()
		observed.nodes[nodeID] = nodeObservation{heartbeat: &protocol.HeartbeatRequest{Revision: protocol.Revision2}}
		f.plan(observed)
	}
	require.Equal(t, protocol.Revision2, f.Settings().Revision)

	olderNode := newMetadataNode(4, "")
	olderNode.Revision = protocol.Revision1
	_, err := f.send(f.newRegistration(olderNode))
	require.ErrorContains(t, err, "supports revision 1, but the cluster is at revision 2")

	settings := f.Settings().CloneVT()
	settings.Revision = protocol.Revision1
	settings.RepairDelayMs++
	require.NoError(t, f.commit(func(d *draft) error { return d.updateSettings(settings) }))
	require.Equal(t, protocol.Revision2, f.Settings().Revision)
}

func TestStorageServerOfRevision0IsRefused(t *testing.T) {
	f := newMapFixture(t)
	node := newStorageNode(1)
	node.Revision = protocol.Revision0
	_, err := f.send(f.newRegistration(node))
	require.ErrorContains(t, err, `node "storage-1" runs v0.1.0`)
	node.Revision = protocol.Revision1
	_, err = f.send(f.newRegistration(node))
	require.NoError(t, err)
}

func TestReportedBackupIsRecordedFromRevision3(t *testing.T) {
	f := newMapFixture(t)
	f.plan(newObservation())
	require.False(t, f.Group(protocol.ControlGroupID).HasBackup)
	observed := newObservation()
	observed.groupReports = map[protocol.GroupID]*protocol.GroupReport{0: {BackupAgeMs: 1}}
	for _, revision := range []uint32{protocol.Revision2, protocol.Revision3} {
		f.setRevision(revision)
		f.changeDraft(func(d *draft) { d.plan(observed) })
		require.Equal(t, revision == protocol.Revision3, f.Group(protocol.ControlGroupID).HasBackup)
	}
}
