package multiraft

// This file decides which commit index a replica tells its peers, and which one it accepts from them.
//
// Raft activates a configuration when its entry is applied, so a replica that does not know the commit index uses
// an outdated quorum. Two rules bound that; see docs/internals/formats/raft.md.
//
//   - Safety: a log holds at most one configuration change above its commit index. Only the quorums of
//     consecutive configurations intersect.
//   - Liveness: election messages carry the sender's commit position. Without a leader, nothing else tells a
//     promoted learner that it may campaign, or a voter that it no longer needs the vote of a removed replica.

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// Appends announce a lagging group's commit index once per maxAnnouncementDelay or maxUnannouncedEntries.
	// Followers then apply runs of entries, which share one Ready and most of their cache misses.
	maxAnnouncementDelay  = 200 * time.Millisecond
	maxUnannouncedEntries = 32
	// logScanBytes bounds the entries that listConfigurationChanges holds in memory.
	logScanBytes = 1 << 20
)

// mayFollowersLag reports whether a leader may delay the announcement of its commit index.
// Elections and configuration changes are always announced promptly.
func (g *group) mayFollowersLag() bool {
	return g.allowsFollowerLag && g.leadership.announcedIndex >= g.lastControlEntryIndex
}

// computeAnnouncedIndex returns the commit index that an outgoing message carries.
func (l *eventLoop) computeAnnouncedIndex(g *group, message *raftpb.Message) uint64 {
	// No follower may apply an entry before reads at the leader wait for it.
	index := min(message.GetCommit(), g.dispatchedIndex)
	leader := g.leadership
	if leader == nil || len(message.Entries) == 0 || !g.mayFollowersLag() {
		return index
	}
	isOverdue := l.wakeTime.Sub(leader.appendCommitTime) >= maxAnnouncementDelay
	if isOverdue || index >= leader.appendCommitIndex+maxUnannouncedEntries {
		leader.appendCommitIndex = index
		leader.appendCommitTime = l.wakeTime
	}
	// The heartbeat that announced the last configuration change may have been lost, and this append may
	// carry the next one.
	return min(index, max(leader.appendCommitIndex, g.lastControlEntryIndex))
}

func isElectionMessage(messageType raftpb.MessageType) bool {
	switch messageType {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}

// attachCommitPosition stores the index and term of the last dispatched entry in Commit and RejectHint.
// Raft uses neither field of an election message.
func (g *group) attachCommitPosition(message *raftpb.Message) {
	term, _ := g.log.Term(g.dispatchedIndex) // The log is never truncated beyond dispatchedIndex.
	message.Commit = new(g.dispatchedIndex)
	message.RejectHint = &term
}

// notePeerCommit keeps the highest commit position among the election messages of one iteration.
func (g *group) notePeerCommit(m *incomingMessage) {
	if m.commit > g.peerCommit.index {
		g.peerCommit = logPosition{term: m.rejectHint, index: m.commit}
	}
}

// adoptPeerCommit commits the configuration changes up to g.peerCommit if the log holds that entry. Two logs that
// share an entry share all earlier ones. Raft's last Ready must have been saved.
func (l *eventLoop) adoptPeerCommit(g *group) {
	position := g.peerCommit
	g.peerCommit = logPosition{}
	if position.index <= g.log.HardState().Commit {
		return
	}
	term, err := g.log.Term(position.index)
	if err != nil || term != position.term {
		return
	}
	changeIndexes := g.listConfigurationChanges(position.index)
	if len(changeIndexes) > 0 {
		l.raiseCommitIndex(g, changeIndexes[len(changeIndexes)-1])
	}
}

// commitEarlierChanges commits all but the last configuration change in the log: a leader proposes a change only
// after it has applied the previous one. It has an effect only on entries from a leader of v0.1.0, whose appends
// could omit that commit index. Raft's last Ready must have been saved.
func (l *eventLoop) commitEarlierChanges(g *group) {
	changeIndexes := g.listConfigurationChanges(g.log.GetLastIndex())
	if len(changeIndexes) > 1 {
		l.raiseCommitIndex(g, changeIndexes[len(changeIndexes)-2])
	}
}

// listConfigurationChanges returns the indexes of the configuration changes above the commit index, up to lastIndex.
func (g *group) listConfigurationChanges(lastIndex uint64) (changeIndexes []uint64) {
	for index := g.log.HardState().Commit + 1; index <= lastIndex; {
		entries, err := g.log.Entries(index, lastIndex+1, logScanBytes)
		if err != nil {
			panic(fmt.Errorf("read the uncommitted entries of group %d: %w", g.GroupID, err))
		}
		for _, entry := range entries {
			if isConfigurationChange(entry) {
				changeIndexes = append(changeIndexes, entry.GetIndex())
			}
		}
		index += uint64(len(entries))
	}
	return changeIndexes
}

func isConfigurationChange(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryConfChangeV2
}

// raiseCommitIndex tells Raft that the entry at index is committed. Raft has no call for that, so it gets a heartbeat
// from its present leader, or from raft.None. That also ends a campaign, whose quorum is about to change.
func (l *eventLoop) raiseCommitIndex(g *group, index uint64) {
	status := g.node.BasicStatus()
	if status.RaftState == raft.StateLeader {
		return // The first entry of its term commits all earlier ones.
	}
	l.step(g, &raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &status.Lead, Term: status.Term, Commit: &index})
}

// logPosition identifies an entry.
type logPosition struct{ term, index uint64 }
