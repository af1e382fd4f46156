package control

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/cluster/witness"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// planInterval also bounds the epochs that failures and free space cause, however many nodes flap.
	planInterval = time.Second
	// spaceUpdateInterval is the time between space updates that are not urgent.
	spaceUpdateInterval = 10 * time.Second
)

// Options are the dependencies of a Service.
type Options struct {
	Host      *multiraft.Host
	Router    *routing.Router
	Server    *rpc.Server
	Witnesses *witness.Client
	// GetStateMachine returns nil while this server hosts no replica of the control group.
	GetStateMachine func() *StateMachine
	WallClock       func() time.Time
	// ReadRecentTime, which may be nil, supplies the time that clients receive with the map.
	ReadRecentTime func() (now time.Time, isRecent bool)
	// RefreshExpiredClock is required with ReadRecentTime. It blocks for one attempt to make that succeed.
	RefreshExpiredClock func()
	// CheckGenerationLease fails while a recovery may have replaced this server's replicas.
	CheckGenerationLease func() error
	// OnRefusal, which may be nil, receives each change that the caller had no permission for. It must not block.
	OnRefusal  func(*protocol.AuditedChange)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Service runs on every metadata server. It serves WATCH_MAP, PROBE_SERVER and, while the server leads the control
// group, all other control methods.
type Service struct {
	options   Options
	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	changes   chan *change
	observer  *observer
	publisher *publisher
	metrics   *metrics
	// proposedBucketEpoch is the epoch of the latest delta with a bucket that this process has begun to propose.
	proposedBucketEpoch atomic.Uint64
	// changeExpiry belongs to runProposer.
	changeExpiry changeExpiry
	// witnessTransferFailure is nil unless the latest transfer of the witnesses' state has failed.
	witnessTransferFailure atomic.Pointer[string]
}

// Start registers the control methods and starts the background work.
func Start(options Options) *Service {
	s := &Service{
		options:   options,
		changes:   make(chan *change, maxQueuedChanges),
		observer:  newObserver(),
		publisher: newPublisher(),
		metrics:   newMetrics(options.Registerer),
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.workers.Go(func() { s.publisher.run(s.ctx, options.Router) })
	s.workers.Go(s.runProposer)
	s.workers.Go(s.runPlanner)
	s.workers.Go(s.runDeletions)
	s.workers.Go(s.runProber)
	s.workers.Go(s.runWitnessTransfers)
	s.registerHandlers()
	return s
}

// Close stops the background work and fails the waiting requests.
func (s *Service) Close() {
	s.cancel()
	s.workers.Wait()
}

// getLeaderView returns the local replica's map and term, or NOT_LEADER. It does not confirm leadership.
func (s *Service) getLeaderView() (*clustermap.View, uint64, error) {
	status, _ := s.options.Host.GetStatus(protocol.ControlGroupID)
	if status.IsLeader && s.ctx.Err() == nil {
		stateMachine := s.options.GetStateMachine()
		if stateMachine != nil && stateMachine.View() != nil {
			return stateMachine.View(), status.Term, nil
		}
	}
	return nil, 0, s.options.Host.NewRedirectError(protocol.ControlGroupID, status.LeaderNodeID)
}

// runPlanner queues a planning step whenever one would change the map. It never waits for a commit,
// so that a slow log does not look like a pause to the observer.
func (s *Service) runPlanner() {
	ticker := time.NewTicker(planInterval)
	defer ticker.Stop()
	var queued *change
	var spaceUpdatedAt time.Time
	for {
		select {
		case <-ticker.C:
		case <-s.ctx.Done():
			return
		}
		view, term, err := s.getLeaderView()
		if err != nil {
			s.metrics.setStatus(nil)
			continue
		}
		observed := s.observer.observe(view, term)
		observed.clusterTime = s.options.WallClock()
		s.observer.sampleHistory(observed, observed.clusterTime)
		s.metrics.setStatus(s.buildStatusWithHistory(view, observed))
		if queued != nil && !isClosed(queued.done) {
			continue
		}
		if time.Since(spaceUpdatedAt) >= min(spaceUpdateInterval, view.Settings().RepairDelay()) {
			observed.isSpaceUpdateDue = true
			spaceUpdatedAt = time.Now()
		}
		queued = s.enqueuePlan(view, observed)
	}
}

// enqueuePlan returns nil if a trial of the plan changes nothing, which spares an idle cluster the quorum round.
func (s *Service) enqueuePlan(view *clustermap.View, observed *observation) *change {
	trial := newTrialDraft(view)
	trial.plan(observed)
	if trial.computeDelta() == nil {
		return nil
	}
	queued := &change{apply: func(d *draft) error {
		// A registration may have been committed since the trial, so the observation is repeated.
		view, term, err := s.getLeaderView()
		if err == nil {
			latest := s.observer.observe(view, term)
			latest.isSpaceUpdateDue = observed.isSpaceUpdateDue
			latest.clusterTime = observed.clusterTime
			d.plan(latest)
		}
		return err
	}}
	if s.enqueue(queued) != nil {
		return nil
	}
	return queued
}

// newTrialDraft omits the buckets and keys, which no plan reads.
func newTrialDraft(view *clustermap.View) *draft {
	return newDraft(&protocol.ClusterMap{
		Epoch: view.Epoch(), Settings: view.Settings(), Nodes: view.Nodes(), Disks: view.Disks(), Groups: view.Groups(),
	})
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
