package metadata

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/cluster/agent"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/auditlog"
	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/metadata/membership"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/rangeguard"
	"github.com/curlew-genomics/cpstore/internal/metadata/repair"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxSegmentBytes is the largest log segment that Options.CacheBytes selects.
const maxSegmentBytes = 4 << 20

// ComputeMemoryLimit returns a size that a server's live memory stays below, whatever it stores. The caches take
// up to 1.9 x cacheBytes. The constant covers the memtables, and the limits on requests, replies and Raft's queues.
func ComputeMemoryLimit(cacheBytes int64) int64 { return 2*cacheBytes + 3<<30 }

// Options configures a Server.
type Options struct {
	// Node has the server's name, address and failure domains.
	Node      *protocol.Node
	Directory string
	FS        vfs.FS
	ClusterID string
	// InitialAddresses lists the metadata servers at cluster creation, identically on each.
	InitialAddresses []string
	// Settings and AdminKey are used only to form a new cluster.
	Settings *protocol.Settings
	AdminKey *protocol.AccessKey
	// CacheBytes sizes the block cache, and with it the memtables and the log. 0 selects the defaults.
	CacheBytes int64
	// MaxCachedFileCount is multiraft.Sizes.MaxOpenTableCount.
	MaxCachedFileCount int
	// RefusesTunnels and DelayScan are for tests; see node.Environment.
	RefusesTunnels bool
	DelayScan      func(yield func() error) error
	// ReadProcessorTimes may be nil.
	ReadProcessorTimes func() ProcessorTimes
	// AuditLogDirectory defaults to one inside Directory. AuditLogBytes is auditlog.Options.MaxStreamBytes.
	AuditLogDirectory string
	AuditLogBytes     int64
	Router            *routing.Router
	// Server should start to serve only after Start has returned, or GET_WITNESS would omit the store's counts.
	Server     *rpc.Server
	Agent      *agent.Agent
	Clock      *agent.Clock
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Server is a running metadata server.
type Server struct {
	options   Options
	ctx       context.Context
	cancel    context.CancelFunc
	member    *membership.Member
	transport raftTransport
	auditLog  *auditlog.Log
	lease     *generationLease
	links     *linkMonitor
	// done is closed when run has returned runErr.
	done      chan struct{}
	runErr    error
	closeOnce sync.Once
	closeErr  error

	// These are set before isServing, and before any handler is registered.
	host           *multiraft.Host
	shards         shardList
	space          *spaceGuard
	termStarts     *termStartSaver
	deletionGuard  *deletionGuard
	ticker         *shardTicker
	proposer       *commandProposer
	scheduler      *proposalScheduler
	deleter        *fragmentDeleter
	usage          *usageReader
	metrics        metrics
	repair         *repair.Service
	controlService *control.Service
	scans          scanQueues
	proposals      admission.ProcessorQueue

	announcer   announcer
	fullDiskLog rate.Sometimes
	// isOpen is set once ctx is.
	isOpen        atomic.Bool
	isServing     atomic.Bool
	isHandingOver atomic.Bool
	watchdog      diskWatchdog

	controlMachine atomic.Pointer[control.StateMachine]
	shardStates    shardRegistry

	// workers counts the goroutines that use the database, running queries included.
	workers     async.Gate
	lookupQueue lookupQueue
	forwarding  lookupForwarding
	rangeGuard  *rangeguard.Guard
	changeLogs  changeLogs
	tombstones  shard.TombstoneRanges
	delays      delayHistory
}

// Start recovers the local store and returns. The server then forms or joins the cluster in the background.
func Start(ctx context.Context, options Options) (*Server, error) {
	s := &Server{
		options:   options,
		transport: raftTransport{router: options.Router, pool: options.Router.Pool().Fork()},
		done:      make(chan struct{}),
		announcer: announcer{changed: make(chan struct{}, 1)},
		lease:     &generationLease{clock: options.Clock},
	}
	s.links = &linkMonitor{router: options.Router, pool: s.transport.pool, logger: options.Logger}
	s.links.steal.readTimes = options.ReadProcessorTimes
	s.lookupQueue.wakeUp.L = &s.lookupQueue.mutex
	s.fullDiskLog.Interval = time.Minute
	s.options.FS = filesystem.RetryWhileFull(options.FS, s.waitForSpace)
	cacheBytes := cmp.Or(options.CacheBytes, multiraft.DefaultBlockCacheBytes)
	s.ctx, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	s.rangeGuard = rangeguard.New(s.ctx, rangeguard.Options{
		Router: options.Router, NodeName: options.Node.Name, ReadTime: options.Clock.ReadTime, CacheBytes: cacheBytes,
	})
	s.changeLogs = newChangeLogs(cacheBytes)
	err := adjustReserveFile(options.FS, options.Directory, cacheBytes)
	if err != nil {
		options.Logger.Warn("cannot adjust the reserve file", "directory", options.Directory, "error", err)
	}
	s.auditLog, err = openAuditLog(options)
	if err != nil {
		s.transport.pool.Close()
		return nil, err
	}
	s.member, err = membership.Open(membership.Options{
		Node: options.Node, Directory: options.Directory, FS: s.options.FS,
		InitialAddresses: options.InitialAddresses, Settings: options.Settings, AdminKey: options.AdminKey,
		OnAuditedChanges: s.newAuditRecorder().logMapChanges,
		OpenHost:         s.openHost, Router: options.Router, Server: options.Server, Agent: options.Agent,
		Logger: options.Logger,
	})
	if err != nil {
		s.transport.pool.Close()
		s.auditLog.Close()
		return nil, err
	}
	s.isOpen.Store(true)
	go func() {
		defer close(s.done)
		err := s.run()
		if !errors.Is(err, context.Canceled) {
			s.runErr = err
		}
	}()
	return s, nil
}

func (s *Server) openHost(directory string, getGenesis func() *protocol.ClusterMap) (*multiraft.Host, error) {
	cacheBytes := s.options.CacheBytes
	// The previous store may have belonged to another genesis.
	s.shardStates.bucketNames.Clear()
	return multiraft.Open(multiraft.Options{
		Sizes: multiraft.Sizes{
			BlockCacheBytes: cacheBytes, MaxLogBytes: cacheBytes, MaxOpenTableCount: s.options.MaxCachedFileCount,
			MemTableBytes: min(cacheBytes/8, multiraft.DefaultMemTableBytes),
			SegmentBytes:  min(cacheBytes/128, maxSegmentBytes),
		},
		FS:        s.auditLog.GuardFlushes(s.options.FS),
		Directory: directory, ClusterID: s.options.ClusterID, Transport: s.transport,
		NewStateMachine: func(groupID protocol.GroupID) multiraft.StateMachine {
			return s.newStateMachine(groupID, getGenesis())
		},
		AllowsFollowerLag: func(groupID protocol.GroupID) bool { return groupID != protocol.ControlGroupID },
		OnElection:        func(groupID protocol.GroupID) { s.announcer.recordChange(groupID, true) },
		OnLeaderChange:    s.handleLeaderChange,
		SaveTermStarts:    s.saveStartOfTerm,
		IsStoreListed:     s.isStoreListed,
		Witnesses:         raftWitnesses{s.options.Agent.GetWitnessClient(), s.options.Router},
		HasLease:          s.lease.hasDirectLease,
		IsDegraded:        s.links.isDegraded,
		IsSlow:            func(id protocol.NodeID) bool { return s.options.Router.View().Node(id).GetIsSlow() },
		GetRevision:       func() uint32 { return s.options.Router.View().Settings().GetEffectiveRevision() },
		Logger:            s.options.Logger, Registerer: s.options.Registerer,
	})
}

// run joins the cluster and serves until Close or a fatal error. Afterwards nothing reads the database.
func (s *Server) run() error {
	host, nodeID, err := s.member.Join(s.ctx)
	if err != nil {
		return err
	}
	s.host = host
	s.proposals.WaitForProcessor = host.WaitForEventLoop
	s.scans = newScanQueues()
	s.createComponents()
	s.registerMetrics()
	host.Start(nodeID)
	s.controlService = control.Start(control.Options{
		Host: host, Router: s.options.Router, Server: s.options.Server, GetStateMachine: s.controlMachine.Load,
		ReadRecentTime: s.options.Clock.ReadRecentTime, RefreshExpiredClock: s.options.Agent.RefreshExpiredClock,
		CheckGenerationLease: s.lease.checkGenerationLease, Witnesses: s.options.Agent.GetWitnessClient(),
		OnRefusal: s.recordRefusedChange,
		WallClock: s.options.Clock.ReadTime, Logger: s.options.Logger, Registerer: s.options.Registerer,
	})
	defer s.controlService.Close()
	s.repair = repair.Start(repair.Options{
		Host: host, Router: s.options.Router, Server: s.options.Server, GetShard: s.shards.getMachine,
		WallClock: s.options.Clock.ReadTime, Logger: s.options.Logger, Registerer: s.options.Registerer,
		ProposeSkippedTick: func(shardID protocol.ShardID) { s.ticker.proposeSkippedTick(s.shards[shardID]) },
	})
	defer s.repair.Close()

	s.workers.Go(func() { s.deletionGuard.polls.runRounds(s.ctx) })
	s.workers.Go(func() { s.termStarts.saves.runRounds(s.ctx) })
	for range maxLookupWorkers {
		s.workers.Go(s.runLookupWorker)
	}
	s.workers.Go(s.runMaintenance)
	s.workers.Go(func() { s.watchdog.runPolls(s.ctx, host, s.options.Server, s.options.Logger) })
	s.workers.Go(func() { s.links.runLinkChecks(s.ctx, nodeID, s.auditLog.IsRefusingReads) })
	s.workers.Go(s.runListingCompactions)
	s.workers.Go(s.rangeGuard.Run)
	s.startLookupForwarding()
	s.workers.Go(func() {
		witnesses := s.options.Agent.GetWitnessClient()
		s.lease.runLeaseRenewals(s.ctx, witnesses, s.options.Router, s.host.StoreID(), s.member.GetAppliedEpoch)
	})
	s.registerHandlers()
	s.registerBackupHandlers(nodeID)
	s.workers.Go(func() { s.announcer.runAnnouncements(s.ctx, s.options.Server) })
	s.options.Agent.StartHeartbeats(nodeID, s.fillHeartbeat)
	s.isServing.Store(true)
	s.options.Logger.Info("the metadata server has joined the cluster", "node_id", nodeID)

	err = s.member.Run(s.ctx)

	s.isServing.Store(false)
	s.cancel()
	s.workers.Close()
	s.lookupQueue.close()
	s.workers.Wait()
	return err
}

// createComponents creates the parts of the server that need its host and the shard count. It starts none.
func (s *Server) createComponents() {
	router := s.options.Router
	witnesses := s.options.Agent.GetWitnessClient()
	s.shards = s.shardStates.listStates(router.View().Settings().ShardCount)
	s.space = newSpaceGuard(s.host, router, s.shards)
	s.usage = &usageReader{host: s.host, router: router, shards: s.shards}
	s.deletionGuard = newDeletionGuard(router, func() error { return witnesses.FetchMapsForLeader(s.ctx) })
	s.termStarts = &termStartSaver{
		ctx: s.ctx, host: s.host, router: router, witnesses: witnesses, shards: s.shards,
		getAppliedEpoch: s.member.GetAppliedEpoch,
	}
	s.termStarts.saves = newSharedRounds(s.termStarts.saveAllTermStarts)
	s.ticker = &shardTicker{ctx: s.ctx, host: s.host, router: router, shards: s.shards}
	s.proposer = &commandProposer{
		host: s.host, router: router, clock: s.options.Clock, shards: s.shards, ticker: s.ticker,
		termStarts: s.termStarts, rangeGuard: s.rangeGuard, metrics: &s.metrics, logger: s.options.Logger,
	}
	s.ticker.proposeCommand = s.proposer.proposeCommand
	s.scheduler = &proposalScheduler{
		proposer: s.proposer, proposals: &s.proposals, recordRead: s.recordRead,
	}
	s.deleter = &fragmentDeleter{
		ctx: s.ctx, workers: &s.workers, host: s.host, router: router, shards: s.shards, guard: s.deletionGuard,
		termStarts: s.termStarts, proposeCommand: s.proposer.proposeCommand, metrics: &s.metrics,
		logger: s.options.Logger, schedule: newDeleteSchedule(), slots: semaphore.NewWeighted(maxConcurrentDeletes),
	}
}

// saveStartOfTerm is multiraft.Options.SaveTermStarts, which the host may call before the server serves.
func (s *Server) saveStartOfTerm(shardID protocol.ShardID, term uint64) error {
	if !s.isServing.Load() {
		return errLeadershipChanged
	}
	return s.termStarts.saveStartOfTerm(shardID, term)
}

func (s *Server) registerHandlers() {
	server := s.options.Server
	if !s.options.RefusesTunnels {
		server.AllowTunnels(s.transport.pool, s.transport.isTunnelTarget)
	}
	server.SetRequestFilter(s.options.Router.CheckBucketNameHash)
	rpc.HandleAsync(server, protocol.Method_RAFT_MESSAGES, rpc.AccessNode, s.handleRaftMessages)
	rpc.HandleAsync(server, protocol.Method_PROPOSE, rpc.AccessKey, s.handlePropose)
	rpc.HandleAsync(server, protocol.Method_LOOKUP, rpc.AccessKey, s.handleLookup)
	rpc.HandleAsync(server, protocol.Method_REPORT_REFUSAL, rpc.AccessKey, s.handleReportRefusal)
	s.rangeGuard.RegisterHandlers(server)
	rpc.Handle(server, protocol.Method_RAFT_SNAPSHOT, rpc.AccessNode, trackHandler(s, s.handleRaftSnapshot))
	rpc.HandleCancellable(server, protocol.Method_LIST_OBJECTS, rpc.AccessKey, trackHandler(s, s.handleListObjects))
	rpc.HandleCancellable(server, protocol.Method_LIST_VERSIONS, rpc.AccessKey, trackHandler(s, s.handleListVersions))
	rpc.HandleCancellable(server, protocol.Method_WATCH_OBJECTS, rpc.AccessKey, trackHandler(s, s.handleWatchObjects))
	rpc.HandleCancellable(server, protocol.Method_LIST_UPLOADS, rpc.AccessKey, trackHandler(s, s.handleListUploads))
	rpc.Handle(server, protocol.Method_GET_BUCKET_USAGE, rpc.AccessKey, trackHandler(s, s.handleGetBucketUsage))
	rpc.HandleCancellable(server, protocol.Method_LIST_MEMBERS, rpc.AccessKey, trackHandler(s, s.handleListMembers))
	rpc.HandleCancellable(server, protocol.Method_LIST_RUN_UPLOADS, rpc.AccessKey,
		trackHandler(s, s.handleListRunUploads))
	rpc.Handle(server, protocol.Method_LIST_PARTS, rpc.AccessKey, trackHandler(s, s.handleListParts))
	rpc.HandleCancellable(server, protocol.Method_READ_FENCES, rpc.AccessKey, trackHandler(s, s.handleReadFences))
	rpc.HandleCancellable(server, protocol.Method_LOOKUP_BATCH, rpc.AccessKey, trackHandler(s, s.handleLookupBatch))
	rpc.Handle(server, protocol.Method_GET_OUTCOME, rpc.AccessKey, trackHandler(s, s.handleGetOutcome))
	rpc.Handle(server, protocol.Method_LIST_NONEMPTY_BUCKETS, rpc.AccessNode,
		trackHandler(s, s.handleListNonemptyBuckets))
	rpc.Handle(server, protocol.Method_GET_VERDICTS, rpc.AccessNode, trackHandler(s, s.handleGetVerdicts))
}

func newStoppingError() error {
	return protocol.Errorf(protocol.Code_UNAVAILABLE, "the metadata server is stopping")
}

// beginQuery keeps the database open until the caller calls workers.Done, unless the server is stopping.
func (s *Server) beginQuery() (isAdmitted bool) {
	return (s.ctx.Err() == nil) && s.workers.TryEnter()
}

// runQuery calls query while the database stays open, unless the server is stopping.
func (s *Server) runQuery(query func()) {
	isAdmitted := s.beginQuery()
	if isAdmitted {
		defer s.workers.Done()
		query()
	}
}

// trackHandler keeps the database open while handle runs, and ends its context when the server stops.
func trackHandler[Request any](
	s *Server, handle func(context.Context, *rpc.Call, *Request) (rpc.Message, error),
) func(context.Context, *rpc.Call, *Request) (rpc.Message, error) {
	return func(ctx context.Context, call *rpc.Call, request *Request) (rpc.Message, error) {
		isAdmitted := s.beginQuery()
		if !isAdmitted {
			return nil, newStoppingError()
		}
		defer s.workers.Done()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(s.ctx, cancel)()
		response, err := handle(ctx, call, request)
		return response, multiraft.ConvertReadError(err)
	}
}

func sendReply(call *rpc.Call, response rpc.Message, err error) {
	if err != nil {
		call.Fail(err)
	} else {
		call.Reply(response)
	}
}

// IsReady reports whether the server serves, its store is verified, and each of its replicas is a voter that knows a
// leader.
func (s *Server) IsReady() bool {
	return s.isServing.Load() && !s.isHandingOver.Load() && s.host.IsVerified() && s.member.HasReadyReplicas()
}

// IsShardLeader reports whether the server leads a shard, without confirming that with a quorum.
func (s *Server) IsShardLeader(shardID protocol.ShardID) bool {
	return s.isServing.Load() && s.shardStates.getState(shardID).isLeader()
}

// HandOver transfers the leadership of every group to other servers, for as long as ctx allows,
// and keeps the server from leading again. It precedes Close in a graceful shutdown.
func (s *Server) HandOver(ctx context.Context) {
	s.isHandingOver.Store(true)
	if s.isServing.Load() {
		s.rangeGuard.HandOver(ctx)
		s.host.HandOverAll(ctx)
	}
}

// Done is closed once the server has stopped serving, through Close or a fatal error. Close is required either way.
func (s *Server) Done() <-chan struct{} { return s.done }

// Err returns the fatal error that stopped the server, or nil.
func (s *Server) Err() error {
	select {
	case <-s.done:
		return s.runErr
	default:
		return nil
	}
}

// Close stops the server and closes its store. It is idempotent.
func (s *Server) Close() error {
	s.closeOnce.Do(func() {
		s.cancel()
		<-s.done
		s.proposals.Close()
		s.closeErr = s.member.Close(s.runErr)
		s.transport.pool.Close()
		s.auditLog.Close()
		for _, state := range s.shards {
			s.handleLeaderChange(state.id, false)
		}
	})
	return s.closeErr
}
