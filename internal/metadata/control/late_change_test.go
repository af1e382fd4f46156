package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestRequestForCurrentValueRefusesLateChange(t *testing.T) {
	setters := map[string]func(d *draft, value bool, known *protocol.ClusterMap) error{
		"bucket": func(d *draft, value bool, known *protocol.ClusterMap) error {
			return d.updateBucket(&protocol.UpdateBucketRequest{
				BucketId: testBucketID, KnownEpoch: known.Epoch, IsRangeGuardDisabled: &value,
			}, nil, changeTime)
		},
		"settings": func(d *draft, value bool, known *protocol.ClusterMap) error {
			settings := known.Settings.CloneVT()
			settings.IsRebalancingPaused = value
			return d.updateSettings(settings)
		},
		"node": func(d *draft, value bool, known *protocol.ClusterMap) error {
			name := getRecord(d.Nodes, d.Disks[0].NodeId).Name
			if value {
				request := &protocol.DrainNodeRequest{Name: name, KnownEpoch: known.Epoch, IsForced: true}
				return d.drainNode(request, newObservation())
			}
			return d.cancelDrain(&protocol.CancelDrainRequest{NodeName: name, KnownEpoch: known.Epoch})
		},
		"disk": func(d *draft, value bool, known *protocol.ClusterMap) error {
			if value {
				request := &protocol.DrainDiskRequest{DiskId: 1, KnownEpoch: known.Epoch, IsForced: true}
				return d.drainDisk(request, newObservation())
			}
			return d.cancelDrain(&protocol.CancelDrainRequest{DiskId: 1, KnownEpoch: known.Epoch})
		},
	}
	for name, setValue := range setters {
		t.Run(name, func(t *testing.T) {
			f := newDrainFixture(t)
			require.NoError(t, f.createBucket(&protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{1}}))
			var known *protocol.ClusterMap
			for _, value := range []bool{false, true, false} {
				for range 2 {
					require.NoError(t, f.commit(func(d *draft) error {
						known = d.base
						return setValue(d, value, known)
					}))
				}
				epoch := f.Epoch()
				require.NoError(t, f.commit(func(d *draft) error { return setValue(d, value, known) }))
				require.Equal(t, epoch, f.Epoch(), "a duplicate request advances no epoch")
				err := f.commit(func(d *draft) error { return setValue(d, !value, known) })
				require.Equal(t, protocol.Code_PRECONDITION_FAILED, protocol.GetCode(err), "value=%t", value)
			}
			require.Equal(t, stateActive, f.Disk(1).State)
		})
	}
}

func TestBucketUpdateWaitsForDeletionInProgress(t *testing.T) {
	f := newDrainFixture(t)
	require.NoError(t, f.createBucket(&protocol.CreateBucketRequest{Name: "runs", RequestId: []byte{1}}))
	require.NoError(t, f.commit(func(d *draft) error {
		_, err := d.beginDeletion(testBucketID, d.base.Epoch)
		return err
	}))
	err := f.commit(func(d *draft) error {
		request := &protocol.UpdateBucketRequest{BucketId: testBucketID, KnownEpoch: d.base.Epoch}
		return d.updateBucket(request, nil, changeTime)
	})
	require.Equal(t, protocol.Code_UNAVAILABLE, protocol.GetCode(err))
}
