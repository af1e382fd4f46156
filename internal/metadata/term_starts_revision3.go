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
func (a *abortTerms) hashStorageServers(view *clustermap.View) uint64 {
	if view.HasWitnessGroup() {
		return 0
	}
	cached := a.hashedView.Load()
	if (cached != nil) && (cached.view == view) {
		return cached.serversHash
	}
	var hash maphash.Hash
	hash.SetSeed(storageServersSeed)
	for _, node := range view.ListWitnessMembers() {
		maphash.WriteComparable(&hash, [...]uint64{uint64(node.Id), node.StartId})
	}
	a.hashedView.Store(&hashedView{view: view, serversHash: hash.Sum64()})
	return hash.Sum64()
}

// renewTermStarts starts a save if a replica is behind and the storage servers have changed. It also removes the
// drained disks from report while a replica is behind, so that no server with term starts leaves. It never blocks.
func (s *Server) renewTermStarts(report *protocol.GroupReport) {
	view := s.options.Router.View()
	if view.HasWitnessGroup() {
		return
	}
	shardID := report.GroupId
	current := termStartsSave{serversHash: s.abortTerms.hashStorageServers(view)}
	previous, _ := s.abortTerms.savedTerms.LoadOrStore(shardID, current)
	saved, _ := previous.(termStartsSave)
	status, _ := s.host.GetStatus(shardID)
	if hasOnlyHealthyReplicas(status) {
		if saved.serversHash != current.serversHash {
			s.abortTerms.savedTerms.CompareAndSwap(shardID, saved, current)
		}
		return
	}
	if len(report.Repair.GetDrainedDiskIds()) > 0 {
		report.Repair = report.Repair.CloneVT()
		report.Repair.DrainedDiskIds = nil
	}
	if saved.serversHash != current.serversHash {
		go func() { _ = s.saveTermStarts(shardID) }() // The next heartbeat repeats a failed save.
	}
}
