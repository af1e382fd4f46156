package survival

import (
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const stopAdvice = "counting servers that are already down, in maintenance, damaged, unaudited, unverified, unable " +
	"to save or being relabeled; select fewer servers, wait for the others, or use --force"

// CheckStop returns PRECONDITION_FAILED if reads could fail once the stopping servers have joined the absent ones, and
// UNAVAILABLE while that depends on a missing report. It ignores each requirement that no stopping server affects.
func (c *Cluster) CheckStop(isStopping, isAbsent NodeFilter) error {
	isLost := func(node *protocol.Node) bool { return isStopping(node) || isAbsent(node) }
	var affectedCount, lostCount, unreportedCount int
	for _, group := range c.groups {
		if !slices.ContainsFunc(group.nodes, isStopping) {
			continue
		}
		affectedCount++
		if !hasQuorumsWithout(group.quorums, isLost) {
			lostCount++
		} else if group.isUnreported {
			unreportedCount++
		}
	}
	if lostCount > 0 {
		return newStopRefusal("%d of %d metadata groups would lose their majority", lostCount, len(c.groups))
	}
	if unreportedCount > 0 {
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"%d metadata groups have not reported their voters; try again, or use --force", unreportedCount)
	}
	if slices.ContainsFunc(c.stripes.holders, isStopping) {
		err := c.stripes.checkReadableWithout(isLost)
		if err != nil {
			return err
		}
	}
	// The members in maintenance are replaced if others exist, but the servers may stop before that.
	for _, set := range c.witnessSets {
		isAffected := (affectedCount > 0) || slices.ContainsFunc(set.nodes, isStopping)
		remainingCount := set.countRemaining(isLost)
		if isAffected && (remainingCount < set.size) {
			return newStopRefusal("every shard would stop: they need %d of the %d witnesses and would have %d",
				set.size, set.memberCount, remainingCount)
		}
	}
	return nil
}

func (s *stripeModel) checkReadableWithout(isLost NodeFilter) error {
	switch {
	case s.unreportedShardCount > 0:
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"%d shards have not reported which disks lack fragments; try again, or use --force", s.unreportedShardCount)
	case s.isReadableWithout(isLost):
		return nil
	}
	missingCount := s.countMissingFragments(isLost)
	if s.hasUnreadableStripes {
		missingCount = max(missingCount, s.parityCount+1)
	}
	return newStopRefusal(
		"objects could become unreadable: a stripe tolerates %d unavailable machines and could have %d",
		s.parityCount, missingCount)
}

func newStopRefusal(format string, arguments ...any) error {
	return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, format+", "+stopAdvice, arguments...)
}
