// Package multiraft runs many Raft groups in one process, on go.etcd.io/raft.
//
// A [Host] holds at most one replica of each group. All groups share one log and its fsyncs (package raftlog), one
// Pebble database, and one message batch per peer. The package knows nothing about objects: each group has a
// [StateMachine], and a [Transport] carries the batches. docs/internals/formats/raft.md specifies the formats.
//
// # A proposal
//
//  1. [Host.Propose] adds it to the inbox. A busy host collects proposals there for proposalWindow.
//  2. The event loop gives it to Raft, saves the entry in the log's open frame, and sends it to the followers.
//  3. On each replica, the log writer syncs the frame. Only then does the event loop release the acknowledgement.
//  4. The leader waits for all voters, or for a quorum and the witnesses (tally.go). It then dispatches the committed
//     entry to an applier.
//  5. The applier commits a Pebble batch, calls StateMachine.Publish, and calls the proposal's callback.
//
// Pebble has no write-ahead log. After a crash, each group replays the Raft log from its flushed applied index.
//
// # A read
//
// Reads bypass the event loop and the disk. [Host.ConfirmRead] queues a callback, and a confirmation round asks each
// peer once, for all groups with queued reads, whether its replicas have entered a higher term. The callback runs
// once a quorum has not, and the group has applied what was dispatched before the round. [Host.ConfirmRowRead] omits
// that last wait. There are no leader leases. docs/internals/reads.md proves these reads linearizable.
//
// # Goroutines and ownership
//
//   - The event loop (loop.go) steps every raft.RawNode and runs the timers. It owns eventLoop, the raftlog.Log, and
//     the fields of group that follow the comment which says so. It never waits for an fsync or for an applier.
//     Other goroutines send it work through the inbox, and read a group through its immutable groupView and atomics.
//   - The log writer (writeFrames) writes and syncs one sealed frame at a time, which it owns meanwhile. Records that
//     arrive during a sync form the next frame.
//   - Two to eight appliers (apply.go) run the state machines. They take groups from one queue (apply_queue.go). An
//     applier owns a group's state machine and comparison until it has delivered the results of its batch.
//   - The callers of ConfirmRead and [Host.Receive] start, answer and finish rounds under readTracker.mutex. They run
//     up to maxInlineCallbacks callbacks themselves, and pass more to the runCallbacks goroutines.
//   - Background tasks send snapshots, flush and compact the database, watch the free space, call the witnesses, and
//     scan ranges for the state comparison. A snapshot is installed by the caller of [Host.ReceiveSnapshotChunk], while
//     the group's Raft node is stopped and its applier has finished.
//
// Host.tasks counts all of them, and [Host.Close] waits for it. A callback may run on any of these goroutines or on
// its caller's, so it must not block. No mutex of this package is held during a callback.
//
// # Lock order
//
// closeLock, lifecycleLock and rangeScanLock are held across I/O, and come before every mutex. The event loop takes
// none of them, since their holders may wait for it. readTracker.mutex is held during Transport.Send, which therefore
// must not call the host. The mutexes of inbox, peerTable, applyQueue, heldRedirects and snapshotTransfers are leaves.
//
// # Invariants
//
// assertions.go checks most of these in builds with the tag "assertions".
//
//   - In each group: truncated <= flushed <= applied <= dispatched <= commit index <= last index.
//   - A vote or an acknowledgement counts only after the records behind it are synced, the leader's own included.
//   - It counts in a quorum that is not unanimous only after the witnesses have recorded those syncs.
//   - A group's view is published before any message that depends on it is sent. So a replica that has voted in a
//     term confirms no round of a lower term.
//   - A read joins only a round that has not been sent.
//   - A leader confirms no read before it has applied the first entry of its term.
//   - A leader announces no commit index above its dispatched index.
//   - A log holds at most one configuration change above its commit index.
//   - An entry's writes and the group's applied index are in one Pebble batch.
//   - A replica ID is never reused. A server that lost its data returns with new ones, as a learner.
//   - Timeouts count ticks of the event loop, so a pause of the process expires none. Safety depends on no timer.
//
// An I/O error or a panic of Raft stops the whole host; see [Host.Err].
//
// # Departures from etcd raft
//
// docs/internals/formats/raft.md lists every message that is changed, dropped or made up. These need more than Raft's
// tolerance of lost and delayed messages:
//
//   - Rounds replace ReadIndex (confirmation.go). They prove the same: at some moment after the read arrived, a
//     quorum had not entered a higher term.
//   - A leader does not wait for its own fsync (routeAppendResponses). It tells Raft at once that its entries are
//     stored, which only lets Raft dispatch them once they are committed. Its own acknowledgement still waits, so
//     a committed entry is durable on a quorum. If a crash leaves its database ahead of its log, the replica
//     restarts as after a snapshot.
//   - Followers learn the commit index late, and apply entries in runs (commit_index.go). Only the leader reads such
//     a group, and a new leader applies its whole log first. The announced index never omits a configuration change.
//   - Election messages carry a commit position (commit_index.go). The receiver adopts it only if its log holds the
//     same entry, and so the same earlier ones.
//   - A configuration change takes effect when it is dispatched. It is committed by then, and Raft allows a campaign
//     or the next change only after it is applied.
//   - A candidate asks for votes only after its term is synced. It could otherwise lead one term twice.
//   - Snapshots are streamed from the database, and may be newer than Raft asked for. Applied state is committed,
//     whoever sends it, and the leader counts the replica's progress only from a later append.
//   - One heartbeat per peer detects failures for all groups (peers.go, election.go). It only triggers Raft's own
//     timer actions earlier.
package multiraft
