package multiraft

// A comparison with the leader cannot tell which side is wrong. So from Revision3 on, each replica also sends its
// checksums to all others. One that differs from an agreeing majority is in the minority: it gives up the leadership,
// and never campaigns again. It still logs and votes, and keeps its rows, which may be the only right ones.

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft/codec"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// messageTypeChecksums extends raftpb.MessageType, and is never given to Raft. Index is that of the comparison entry,
// LogTerm the write checksum, and RejectHint the row checksum. Reject means that the sender is in the minority.
// Context holds the sender's installation ID.
const messageTypeChecksums raftpb.MessageType = 64

// checksumReport is the content of a message of messageTypeChecksums.
type checksumReport struct {
	stateChecksums
	isInMinority   bool
	installationID uint64
}

// checksumExchange is owned by the event loop.
type checksumExchange struct {
	sent checksumReport
	// received holds the last report of each other replica.
	received map[uint64]checksumReport
}

// makeMinorityKey returns the key of the record that names a replica in the minority.
// A snapshot replaces it together with the rows, and a copy of it does not apply to another replica.
func makeMinorityKey(groupID protocol.GroupID) []byte {
	return append(makeGroupKey(groupID, keyTagAppliedState), 2)
}

// readReplicaRecord returns the replica ID in the record at key, or 0 if there is none.
func readReplicaRecord(reader pebble.Reader, key []byte) (uint64, error) {
	decoder, err := readComparisonRecord(reader, key)
	if (err != nil) || (decoder == nil) {
		return 0, err
	}
	replicaID := decoder.ReadUint()
	return replicaID, decoder.Err
}

func (g *group) loadMinorityRecord(reader pebble.Reader) error {
	replicaID, err := readReplicaRecord(reader, makeMinorityKey(g.GroupID))
	g.isInMinority.Store(replicaID == g.ReplicaID)
	return err
}

// saveReplicaRecord makes a flag of g durable at key, unless g has been removed or has installed a snapshot meanwhile.
func (h *Host) saveReplicaRecord(g *group, key []byte, flag *atomic.Bool) {
	err := h.changeLifecycle(func() error {
		if (h.getGroup(g.GroupID) != g) || !flag.Load() {
			return nil
		}
		encoded := codec.AppendUints(nil, comparisonVersion, g.ReplicaID)
		err := h.db.Set(key, encoded, pebble.NoSync)
		if err != nil {
			return err
		}
		return h.flushDatabase()
	})
	if (err != nil) && !errors.Is(err, errStopped) {
		h.fail(fmt.Errorf("record that the replica of group %d differs from the others: %w", g.GroupID, err))
	}
}

// exchangeChecksums is called once per tick. It sends g's report if that has changed.
func (l *eventLoop) exchangeChecksums(g *group) {
	result := g.comparison.result.Load()
	report := checksumReport{result.stateChecksums, g.isInMinority.Load(), g.installationID.Load()}
	if result.isPending || (report == g.exchange.sent) || (l.host.options.GetRevision() < protocol.Revision3) {
		return
	}
	l.detectMinority(g)
	report.isInMinority = g.isInMinority.Load()
	g.exchange.sent = report
	for _, replicaID := range g.configuration.replicaIDs {
		l.sendMessage(g, &raftpb.Message{
			Type: messageTypeChecksums.Enum(), To: &replicaID, From: &g.ReplicaID, Term: new(g.log.HardState().Term),
			Index: &report.index, LogTerm: &report.writeChecksum, RejectHint: &report.rowChecksum,
			Reject: &report.isInMinority, Context: codec.AppendUints(nil, report.installationID),
		})
	}
}

func (l *eventLoop) receiveChecksums(g *group, m *incomingMessage) {
	if g.exchange.received == nil {
		g.exchange.received = map[uint64]checksumReport{}
	}
	decoder := codec.Decoder{Remaining: m.message.Context}
	checksums := stateChecksums{m.index, m.logTerm, m.rejectHint}
	g.exchange.received[m.from] = checksumReport{checksums, m.isRejection, decoder.ReadUint()}
	maps.DeleteFunc(g.exchange.received, func(replicaID uint64, _ checksumReport) bool {
		return !slices.Contains(g.configuration.replicaIDs, replicaID)
	})
	l.detectMinority(g)
}

func (l *eventLoop) detectMinority(g *group) {
	own := g.comparison.result.Load().stateChecksums
	haveWritesDiverged := g.differsFromMajority(own, func(c stateChecksums) uint64 { return c.writeChecksum })
	haveRowsDiverged := g.differsFromMajority(own, func(c stateChecksums) uint64 { return c.rowChecksum })
	if g.isInMinority.Load() || (!haveWritesDiverged && !haveRowsDiverged) {
		return
	}
	g.isInMinority.Store(true)
	l.host.options.Logger.Error("this replica's state has diverged from the majority's, so it no longer leads",
		"group_id", g.GroupID, "index", own.index, "writes_differ", haveWritesDiverged, "rows_differ", haveRowsDiverged)
	l.host.tasks.Go(func() { l.host.saveReplicaRecord(g, makeMinorityKey(g.GroupID), &g.isInMinority) })
}

// differsFromMajority reports whether a quorum agrees on another checksum than that in own. The quorum must include
// a replica that may lead, so that successive errors on all replicas do not leave the group without one.
func (g *group) differsFromMajority(own stateChecksums, getChecksum func(stateChecksums) uint64) bool {
	for candidateID, candidate := range g.exchange.received {
		checksum := getChecksum(candidate.stateChecksums)
		isAgreeing := func(replicaID uint64) bool {
			report := g.exchange.received[replicaID]
			return (report.index == own.index) && (getChecksum(report.stateChecksums) == checksum)
		}
		mayLead := !candidate.isInMinority && g.configuration.isVoter(candidateID)
		isDifferent := isAgreeing(candidateID) && areChecksumsDifferent(checksum, getChecksum(own))
		if mayLead && isDifferent && g.configuration.hasQuorum(isAgreeing) {
			return true
		}
	}
	return false
}

// hasUndecidedRows reports whether a replica differs from own in its rows, without being known as the minority.
func (g *group) hasUndecidedRows(own stateChecksums) bool {
	for _, report := range g.exchange.received {
		isDifferent := (report.index == own.index) && areChecksumsDifferent(report.rowChecksum, own.rowChecksum)
		if isDifferent && !report.isInMinority {
			return true
		}
	}
	return false
}

// resignLeadership is called once per tick. It hands over if it can, and steps down if it cannot or that has failed.
func (l *eventLoop) resignLeadership(g *group) {
	l.transferLeadership(g, g.configuration.isVoter)
	if !g.leadership.isTransferring {
		l.stepDown(g)
	}
}
