package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/base/invariants"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/raftlog"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// eventLoop is the one goroutine that steps all Raft groups. Each iteration ends
// with at most one batch per peer and one log frame. It never waits for an fsync.
type eventLoop struct {
	host        *Host
	log         *raftlog.Log
	tickCount   int64
	wakeTime    time.Time // when the present iteration began
	events      events
	dirtyGroups []*group
	applyQueue  applyQueue

	peers         map[protocol.NodeID]*peer
	queuedPeers   []*peer
	arePeersStale bool

	frames         chan *raftlog.Frame
	isWriting      bool
	writeStartTick int64
	stalls         diskStalls
	// writingWaiters wait for the frame in flight, unsealedWaiters for the next one.
	writingWaiters, unsealedWaiters []syncWaiter

	reportedLogBytes  int64
	handOverEndTick   int64
	leaseTick         int64 // the last tick at which the host had its lease
	truncation        truncationState
	snapshotAdmission snapshotAdmission
	catchUpQueue      catchUpQueue

	witnessRequests witnessRequests
	responseBuffer  incomingMessage
	// isSavingStartNumber is set from a passed comparison with the witnesses until the store is verified.
	isSavingStartNumber bool
}

// syncWaiter holds either messages or a caller until a frame is durable.
type syncWaiter struct {
	group    *group
	node     *raft.RawNode // the node that produced messages
	messages []*raftpb.Message
	result   chan<- error
}

func newEventLoop(h *Host, log *raftlog.Log) *eventLoop {
	return &eventLoop{host: h, log: log, peers: map[protocol.NodeID]*peer{}, frames: make(chan *raftlog.Frame, 1)}
}

func (l *eventLoop) run() {
	err := l.runUntilStopped()
	if err != nil {
		l.host.fail(err)
	}
	close(l.frames)
	l.failRequests()
}

func (l *eventLoop) runUntilStopped() (err error) {
	defer recoverPanic(&err)
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for done := l.host.ctx.Done(); ; {
		isTick := false
		select {
		case <-l.host.inbox.wake:
		case <-ticker.C:
			isTick = true
		case <-done:
			return nil
		}
		l.wakeTime = time.Now()
		l.processEvents()
		if isTick {
			l.tick()
		}
		l.processDirtyGroups()
		l.startWitnessRequest()
		l.startWrite()
		l.sendQueuedBatches()
		l.applyQueue.submitTasks(l.wakeTime)
	}
}

func (l *eventLoop) processEvents() {
	l.host.inbox.swap(&l.events, false)
	if len(l.events.proposals) > 0 && l.host.pendingProposalCount.Load() >= windowMinPendingCount {
		l.host.inbox.openWindow()
	}
	for _, p := range l.events.proposals {
		p.group.queuedProposals = append(p.group.queuedProposals, p)
		l.markDirty(p.group)
	}
	frame := l.events.syncedFrame
	if frame != nil {
		l.finishWrite(frame)
	}
	for _, task := range l.events.appliedTasks {
		l.finishApply(task)
	}
	for _, command := range l.events.commands {
		command()
	}
	groups := *l.host.groups.Load()
	for _, m := range l.events.messages {
		g := groups[m.groupID]
		if (g == nil) || (g.ReplicaID != m.to) {
			continue
		}
		if (g.node != nil) && !l.catchUpQueue.deferResponse(g, m) {
			l.receiveMessage(g, m)
		} else if (g.node == nil) && (g.damage != nil) {
			l.requestSnapshot(g, m)
		}
	}
	l.serveCatchUpQueue()
}

// failRequests completes everything that is pending when the loop stops.
func (l *eventLoop) failRequests() {
	l.host.inbox.swap(&l.events, true)
	for _, p := range l.events.proposals {
		l.host.completeProposal(p, nil, errStopped)
	}
	for _, g := range l.dirtyGroups {
		l.rejectQueuedProposals(g, newNotLeaderError(g.GroupID, raft.None))
	}
	for _, g := range *l.host.groups.Load() {
		l.stopNode(g)
		for _, task := range g.applyTasks {
			l.host.abandonTask(task, "the Raft host stopped")
		}
	}
	l.applyQueue.stop()
	l.host.reads.stop()
}

func (l *eventLoop) receiveMessage(g *group, m *incomingMessage) {
	if !l.admitMessage(g, m) {
		return
	}
	if isElectionMessage(m.messageType) {
		g.notePeerCommit(m)
	}
	switch m.messageType {
	case raftpb.MsgHeartbeat:
		g.noteLeaderIncarnation(m)
		g.noteHeartbeat(m)
		g.limitHeartbeatCommit(m)
	case raftpb.MsgApp:
		g.noteLeaderIncarnation(m)
		if l.dropsAppend(g, m) {
			return
		}
		isBacklogged := l.log.UnsealedBytes() > maxUnsealedBytes ||
			g.log.HardState().Commit > g.dispatchedIndex+maxUnappliedEntryCount
		if isBacklogged && len(m.message.Entries) > 0 {
			// Without its entries the message still carries the commit index. The leader sends them again.
			m.message.Entries = nil
			l.host.metrics.drops.Inc()
		}
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if g.leadership != nil {
			g.leadership.responseTicks[m.from] = l.tickCount
			g.leadership.sendsEmptyAppends = g.leadership.sendsEmptyAppends || m.messageType == raftpb.MsgHeartbeatResp
		}
		if m.messageType == raftpb.MsgAppResp {
			l.receiveResponse(g, m)
			return
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		l.receiveVoteRequest(g, m)
		return
	case raftpb.MsgVoteResp:
		g.recordVoteResponse(m)
		l.rejectForeignVote(m)
		l.receiveResponse(g, m)
		return
	case raftpb.MsgTimeoutNow:
		if !g.isInMinority.Load() {
			g.takeover = pendingTakeover{message: &m.message, tick: l.tickCount}
			l.markDirty(g)
		}
		return
	case messageTypeChecksums:
		l.receiveChecksums(g, m)
		return
	case messageTypeSnapshotRequest:
		l.receiveSnapshotRequest(g, m)
		return
	}
	l.step(g, &m.message)
}

func (l *eventLoop) step(g *group, message *raftpb.Message) {
	_ = g.node.Step(message) // Raft refuses only a removed replica's response, and a proposal during a transfer.
	l.markDirty(g)
}

// stepLocal triggers one of Raft's timer actions now.
func (l *eventLoop) stepLocal(g *group, messageType raftpb.MessageType) {
	l.step(g, &raftpb.Message{Type: &messageType, From: new(raft.LocalApplyThread)})
}

func (l *eventLoop) markDirty(g *group) {
	if !g.isDirty {
		g.isDirty = true
		l.dirtyGroups = append(l.dirtyGroups, g)
	}
}

func (l *eventLoop) processDirtyGroups() {
	if l.host.nodeID.Load() == 0 {
		return
	}
	for i := 0; i < len(l.dirtyGroups); i++ { //nolint:intrange // Processing a group can append it again.
		g := l.dirtyGroups[i]
		g.isDirty = false
		if g.node == nil {
			l.rejectQueuedProposals(g, newNotLeaderError(g.GroupID, raft.None))
			continue
		}
		l.releaseResponses(g)
		if len(g.queuedProposals) > 0 {
			l.proposeHistoryID(g)
		}
		isProposing := l.proposeQueued(g)
		if isProposing || g.node.HasReady() {
			l.processReady(g, isProposing)
		}
		l.adoptPeerCommit(g)
		l.startTakeover(g)
		if invariants.Enabled && !g.isDirty {
			g.assertReadyProcessed()
		}
	}
	l.dirtyGroups = resetSlice(l.dirtyGroups)
}

func (l *eventLoop) processReady(g *group, isProposing bool) {
	ready := g.node.Ready()
	previous := g.log.HardState()
	hardState := previous
	if ready.HardState != nil {
		hardState = raftlog.HardState{Term: ready.GetTerm(), Vote: ready.GetVote(), Commit: ready.GetCommit()}
	}
	if invariants.Enabled {
		g.assertSave(hardState, ready.Entries)
	}
	g.log.Save(hardState, ready.Entries)
	g.extendHistory(ready.Entries)
	if isProposing {
		g.recordProposals(hardState.Term)
	}
	if len(ready.CommittedEntries) > 0 {
		l.dispatchEntries(g, ready.CommittedEntries, ready.Messages[len(ready.Messages)-1].Responses[0])
	}
	if ready.SoftState != nil || hardState.Term != previous.Term || hardState.Vote != previous.Vote {
		l.updateRole(g)
	}
	for _, message := range ready.Messages {
		l.routeMessage(g, message)
	}
	if g.leadership != nil {
		g.leadership.sendsEmptyAppends = false
	} else if slices.ContainsFunc(ready.Entries, isConfigurationChange) {
		l.commitEarlierChanges(g)
	}
}

func (l *eventLoop) routeMessage(g *group, message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgStorageApply:
	case raftpb.MsgStorageAppend:
		// While the disk hangs, each retransmission adds a waiter but no record. Raft tolerates the loss of those.
		hasRecords := (len(message.Entries) > 0) || (message.Term != nil)
		if hasRecords || (len(l.writingWaiters)+len(l.unsealedWaiters) < maxSyncWaiterCount) {
			l.routeAppendResponses(g, message.Responses)
		}
	case raftpb.MsgPreVote:
		// Without pre-votes, no campaign enters a new term.
		if !g.isInMinority.Load() {
			l.sendMessage(g, message)
		}
	case raftpb.MsgVote:
		g.election.unansweredRequests = append(g.election.unansweredRequests, message)
		l.sendVoteRequest(g, message)
	case raftpb.MsgHeartbeat:
		message.Reject = new(l.needsFullReplica(g, message.GetTo()))
		l.sendMessage(g, message)
	case raftpb.MsgSnap:
		l.startSnapshot(g, message)
	case raftpb.MsgApp:
		// Where followers may lag, an append that only announces a commit index is dropped: the next
		// append or heartbeat carries the index. One that follows a heartbeat response detects loss.
		detectsLoss := (g.leadership != nil) && g.leadership.sendsEmptyAppends
		if (len(message.Entries) > 0) || detectsLoss || !g.allowsFollowerLag {
			l.sendMessage(g, message)
		}
	default:
		l.sendMessage(g, message)
	}
}

// routeAppendResponses holds responses until g's records are durable, except a leader's MsgStorageAppendResp.
//
// That message only lets Raft read the entries from the log and apply the committed ones. The leader's own
// acknowledgement is a MsgAppResp, which waits. So a majority of followers can commit without the leader's disk.
func (l *eventLoop) routeAppendResponses(g *group, responses []*raftpb.Message) {
	lastIndex := len(responses) - 1
	if (g.leadership != nil) && (lastIndex >= 0) && (responses[lastIndex].GetType() == raftpb.MsgStorageAppendResp) {
		l.step(g, responses[lastIndex])
		responses = responses[:lastIndex]
	}
	if len(responses) > 0 {
		l.runAfterSync(g.log.RequiredCount(), syncWaiter{group: g, node: g.node, messages: responses})
	}
}

// runAfterSync releases waiter once the log's sync count reaches requiredCount.
func (l *eventLoop) runAfterSync(requiredCount uint64, waiter syncWaiter) {
	syncCount := l.log.SyncCount()
	switch {
	case requiredCount <= syncCount:
		l.releaseWaiter(waiter)
	case l.isWriting && requiredCount == syncCount+1:
		l.writingWaiters = append(l.writingWaiters, waiter)
	default:
		l.unsealedWaiters = append(l.unsealedWaiters, waiter)
	}
}

func (l *eventLoop) releaseWaiter(waiter syncWaiter) {
	if waiter.result != nil {
		waiter.result <- nil
		return
	}
	g := waiter.group
	if g.node != waiter.node {
		return
	}
	for _, message := range waiter.messages {
		if message.GetTo() == g.ReplicaID {
			l.receiveOwnResponse(g, message)
		} else {
			l.sendMessage(g, message)
		}
	}
}

// startWrite hands the unsealed records to writeFrames. Before Start it writes only
// for a waiting caller, so that a rolled-back store keeps its low sync count.
func (l *eventLoop) startWrite() {
	if l.isWriting || l.log.UnsealedBytes() == 0 || (l.host.nodeID.Load() == 0 && len(l.unsealedWaiters) == 0) {
		return
	}
	l.recordWitnessedCounts()
	l.freezeUnverifiedCount()
	l.isWriting = true
	l.writeStartTick = l.tickCount
	l.writingWaiters, l.unsealedWaiters = l.unsealedWaiters, l.writingWaiters
	l.frames <- l.log.Seal()
}

func (l *eventLoop) recordWitnessedCounts() {
	l.host.peers.mutex.Lock()
	defer l.host.peers.mutex.Unlock()
	for storeID, syncCount := range l.host.peers.witnessedCounts {
		l.log.SetWitnessedCount(storeID, syncCount)
	}
}

// writeFrames is the goroutine that writes and syncs the log.
func (l *eventLoop) writeFrames() {
	for frame := range l.frames {
		startTime := time.Now()
		err := l.log.Write(frame)
		if err != nil {
			l.host.fail(err)
			return
		}
		duration := time.Since(startTime)
		l.host.metrics.syncSeconds.Observe(duration.Seconds())
		l.host.syncNanoseconds.Add(int64(min(duration, maxSyncSample)-l.host.GetSyncDuration()) / syncSampleCount)
		l.host.inbox.add(true, func(e *events) { e.syncedFrame = frame })
	}
}

func (l *eventLoop) finishWrite(frame *raftlog.Frame) {
	l.log.Finish(frame)
	l.host.syncCount.Store(l.log.StoreCount())
	l.isWriting = false
	l.recordWriteDuration()
	l.reportLogGrowth()
	for _, waiter := range l.writingWaiters {
		l.releaseWaiter(waiter)
	}
	l.writingWaiters = resetSlice(l.writingWaiters)
}

// writeFinalFrame saves the witnessed counts after all goroutines have exited.
func (l *eventLoop) writeFinalFrame() error {
	l.recordWitnessedCounts()
	if l.log.UnsealedBytes() == 0 {
		return nil
	}
	l.freezeUnverifiedCount()
	return l.log.Write(l.log.Seal())
}

func (l *eventLoop) tick() {
	if l.host.nodeID.Load() == 0 {
		return
	}
	l.tickCount++
	l.host.tickCount.Store(l.tickCount)
	l.detectDiskStalls()
	l.pollLease()
	havePeersChanged := l.tickPeers()
	l.publishFullNodes()
	for _, g := range *l.host.groups.Load() {
		if g.node == nil {
			continue
		}
		if l.tickCount%ticksPerRaftTick == 0 {
			if !l.isAwaitingVotes(g) {
				g.node.Tick()
			}
			l.markDirty(g)
			hasApplyProgress := l.updateApplyProgress(g)
			if !hasApplyProgress {
				l.expireProposals(g)
			}
		}
		l.exchangeChecksums(g)
		l.recordCommitIndex(g)
		switch {
		case l.isSuspended(g):
			l.enforceSuspension(g)
		case g.leadership != nil:
			l.tickLeader(g, havePeersChanged)
		default:
			l.tickFollower(g)
		}
		if l.tickCount > g.redirects.endTick {
			l.releaseRedirects(g)
		}
		l.evictEntries(g)
		l.detectApplyBacklog(g)
	}
	l.host.reads.tick(l.tickCount)
	if l.tickCount%ticksPerRaftTick == 0 {
		l.truncateLog()
		l.host.discardIdleSnapshots()
	}
}
