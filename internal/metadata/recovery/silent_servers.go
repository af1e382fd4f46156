package recovery

// A group that the operator cannot reach may still serve clients. A quorum of the witnesses then gets its leader's
// polls for the generation lease and, unless all voters take part, the counts of a majority.

import (
	"fmt"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// storeActivityInterval exceeds the generation lease by the interval at which a store records its count. So a store
// that has reached no witness for that long has no lease.
const storeActivityInterval = clustermap.GenerationLease + 3*time.Second

// replacedGroup is a group as of the survey from which the run has assigned its new generation.
type replacedGroup struct {
	group           *protocol.Group
	surveyStartTime time.Time
}

func (s *survey) addActivities(answer nodeAnswer) {
	for _, activity := range answer.cached.StoreActivities {
		activityTime := answer.cachedAt.Add(-time.Duration(activity.IdleMs) * time.Millisecond)
		if activityTime.After(s.activityTimes[activity.StoreId]) {
			s.activityTimes[activity.StoreId] = activityTime
		}
	}
}

// findServingSilentServers returns the servers of group's replicas that have not answered but have reached a witness
// after startTime, or nil if those cannot have served it. group may be nil.
func (s *survey) findServingSilentServers(group *protocol.Group, startTime time.Time) (names []string) {
	isEachSilent := true
	for _, member := range group.GetReplicas() {
		name := s.view.Node(member.NodeID()).GetName()
		isSilent := !s.hasAnswered(name)
		isEachSilent = isEachSilent && isSilent
		if isSilent && s.activityTimes[member.StoreId].After(startTime) {
			names = append(names, name)
		}
	}
	if !isEachSilent && !s.isMajorityOn(group, names) {
		return nil
	}
	return names
}

// isMajorityOn reports whether the named servers can be a majority of group's voters. During a change of members,
// the map does not show whether those include the new replicas or the leaving ones, so it assumes the smaller count.
func (s *survey) isMajorityOn(group *protocol.Group, names []string) bool {
	voterCount := min(len(group.Replicas), int(s.view.Settings().ReplicaCount))
	return 2*len(names) > voterCount
}

// recordReplacedGroups precedes the assignment of groups from s. Only a group's first assignment replaces voters.
func (c *coordinator) recordReplacedGroups(s *survey, groups []GroupPlan) {
	for _, plan := range groups {
		group := s.view.Group(plan.GroupID)
		earlier, isRecorded := c.replacedGroups[plan.GroupID]
		if !isRecorded || (earlier.group.Recovery.GetEpoch() == group.Recovery.GetEpoch()) {
			c.replacedGroups[plan.GroupID] = replacedGroup{group: group, surveyStartTime: s.startTime}
		}
	}
}

// checkReplacedGroups fails if one of groups may have served between the survey of its assignment and its fence.
// s must follow the end of the old generation's leases.
func (c *coordinator) checkReplacedGroups(s *survey, groups []GroupPlan) error {
	for _, plan := range groups {
		replaced := c.replacedGroups[plan.GroupID]
		names := s.findServingSilentServers(replaced.group, replaced.surveyStartTime)
		if len(names) > 0 {
			return fmt.Errorf("metadata servers %q do not answer, but have reached the witnesses during this run, and "+
				"may have acknowledged writes of %s, which they no longer serve; to keep those writes, repeat the "+
				"command on a machine that reaches them, since a repetition without them gives the writes up",
				names, plan.FormatName())
		}
	}
	return nil
}
