package repair

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	leadershipPollInterval = 500 * time.Millisecond
	// maxConcurrentScans bounds the processors that read pages of stripes.
	maxConcurrentScans = 2
)

// Options configures a Service.
type Options struct {
	// Router must already have a map.
	Router *routing.Router
	Server *rpc.Server
	Host   *multiraft.Host
	// GetShard returns the state machine of a local replica, or nil.
	GetShard func(shardID protocol.ShardID) *shard.Shard
	// ProposeSkippedTick precedes each command, so that an idle shard loses no time.
	ProposeSkippedTick func(shardID protocol.ShardID)
	WallClock          func() time.Time
	Logger             *slog.Logger
	Registerer         prometheus.Registerer
}

// Service runs on every metadata server.
type Service struct {
	options  Options
	ctx      context.Context
	cancel   context.CancelFunc
	topology atomic.Pointer[topology]
	reports  chan fragmentReport

	scanSlots          *semaphore.Weighted
	searchSlots        *semaphore.Weighted
	digestSlots        *semaphore.Weighted
	rebuildSlots       *semaphore.Weighted
	rewriteSlots       *semaphore.Weighted
	abortedPackSlots   *semaphore.Weighted
	adoptionSlots      *semaphore.Weighted
	rebuildLoad        serverLoad
	refusals           refusalTable
	rewrittenBytes     rewrittenBytes
	promptAuditLimiter *rate.Limiter
	indexLimiter       *rate.Limiter
	// activeRepairCount counts the rebuilds below priorityMove that hold or await a slot.
	activeRepairCount atomic.Int64

	checkedFragments, damagedFragments, failedRebuilds prometheus.Counter
	scannedStripes, digestedFragments                  prometheus.Counter
	movedFragments, movedBytes, rewrittenPacks         *prometheus.CounterVec

	// mutex guards leaders, and orders additions to workers before the cancellation of ctx.
	mutex   sync.Mutex
	leaders map[protocol.ShardID]*leader
	// workers counts the goroutines that use the database.
	workers sync.WaitGroup
}

// Start registers the service's handlers and begins to follow the host's leaderships.
func Start(options Options) *Service {
	s := &Service{
		options:            options,
		reports:            make(chan fragmentReport, maxQueuedReports),
		scanSlots:          semaphore.NewWeighted(maxConcurrentScans),
		searchSlots:        semaphore.NewWeighted(maxConcurrentSearches),
		digestSlots:        semaphore.NewWeighted(maxConcurrentDigests),
		rebuildSlots:       semaphore.NewWeighted(rebuildCapacity),
		rewriteSlots:       semaphore.NewWeighted(rebuildCapacity),
		abortedPackSlots:   semaphore.NewWeighted(rebuildCapacity),
		adoptionSlots:      semaphore.NewWeighted(rebuildCapacity),
		promptAuditLimiter: rate.NewLimiter(promptAuditFragmentsPerSecond, maxPageFragments),
		indexLimiter:       rate.NewLimiter(maxIndexCommandsPerSecond, 1),
		leaders:            map[protocol.ShardID]*leader{},
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.topology.Store(newTopology(options.Router.View()))
	s.registerMetrics()
	rpc.HandleAsync(options.Server, protocol.Method_REPORT_FRAGMENTS, rpc.AccessKey, s.handleReportFragments)
	rpc.Handle(options.Server, protocol.Method_CHECK_SHARD, rpc.AccessAdmin, s.handleCheckShard)
	rpc.Handle(options.Server, protocol.Method_COMPARE_DIGESTS, rpc.AccessNode, s.handleCompareDigests)
	loops := []func(){
		s.runSupervisor, s.runReports, s.runIndexCompactor,
		s.runRebalancer, s.runDemoter, s.runZoneScans, s.runSpreader,
	}
	for _, run := range loops {
		s.workers.Go(run)
	}
	return s
}

func (s *Service) registerMetrics() {
	factory := promauto.With(s.options.Registerer)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: "cpstore_metadata_repair_" + name + "_total", Help: help}
	}
	s.checkedFragments = factory.NewCounter(describe(
		"checked_fragments", "Fragments that a storage server was asked about.",
	))
	s.damagedFragments = factory.NewCounter(describe(
		"damage_findings", "Checks that found a referenced fragment missing or corrupt.",
	))
	s.failedRebuilds = factory.NewCounter(describe("failed_rebuilds", "Rebuilds that failed and will be retried."))
	s.scannedStripes = factory.NewCounter(describe("scanned_stripes", "Rows of stripes that scans have read."))
	s.digestedFragments = factory.NewCounter(describe("digested_fragments", "Fragments that were audited by digest."))
	s.movedFragments = factory.NewCounterVec(
		describe("fragments", "Fragments stored in a new location."), []string{"purpose"},
	)
	s.movedFragments.WithLabelValues(purposeRepair) // The series exists before the first repair.
	s.movedBytes = factory.NewCounterVec(
		describe("bytes", "Bytes of fragments stored in a new location."), []string{"purpose"},
	)
	s.rewrittenPacks = factory.NewCounterVec(
		describe("rewritten_packs", "Packs that were copied into a new stripe."), []string{"purpose"},
	)
	s.rewrittenPacks.WithLabelValues(purposeCompaction)
	addLeaderGauge := func(name, help string, getValue func(*leader) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cpstore_metadata_" + name, Help: help}, func() (sum float64) {
			for _, l := range s.listLeaders() {
				sum += float64(getValue(l))
			}
			return sum
		})
	}
	addLeaderGauge("dead_pack_bytes", "Bytes of deleted files, before parity, that the packs of the led shards hold.",
		func(l *leader) uint64 { return l.deadBytes.Load() })
}

// Close stops all work. Afterwards nothing reads the host's database.
func (s *Service) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.workers.Wait()
}

// serveRequest runs a handler that reads the database. Close cancels it and waits for it.
func (s *Service) serveRequest(
	ctx context.Context, handle func(context.Context) (rpc.Message, error),
) (rpc.Message, error) {
	stoppingError := protocol.Errorf(protocol.Code_UNAVAILABLE, "the repair service is stopping")
	s.mutex.Lock()
	if s.ctx.Err() != nil {
		s.mutex.Unlock()
		return nil, stoppingError
	}
	s.workers.Add(1)
	s.mutex.Unlock()
	defer s.workers.Done()

	ctx, cancel := context.WithCancel(ctx)
	defer context.AfterFunc(s.ctx, cancel)()
	defer cancel()
	response, err := handle(ctx)
	if s.ctx.Err() != nil {
		return nil, stoppingError
	}
	return response, err
}

func (s *Service) validateShardID(shardID protocol.ShardID) error {
	shardCount := s.topology.Load().view.Settings().ShardCount
	if uint32(shardID) >= shardCount {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT,
			"shard ID %d is not below shard_count %d", shardID, shardCount)
	}
	return nil
}

// GetReport returns the repair state of a shard, which is incomplete unless this server leads it.
func (s *Service) GetReport(shardID protocol.ShardID) *protocol.RepairReport {
	l := s.getLeader(shardID)
	if l == nil {
		return &protocol.RepairReport{IsCountIncomplete: true}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.report.IsSearching = l.isSearchDue(l.report.DegradedStripeCount, l.report.UnreadableStripeCount)
	report := l.report.CloneVT()
	l.reportSuspectsLocked(report)
	stats := l.machine.GetStats()
	report.ConcentratedStripeCount = stats.ConcentratedStripeCount
	report.ScannedZoneEpoch = stats.ScannedZoneEpoch
	return report
}

func (s *Service) getLeader(shardID protocol.ShardID) *leader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leaders[shardID]
}

func (s *Service) listLeaders() []*leader {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.leaders))
}

// visitLeaders calls visit for each led shard in turn, and logs its failures under activity.
func (s *Service) visitLeaders(activity string, visit func(*leader) error) {
	for _, l := range s.listLeaders() {
		err := visit(l)
		if err != nil {
			l.logFailure(l.ctx, activity, err)
		}
	}
}

func (s *Service) runSupervisor() {
	mapChanges, unsubscribe := s.options.Router.Subscribe()
	defer unsubscribe()
	ticker := time.NewTicker(leadershipPollInterval)
	defer ticker.Stop()
	for {
		s.updateTopology()
		s.updateLeaders()
		select {
		case <-s.ctx.Done():
			return
		case <-mapChanges:
		case <-ticker.C:
		}
	}
}

func (s *Service) updateTopology() {
	previous := s.topology.Load()
	view := s.options.Router.View()
	if view.Epoch() == previous.view.Epoch() {
		return
	}
	current := newTopology(view)
	s.topology.Store(current)
	change := compareTopologies(previous, current)
	for _, l := range s.listLeaders() {
		l.handleChange(change)
	}
}

// updateLeaders gives each term of leadership its own leader.
func (s *Service) updateLeaders() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for shardID, l := range s.leaders {
		isRecovered := l.hasUnconfirmedRecovery() && s.topology.Load().view.HasRecoveryAfter(l.startEpoch)
		if isRecovered || (l.checkTerm() != nil) {
			l.cancel()
			delete(s.leaders, shardID)
		}
	}
	for shardID := range protocol.ShardID(s.topology.Load().view.Settings().ShardCount) {
		if s.leaders[shardID] != nil {
			continue
		}
		replica, err := s.findLedReplica(shardID)
		if err == nil {
			s.leaders[shardID] = startLeader(replica)
		}
	}
}
