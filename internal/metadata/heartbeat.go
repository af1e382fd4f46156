package metadata

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// delayHistory holds the replication delays at the latest heartbeats. The server filters them itself, because a slow
// server can cause elections, and each new control leader starts without a history.
type delayHistory struct {
	medianMicroseconds atomic.Uint64

	mutex     sync.Mutex
	samples   [9]time.Duration
	nextIndex int
}

func (h *delayHistory) addSample(delay time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.samples[h.nextIndex] = delay
	h.nextIndex = (h.nextIndex + 1) % len(h.samples)
	sorted := slices.Sorted(slices.Values(h.samples[:]))
	h.medianMicroseconds.Store(uint64(max(sorted[len(sorted)/2].Microseconds(), 1)))
}

// fillHeartbeat reports the groups that the server leads. It reads only cached state.
func (s *Server) fillHeartbeat(request *protocol.HeartbeatRequest) {
	request.SyncCount = &protocol.SyncCount{StoreId: s.host.StoreID(), Count: s.host.SyncCount()}
	space := s.host.GetSpace()
	request.MetadataSpace = &protocol.MetadataSpace{
		CapacityBytes: space.CapacityBytes, AvailableBytes: space.AvailableBytes,
	}
	request.DiskHangMs = uint64(s.host.GetDiskHangDuration().Milliseconds())
	request.IsUnverified = !s.host.IsVerified()
	request.LacksGenerationLease = s.lease.checkGenerationLease() != nil
	request.IsReadLogFailing = s.auditLog.IsRefusingReads()
	request.MountPoint = s.options.Node.MountPoint
	s.delays.addSample(s.host.GetSyncDuration() + s.transport.pool.GetTailRoundTripTime())
	request.ReplicationDelayUs = s.delays.medianMicroseconds.Load()
	activity := &protocol.Activity{}
	activity.CommitLatencyCounts, activity.CommitCount = listLatencyCounts(s.metrics.commitLatency)
	activity.LookupLatencyCounts, activity.LookupCount = listLatencyCounts(s.metrics.lookupLatency)
	request.Activity = activity
	for _, status := range s.host.ListGroups() {
		otherID := status.Divergence.LeaderReplicaID
		if otherID != 0 {
			other := &protocol.Replica{Id: otherID}
			divergence := &protocol.Divergence{GroupId: status.GroupID, OtherNodeId: other.NodeID()}
			divergence.HasLostCommits = status.HasLostCommits
			request.Divergences = append(request.Divergences, divergence)
		}
		if !status.IsLeader {
			continue
		}
		report := &protocol.GroupReport{
			GroupId: status.GroupID, Term: status.Term, ReplicaIds: status.ReplicaIDs,
			HealthyVoterIds: status.HealthyVoterIDs, ConfigurationEpoch: status.ConfigurationEpoch,
			OutgoingVoterIds: status.OutgoingVoterIDs,
		}
		if status.GroupID != protocol.ControlGroupID {
			stats := s.shards.getMachine(status.GroupID).GetStats()
			report.ObjectCount = stats.ObjectCount
			report.ObjectBytes = stats.ObjectBytes
			report.QueuedDeleteCount = countQueuedDeletes(stats)
			lookups := &s.shards[status.GroupID].lookups
			report.RequestCount = status.AppliedIndex + lookups.directCount.Load() + lookups.forwardedCount.Load()
			now, isConfirmed := s.options.Clock.ReadConfirmedTime()
			report.IsReadOnly = isConfirmed && (stats.HorizonUnixMs > now.UnixMilli())
			report.BackupAgeMs = computeBackupAgeMs(stats, now)
			report.Repair = s.repair.GetReport(status.GroupID)
			s.termStarts.renewTermStarts(report)
		}
		request.Groups = append(request.Groups, report)
	}
}
