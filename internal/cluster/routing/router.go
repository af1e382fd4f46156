// Package routing is a process's connection to the cluster: a connection pool, a cached
// cluster map that follows the control group, and the last known leader of each group.
package routing

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/base/tracing"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

var errRouterClosed = errors.New("the router is closed")

// Options configures a Router.
type Options struct {
	ClusterID string
	// MetadataAddresses are the seeds: any one of them leads to the rest of the cluster.
	MetadataAddresses []string
	Credential        rpc.Credential
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Network defaults to rpc.TCP.
	Network rpc.Network
	// WallClock is the machine's clock. It defaults to time.Now.
	WallClock func() time.Time
	Logger    *slog.Logger
}

// Router is safe for concurrent use.
type Router struct {
	options Options
	pool    *rpc.Pool
	view    atomic.Pointer[clustermap.View]
	// poolWithoutGenesis also reaches the servers of another genesis.
	poolWithoutGenesis *rpc.Pool
	// leaders is indexed by shard ID; the last element is the control group's.
	leaders [protocol.MaxShardCount + 1]atomic.Pointer[leaderCache]
	// clockSample is nil until a reply has supplied the time of the cluster.
	clockSample atomic.Pointer[clockSample]
	// unrecordedAddresses holds, by store ID, the addresses of metadata servers that the map does not show yet.
	unrecordedAddresses atomic.Pointer[map[uint64]string]
	// prefersControlReplicas is set by PreferControlReplicas.
	prefersControlReplicas atomic.Bool
	// areClaimsSuggested is LookupResponse.suggests_claims of the latest lookup.
	areClaimsSuggested atomic.Bool
	// firstMapCalls holds the requests for the first map, which belong to no operation.
	firstMapCalls tracing.CallLog
	retryCount    atomic.Int64
	// UseCompactMap sets isCompact and the path of mapCache.
	isCompact bool
	mapCache  mapCache
	// monotonicClocks serves proposal deadlines.
	monotonicClocks *monotonicClocks
	storageTunnels  storageTunnels

	ctx           context.Context
	cancel        context.CancelFunc
	startOnce     sync.Once
	foreignMapLog sync.Once
	goroutines    sync.WaitGroup

	urgentRefresh, lazyRefresh chan struct{}

	mutex sync.Mutex
	// subscribers maps each channel to whether announcements signal it too.
	subscribers map[chan struct{}]bool
	// watchError is why the last poll of the map failed, or nil.
	watchError error
	// stateChanged is closed and replaced when view or watchError changes.
	stateChanged chan struct{}
	// nextRound is the refresh that has not been sent yet.
	nextRound *refreshRound
}

// New returns a router that performs no I/O until its first use.
func New(options Options) *Router {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.WallClock == nil {
		options.WallClock = time.Now
	}
	r := &Router{
		monotonicClocks: newMonotonicClocks(),
		options:         options,
		urgentRefresh:   make(chan struct{}, 1),
		lazyRefresh:     make(chan struct{}, 1),
		subscribers:     map[chan struct{}]bool{},
		stateChanged:    make(chan struct{}),
		nextRound:       newRefreshRound(),
	}
	r.pool = rpc.NewPool(rpc.PoolOptions{
		ClusterID: options.ClusterID, Credential: options.Credential, TLS: options.TLS, Network: options.Network,
		OnAnnouncement: r.handleAnnouncement, GetGenesisID: r.GetGenesisID,
	})
	r.poolWithoutGenesis = r.pool.ForkWithoutGenesis()
	r.ctx, r.cancel = context.WithCancel(context.Background())
	return r
}

func (r *Router) start() {
	r.startOnce.Do(func() {
		r.goroutines.Go(r.watchMap)
		r.goroutines.Go(r.runRefreshes)
	})
}

// Pool returns the router's connections.
func (r *Router) Pool() *rpc.Pool { return r.pool }

// GetPoolWithoutGenesis returns connections for finding and dissolving a cluster of another genesis.
func (r *Router) GetPoolWithoutGenesis() *rpc.Pool { return r.poolWithoutGenesis }

// GetGenesisID returns that of the cached map, or 0 until there is one. It then never changes.
func (r *Router) GetGenesisID() uint64 {
	view := r.view.Load()
	if view == nil {
		return 0
	}
	return view.GenesisID()
}

// ListSeeds returns Options.MetadataAddresses, which the caller must not change.
func (r *Router) ListSeeds() []string { return r.options.MetadataAddresses }

// GetClusterID returns Options.ClusterID.
func (r *Router) GetClusterID() string { return r.options.ClusterID }

// GetRetryCount returns the number of tries of CallGroup that failed with a retryable error.
func (r *Router) GetRetryCount() int64 { return r.retryCount.Load() }

// Close ends the open calls and the background work.
func (r *Router) Close() {
	r.cancel()
	r.startOnce.Do(func() {})
	r.pool.Close()
	r.poolWithoutGenesis.Close()
	r.goroutines.Wait()
}

// View returns the cached map, or nil until one is known.
func (r *Router) View() *clustermap.View {
	r.start()
	return r.view.Load()
}

// WaitForView returns the cached map once there is one with at least minEpoch. It fails with UNAUTHENTICATED
// if the metadata servers refuse this process, and with UNAVAILABLE when ctx ends.
func (r *Router) WaitForView(ctx context.Context, minEpoch uint64) (*clustermap.View, error) {
	if r.View() == nil {
		span := tracing.StartSpan(ctx, "cluster_map")
		defer span.EndWait(&r.firstMapCalls)
	}
	for {
		view := r.View()
		if view != nil && view.Epoch() >= minEpoch {
			return view, nil
		}
		r.mutex.Lock()
		view = r.view.Load()
		watchError := r.watchError
		stateChanged := r.stateChanged
		r.mutex.Unlock()
		switch {
		case view != nil && view.Epoch() >= minEpoch:
			return view, nil
		case protocol.GetCode(watchError) == protocol.Code_UNAUTHENTICATED:
			return nil, watchError
		case view != nil:
			r.PromptRefresh()
		}
		select {
		case <-stateChanged:
		case <-ctx.Done():
			return nil, newRetryStopError("get the cluster map", false, watchError, ctx.Err())
		case <-r.ctx.Done():
			return nil, newRetryStopError("get the cluster map", false, nil, errRouterClosed)
		}
	}
}

// Install applies a map or a delta and retains its records. It ignores one that is
// not newer, and fetches the missing changes for a delta that starts after the cached epoch.
func (r *Router) Install(clusterMap *protocol.ClusterMap) {
	r.mutex.Lock()
	previous := r.view.Load()
	view, err := previous.Apply(clusterMap)
	if err == nil && view != previous {
		r.view.Store(view)
		r.forgetReplacedLeaders(view, previous.Epoch())
		r.broadcastLocked()
		for subscriber := range r.subscribers {
			async.Notify(subscriber)
		}
	}
	r.mutex.Unlock()
	if err != nil {
		r.PromptRefresh()
	}
	if previous.IsForeign(clusterMap) {
		r.foreignMapLog.Do(func() {
			r.options.Logger.Error(
				"ignoring a cluster map from another genesis: the metadata servers have formed twice", "epoch",
				clusterMap.Epoch,
			)
		})
	}
}

func (r *Router) broadcastLocked() {
	close(r.stateChanged)
	r.stateChanged = make(chan struct{})
}

// Subscribe returns a channel that is signalled after each later change of View. Signals coalesce.
func (r *Router) Subscribe() (changed <-chan struct{}, cancel func()) { return r.addSubscriber(false) }

// SubscribeToRoutes is Subscribe with a further signal after each announcement has updated the cached leaders.
func (r *Router) SubscribeToRoutes() (changed <-chan struct{}, cancel func()) {
	return r.addSubscriber(true)
}

func (r *Router) signalAnnouncement() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for subscriber, includesAnnouncements := range r.subscribers {
		if includesAnnouncements {
			async.Notify(subscriber)
		}
	}
}

func (r *Router) addSubscriber(includesAnnouncements bool) (changed <-chan struct{}, cancel func()) {
	r.start()
	subscriber := make(chan struct{}, 1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.subscribers[subscriber] = includesAnnouncements
	return subscriber, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.subscribers, subscriber)
	}
}

// Authorize checks a key's grant in the cached map, without blocking. It prompts a refresh
// if the map lacks the key or the bucket.
func (r *Router) Authorize(
	keyID string, bucketID protocol.BucketID, permission clustermap.Permission, target clustermap.Target,
) (clustermap.Scope, error) {
	scope, err := r.View().Authorize(keyID, bucketID, permission, target)
	if err != nil && protocol.GetCode(err) == protocol.Code_STALE_MAP {
		r.PromptRefresh()
	}
	return scope, err
}

// IsAdmin implements rpc.ServerOptions.IsAdmin.
func (r *Router) IsAdmin(keyID string) bool { return r.View().IsAdmin(keyID) }

// GetSecrets implements rpc.ServerOptions.GetSecrets for a router with the node credential. It calls a key
// unknown (UNAUTHENTICATED) only after a rate-limited refresh from a leader with the generation lease, and
// returns UNAVAILABLE if that fails.
// Its errors omit an unknown key's ID, which may be a secret in the wrong field.
func (r *Router) GetSecrets(ctx context.Context, keyID string) ([]string, error) {
	if keyID == protocol.NodeKeyID && r.options.Credential.KeyID == protocol.NodeKeyID {
		return []string{r.options.Credential.Secret}, nil
	}
	unformedError := r.GetUnformedClusterError()
	if unformedError != nil {
		return nil, unformedError
	}
	view := r.View()
	if view == nil || view.Key(keyID) == nil {
		isUnconfirmed, err := r.awaitRefresh(ctx, r.lazyRefresh)
		if (err == nil) && isUnconfirmed && (r.View().Key(keyID) == nil) {
			// A later generation of the control group may have created the key.
			err = errGenerationUnconfirmed
		}
		if err != nil {
			err = protocol.Errorf(protocol.Code_UNAVAILABLE, "cannot read the cluster map: %v", err)
			return nil, cmp.Or(r.GetUnformedClusterError(), err)
		}
	}
	key := r.View().Key(keyID)
	switch {
	case key == nil:
		return nil, protocol.Errorf(protocol.Code_UNAUTHENTICATED, "the access key is unknown")
	case key.IsRevoked:
		return nil, protocol.Errorf(protocol.Code_UNAUTHENTICATED, "access key %q is revoked", keyID)
	default:
		return []string{key.Secret}, nil
	}
}

// newRetryStopError reports that retries ended for cause. lastError, which may be nil, contributes its text only.
func newRetryStopError(operation string, mayHaveTakenEffect bool, lastError, cause error) error {
	result := protocol.Errorf(protocol.Code_UNAVAILABLE, "%s: unavailable", operation)
	if mayHaveTakenEffect {
		result = protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "%s: outcome unknown", operation)
	}
	if lastError != nil {
		result.Message += fmt.Sprintf(" (last error: %v)", lastError)
	}
	return fmt.Errorf("%w: %w", result, cause)
}
