package metadata

// Until the witness group exists, the term starts are saved on half of all storage servers. No transfer follows a
// change of those, so the leader saves them again. This file can be removed with the upgrade from v0.4.0.

import (
	"hash/maphash"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

type hashedView struct {
	view        *clustermap.View
	serversHash uint64
}

var storageServersSeed = maphash.MakeSeed()

// hashStorageServers changes when a storage server joins, restarts or is removed. It is 0 once the group exists.
func (t *termStartSaver) hashStorageServers(view *clustermap.View) uint64 {
	if view.HasWitnessGroup() {
		return 0
	}
	cached := t.hashedView.Load()
	if (cached != nil) && (cached.view == view) {
		return cached.serversHash
	}
	var hash maphash.Hash
	hash.SetSeed(storageServersSeed)
	for _, node := range view.ListWitnessMembers() {
		maphash.WriteComparable(&hash, [...]uint64{uint64(node.Id), node.StartId})
	}
	t.hashedView.Store(&hashedView{view: view, serversHash: hash.Sum64()})
	return hash.Sum64()
}

// renewTermStarts starts a save if a replica is behind and the storage servers have changed. It also removes the
// drained disks from report while a replica is behind, so that no server with term starts leaves. It never blocks.
func (t *termStartSaver) renewTermStarts(report *protocol.GroupReport) {
	view := t.router.View()
	if view.HasWitnessGroup() {
		return
	}
	shardID := report.GroupId
	current := termStartsSave{serversHash: t.hashStorageServers(view)}
	previous, _ := t.savedTerms.LoadOrStore(shardID, current)
	saved, _ := previous.(termStartsSave)
	status, _ := t.host.GetStatus(shardID)
	if hasOnlyHealthyReplicas(status) {
		if saved.serversHash != current.serversHash {
			t.savedTerms.CompareAndSwap(shardID, saved, current)
		}
		return
	}
	if len(report.Repair.GetDrainedDiskIds()) > 0 {
		report.Repair = report.Repair.CloneVT()
		report.Repair.DrainedDiskIds = nil
	}
	if saved.serversHash != current.serversHash {
		go func() { _ = t.saveTermStarts(shardID) }() // The next heartbeat repeats a failed save.
	}
}
