package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func (m *survivalModel) getRequiredZone() string {
	assessment, _ := m.getStatus()
	return assessment.Zone.RequiredLabel
}

func (m *survivalModel) drainWithoutForce(name string) error {
	return m.commit(func(d *draft) error { return d.drainNode(&protocol.DrainNodeRequest{Name: name}, m.observe(0)) })
}

func TestQuorumsFollowThePrimaryDomainAfterADrain(t *testing.T) {
	m := newLayoutFixture(t, 2, 2, "aaaabbbb", "aabb")
	require.Equal(t, "a", m.getRequiredZone())

	require.NoError(t, m.drainWithoutForce("storage-1"))
	m.converge()
	require.Equal(t, "b", m.getRequiredZone())
	require.ErrorContains(t, m.drainWithoutForce("storage-5"), `no longer survive the loss of each zone but "b"`)
}

func TestLostServersDoNotChangeThePrimaryDomain(t *testing.T) {
	m := newLayoutFixture(t, 2, 2, "aaaabbbb", "aabb")
	m.changeDraft(func(d *draft) {
		d.findNode("storage-1").State = stateLost
		d.findNode("storage-1").IsDown = true
		require.True(t, newBalancer(d, nil).primaryDomain.Contains(d.findNode("storage-2")))
	})
}

// Three domains have no majority, so the replicas stay evenly distributed.
func TestPrimaryDomainAttractsReplicasOnlyAmongTwo(t *testing.T) {
	for metadataZones, expected := range map[string]bool{"aabb": true, "aabc": false, "aaaa": false} {
		newLayoutFixture(t, 2, 2, "aaaabbbb", metadataZones).changeDraft(func(d *draft) {
			require.Equal(t, expected, newBalancer(d, nil).primaryDomain.AttractsReplicas, metadataZones)
		})
	}
}

func TestHalfQuorumChangesOnlyThroughAJointGroup(t *testing.T) {
	m := newLayoutFixture(t, 2, 2, "aaaabbbb", "abc")
	require.True(t, m.GetWitnessGroup().HasHalfQuorum)
	require.NoError(t, m.changeSettings(m.observe(0), func(s *protocol.Settings) { s.MaxFragmentsPerRack = 2 }))
	require.ErrorContains(t, m.drainWithoutForce("storage-1"), "the witnesses would lose their quorum")

	m.changeDraft(func(d *draft) {
		d.findNode("storage-1").State = stateDraining
		d.planWitnesses(m.observe(0))
	})
	sets := m.ListWitnessSets()
	require.Len(t, sets, 2)
	require.False(t, sets[0].HasHalfQuorum)
	require.True(t, sets[1].HasHalfQuorum)
}

func TestNoHalfQuorumBesideMetadataServersOfRevision4(t *testing.T) {
	m := newLayoutFixture(t, 2, 2, "aaaabbbb", "abc")
	m.changeDraft(func(d *draft) {
		d.Settings = d.Settings.CloneVT()
		d.Settings.Revision = protocol.Revision4
		require.False(t, d.chooseWitnesses(nil, m.observe(0)).HasHalfQuorum)
	})
}

// The third zone stores no fragments, so a stripe of 4+2 survives the loss of neither of the others.
func TestMetadataZoneDoesNotMakeAStripeSurviveAZone(t *testing.T) {
	for _, storageZones := range []string{"aaaabbbb", "aaaabbbbbb"} {
		m := newLayoutFixture(t, 4, 2, storageZones, "abc")
		set := m.ListWitnessSets()[0]
		require.False(t, set.HasHalfQuorum, storageZones)
		require.Equal(t, 3, len(set.NodeIDs)-set.GetQuorumSize(clustermap.MajorityQuorum), storageZones)
	}
}
