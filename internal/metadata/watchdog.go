package metadata

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	watchdogInterval = 250 * time.Millisecond
	// blockedLoopPollCount is counted in polls, so that a pause of the process does not reach it.
	blockedLoopPollCount = int(multiraft.DiskTimeout / watchdogInterval)
)

// diskWatchdog ends the calls that a hung disk blocks. The server still answers pings, so their callers would try no
// other replica. A system call cannot be interrupted, so it closes their connections, as a crash would.
type diskWatchdog struct {
	// hasLostLeadership is set when a leadership ends, and cleared by runPolls.
	hasLostLeadership atomic.Bool
}

// runPolls watches host until ctx ends.
func (w *diskWatchdog) runPolls(ctx context.Context, host *multiraft.Host, server *rpc.Server, logger *slog.Logger) {
	var previousTickCount int64
	var idlePollCount, previousTimeoutCount int
	for async.Sleep(ctx, watchdogInterval) == nil {
		idlePollCount++
		tickCount := host.GetTickCount()
		if tickCount != previousTickCount {
			previousTickCount = tickCount
			idlePollCount = 0
			server.SetMethodFilter(nil)
		}
		var electedCount, timeoutCount int
		if idlePollCount >= blockedLoopPollCount-multiraft.ProbeTimeoutPollCount {
			electedCount, timeoutCount = host.ProbeReads()
		}
		switch {
		// While quorums confirm all of this server's leaderships, no other replica can answer their requests.
		case (idlePollCount == blockedLoopPollCount) && ((electedCount == 0) || (timeoutCount > 0)),
			(idlePollCount > blockedLoopPollCount) && (timeoutCount > previousTimeoutCount):
			server.SetMethodFilter(refuseGroupMethod)
			server.AbortOpenCalls()
			logger.Warn("refusing requests while the Raft event loop is blocked; the disk may be hung")
		case host.IsDatabaseStalled() && w.hasLostLeadership.Load():
			// A server that has kept its leaderships lets slow queries finish, since no other can answer them.
			w.hasLostLeadership.Store(false)
			server.AbortOpenCalls()
		}
		previousTimeoutCount = timeoutCount
	}
}

// refuseGroupMethod admits only Raft's traffic, the methods that need no leader, and reads.
func refuseGroupMethod(method protocol.Method) error {
	switch method {
	case protocol.Method_RAFT_MESSAGES, protocol.Method_RAFT_SNAPSHOT, protocol.Method_WATCH_MAP,
		protocol.Method_GET_GENESIS, protocol.Method_GET_WITNESS, protocol.Method_GET_HEARTBEAT,
		protocol.Method_GET_TERM, protocol.Method_REPORT_REFUSAL,
		protocol.Method_GET_REPLICAS, protocol.Method_IMPORT_ENTRIES, protocol.Method_ACTIVATE_REPLICA,
		protocol.Method_COPY_READ_SESSIONS, protocol.Method_FETCH_READ_SESSIONS, protocol.Method_MERGE_TERM_STARTS,
		protocol.Method_GET_CACHED_MAP, protocol.Method_INSTALL_MAP, protocol.Method_SAVE_MAP,
		protocol.Method_PREPARE_BALLOT, protocol.Method_ACCEPT_BALLOT, protocol.Method_DECIDE_BALLOT:
		return nil
	case protocol.Method_LOOKUP, protocol.Method_FORWARD_LOOKUPS, protocol.Method_LIST_OBJECTS,
		protocol.Method_LIST_VERSIONS, protocol.Method_LIST_UPLOADS, protocol.Method_LIST_PARTS,
		protocol.Method_GET_BUCKET_USAGE, protocol.Method_GET_OUTCOME, protocol.Method_GET_MAP,
		protocol.Method_LOOKUP_BATCH, protocol.Method_LIST_MEMBERS, protocol.Method_LIST_RUN_UPLOADS,
		protocol.Method_READ_FENCES:
		return nil // The host refuses these per group; see ProbeReads.
	default:
		return protocol.Errorf(protocol.Code_UNAVAILABLE,
			"the metadata server's Raft event loop has been blocked for over %s; its disk may be hung",
			multiraft.DiskTimeout)
	}
}
