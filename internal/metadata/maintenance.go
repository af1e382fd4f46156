package metadata

import "time"

// runMaintenance ticks the shards that the server leads and drains their delete queues.
func (s *Server) runMaintenance() {
	phaseCount := min(max(len(s.shards)/minShardsPerPhase, 1), maxPhaseCount)
	var stepInterval time.Duration
	ticker := time.NewTicker(maxTickInterval)
	defer ticker.Stop()
	var round, roundsPerIdleTick int
	for phase := 0; ; phase = (phase + 1) % phaseCount {
		view := s.options.Router.View()
		if phase == 0 {
			round++
			roundsPerIdleTick = s.ticker.countRoundsPerIdleTick(view.Settings())
		}
		interval := getTickInterval(view.Settings()) / time.Duration(phaseCount)
		if interval != stepInterval {
			stepInterval = interval
			ticker.Reset(interval)
		}
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
		if phase == 0 {
			s.resizeRowCaches(s.host.ListGroups())
		}
		for index := phase; index < len(s.shards); index += phaseCount {
			state := s.shards[index]
			if state.isLeader() {
				s.deleter.acknowledgeDeletes(state)
			}
			// Without the lease no reader can renew and nobody can undelete, so no shard time may pass.
			if state.isLeader() && (s.lease.checkGenerationLease() == nil) {
				state.clock.allowsIdling.Store(roundsPerIdleTick > 1)
				s.ticker.maintainShard(state, (round+index/phaseCount)%roundsPerIdleTick == 0)
			}
		}
		s.deleter.startDeletes(view, phase, phaseCount)
	}
}
