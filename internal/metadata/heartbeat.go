package metadata

import "github.com/curlew-genomics/cpstore/internal/protocol"

// fillHeartbeat reports the groups that the server leads. It reads only cached state.
func (s *Server) fillHeartbeat(request *protocol.HeartbeatRequest) {
	request.SyncCount = &protocol.SyncCount{StoreId: s.host.StoreID(), Count: s.host.SyncCount()}
	delay := s.host.GetSyncDuration() + s.transport.pool.GetMinRoundTripTime()
	request.ReplicationDelayUs = uint64(max(delay.Microseconds(), 1))
	activity := &protocol.Activity{}
	activity.CommitLatencyCounts, activity.CommitCount = s.metrics.commitLatency.listCounts()
	activity.LookupLatencyCounts, activity.LookupCount = s.metrics.lookupLatency.listCounts()
	request.Activity = activity
	for _, status := range s.host.ListGroups() {
		if otherID := status.Divergence.LeaderReplicaID; otherID != 0 {
			other := &protocol.Replica{Id: otherID}
			divergence := &protocol.Divergence{GroupId: status.GroupID, OtherNodeId: other.NodeID()}
			request.Divergences = append(request.Divergences, divergence)
		}
		if !status.IsLeader {
			continue
		}
		report := &protocol.GroupReport{
			GroupId: status.GroupID, Term: status.Term, ReplicaIds: status.ReplicaIDs,
			HealthyVoterIds: status.HealthyVoterIDs, ConfigurationEpoch: status.ConfigurationEpoch,
		}
		if status.GroupID != protocol.ControlGroupID {
			stats := s.getShard(status.GroupID).GetStats()
			report.ObjectCount, report.ObjectBytes, report.QueuedDeleteCount = stats.ObjectCount, stats.ObjectBytes, countQueuedDeletes(stats)
			lookups := &s.shards[status.GroupID].lookups
			report.RequestCount = status.AppliedIndex + lookups.directCount.Load() + lookups.forwardedCount.Load()
			now, isConfirmed := s.options.Clock.ReadConfirmedTime()
			report.IsReadOnly = isConfirmed && (stats.HorizonUnixMs > now.UnixMilli())
			report.Repair = s.repair.GetReport(status.GroupID)
		}
		request.Groups = append(request.Groups, report)
	}
}
