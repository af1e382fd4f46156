package multiraft

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// Timers count ticks of the event loop, so a pause of this process expires none of them.
const (
	tickInterval = 50 * time.Millisecond
	// peerTimeoutTicks of silence make a peer's followers elect new leaders.
	peerTimeoutTicks = 8
	// unreachableTimeoutTicks replaces it for a peer that refuses connections, as after a crash of its process.
	unreachableTimeoutTicks = 2
	// quorumTimeoutTicks without a live quorum of peers make a leader step down.
	quorumTimeoutTicks = 8
	// Raft's own timers (500 ms heartbeat, 2 to 4 s election) cover what peer liveness cannot see.
	ticksPerRaftTick     = 10
	raftElectionTicks    = 4
	transferTimeoutTicks = 10
	// diskTimeoutTicks in one log write make a host hand over its leaderships.
	diskTimeoutTicks    = 30
	requestTimeoutTicks = 200
)

// The moving average of log writes forgets one hung write after a few others.
const (
	syncSampleCount = 3
	maxSyncSample   = 250 * time.Millisecond
)

// Limits on memory and queues.
const (
	// MaxProposalBytes bounds the data of one proposal.
	MaxProposalBytes = 4 << 20

	targetBatchBytes        = 256 << 10
	maxPendingProposalCount = 1 << 16
	maxPendingProposalBytes = 64 << 20
	maxPendingReadCount     = 1 << 15
	maxInboxBytes           = 64 << 20
	maxUnsealedBytes        = 64 << 20
	maxCachedEntryBytes     = 64 << 20
	maxUnappliedEntryCount  = 1 << 16
	maxSyncWaiterCount      = 1 << 12
)

// Transport connects a host to its peers.
type Transport interface {
	// Send delivers batch to the peer's Host.Receive. It never blocks, may drop
	// the batch, and does not retain it.
	Send(nodeID protocol.NodeID, batch []byte)
	// IsReachable is false while connections to the peer fail. It is a hint, and never blocks.
	IsReachable(nodeID protocol.NodeID) bool
	// SendSnapshotChunk returns the result of the peer's Host.ReceiveSnapshotChunk.
	SendSnapshotChunk(ctx context.Context, nodeID protocol.NodeID, chunk []byte) error
}

// DefaultBlockCacheBytes is the default of Sizes.BlockCacheBytes.
const DefaultBlockCacheBytes = 1 << 30

// DefaultMemTableBytes is the default of Sizes.MemTableBytes. Pebble blocks every commit while it allocates a memtable,
// and the page faults of zeroing one can take 10 ms per MiB in a virtual machine.
const DefaultMemTableBytes = 32 << 20

// Sizes are the memory and disk budgets of a host. A zero field selects its default.
type Sizes struct {
	BlockCacheBytes int64 // allocated on demand
	MemTableBytes   int64 // reached only under heavy writes
	SegmentBytes    int64 // default 4 MiB
	// MaxLogBytes bounds the log that is retained for a replica that is down; default 1 GiB.
	// One that is catching up gets four times as much, plus twice the size of its snapshot.
	MaxLogBytes int64
	// ComparedRangeBytes is the size of the rows that one state comparison reads; default 1 MiB.
	ComparedRangeBytes int64
	// MaxOpenTableCount lowers the limit of 8192 files that the database keeps open.
	MaxOpenTableCount int
}

// GetSmallSizes returns budgets for simulated clusters.
func GetSmallSizes() Sizes {
	return Sizes{
		BlockCacheBytes: 8 << 20, MemTableBytes: 1 << 20, SegmentBytes: 64 << 10, MaxLogBytes: 4 << 20,
		ComparedRangeBytes: 16 << 10,
	}
}

// Options configure Open.
type Options struct {
	FS        vfs.FS
	Directory string
	ClusterID string
	Transport Transport
	// NewStateMachine is called by Open, BootstrapGroup and JoinGroup, once per replica.
	NewStateMachine func(groupID protocol.GroupID) StateMachine
	// OnLeaderChange, if set, is called when GroupStatus.IsLeader changes. It runs
	// on the event loop, so it may call only the Host methods that never block.
	// The call with true precedes the term's first confirmed read, and the call
	// with false precedes the removal or replacement of the group's keys.
	OnLeaderChange func(groupID protocol.GroupID, isLeader bool)
	// OnElection, if set, is called like OnLeaderChange when GroupStatus.IsElected becomes true. The replica then
	// accepts proposals and reads.
	OnElection func(groupID protocol.GroupID)
	// SaveTermStarts, if set, returns once the witnesses have the ListTermStarts of a shard in term. It may block.
	// A shard commits nothing in a term until this has succeeded, or every replica has an entry of that term.
	SaveTermStarts func(groupID protocol.GroupID, term uint64) error
	// AllowsFollowerLag, if set, selects the groups whose state only the leader reads. Their
	// followers apply entries in runs, up to 500 ms after the leader instead of 100 ms.
	AllowsFollowerLag func(groupID protocol.GroupID) bool
	// IsStoreListed, if set, selects the senders whose batches and snapshots are accepted. It must not block.
	IsStoreListed func(nodeID protocol.NodeID, storeID uint64) bool
	// HasLease, if set, reports whether this host may answer clients. Otherwise it leads only the groups in which no
	// other voter may. It runs on the event loop, and must not block.
	HasLease func() bool
	// IsDegraded, if set, reports whether most links of this host or of a peer are delayed. It runs on the event loop,
	// and must not block.
	IsDegraded func(nodeID protocol.NodeID) bool
	// IsSlow, if set, reports whether the control group has marked a host as slow. It must not block either.
	IsSlow func(nodeID protocol.NodeID) bool
	// GetRevision, if set, returns the cluster's revision. It runs on the event loop after Start, and must not block.
	GetRevision func() uint32
	// Witnesses defaults to none.
	Witnesses  Witnesses
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Sizes      Sizes
}

func (o *Options) setDefaults() {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.Sizes.BlockCacheBytes = cmp.Or(o.Sizes.BlockCacheBytes, DefaultBlockCacheBytes)
	o.Sizes.MemTableBytes = cmp.Or(o.Sizes.MemTableBytes, DefaultMemTableBytes)
	o.Sizes.SegmentBytes = cmp.Or(o.Sizes.SegmentBytes, 4<<20)
	o.Sizes.MaxLogBytes = cmp.Or(o.Sizes.MaxLogBytes, 1<<30)
	o.Sizes.ComparedRangeBytes = cmp.Or(o.Sizes.ComparedRangeBytes, 1<<20)
	const maxOpenTableCount = 8192
	o.Sizes.MaxOpenTableCount = min(cmp.Or(o.Sizes.MaxOpenTableCount, maxOpenTableCount), maxOpenTableCount)
	if o.AllowsFollowerLag == nil {
		o.AllowsFollowerLag = func(protocol.GroupID) bool { return false }
	}
	if o.IsStoreListed == nil {
		o.IsStoreListed = func(protocol.NodeID, uint64) bool { return true }
	}
	if o.HasLease == nil {
		o.HasLease = func() bool { return true }
	}
	if o.IsDegraded == nil {
		o.IsDegraded = func(protocol.NodeID) bool { return false }
	}
	if o.IsSlow == nil {
		o.IsSlow = func(protocol.NodeID) bool { return false }
	}
	if o.GetRevision == nil {
		o.GetRevision = func() uint32 { return protocol.Revision0 }
	}
	if o.Witnesses == nil {
		o.Witnesses = absentWitnesses{}
	}
	if o.OnElection == nil {
		o.OnElection = func(protocol.GroupID) {}
	}
	if o.OnLeaderChange == nil {
		o.OnLeaderChange = func(protocol.GroupID, bool) {}
	}
}

type metrics struct {
	syncSeconds, roundSeconds, applySeconds, witnessSeconds     prometheus.Histogram
	logBytes, ledGroups                                         prometheus.Gauge
	appliedEntries, elections, readRounds, sentSnapshots, drops prometheus.Counter
	comparedBytes, skippedComparisons                           prometheus.Counter
}

func (m *metrics) unregister(registerer prometheus.Registerer) {
	for _, collector := range []prometheus.Collector{
		m.syncSeconds, m.logBytes, m.ledGroups, m.appliedEntries, m.elections, m.readRounds, m.sentSnapshots, m.drops,
		m.comparedBytes, m.skippedComparisons, m.roundSeconds, m.applySeconds, m.witnessSeconds,
	} {
		if registerer != nil {
			registerer.Unregister(collector)
		}
	}
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "cpstore_raft_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newHistogram := func(name, help string) prometheus.Histogram {
		buckets := prometheus.ExponentialBuckets(100e-6, 2, 16)
		return factory.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	return &metrics{
		syncSeconds:    newHistogram("log_sync_seconds", "Duration of one log write and fdatasync."),
		roundSeconds:   newHistogram("read_round_seconds", "Time until a confirmation round's first response."),
		applySeconds:   newHistogram("apply_seconds", "Time from the commit of a batch's oldest entry to its result."),
		witnessSeconds: newHistogram("witness_seconds", "Duration of a request to the witnesses for a late voter."),
		logBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "log_bytes", Help: "Size of the live log segments.",
		}),
		ledGroups: factory.NewGauge(prometheus.GaugeOpts{
			Name: prefix + "led_groups", Help: "Groups that this host leads.",
		}),
		appliedEntries: newCounter("applied_entries_total", "Entries applied."),
		elections:      newCounter("elections_won_total", "Elections won, leadership transfers included."),
		readRounds:     newCounter("read_rounds_total", "Leadership confirmation rounds."),
		sentSnapshots:  newCounter("sent_snapshots_total", "Snapshots sent and installed."),
		drops: newCounter(
			"overload_drops_total", "Incoming batches and appends dropped because a queue was full.",
		),

		comparedBytes:      newCounter("compared_bytes_total", "Bytes of rows that were read for state comparisons."),
		skippedComparisons: newCounter("skipped_comparisons_total", "Ranges skipped because the queue was full."),
	}
}
