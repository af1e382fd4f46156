package routing

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// watchWait bounds how long a server that is cut off from the control group can hide a change.
	watchWait    = 3 * time.Second
	watchTimeout = watchWait + 10*time.Second
	// firstFetchHedgeDelay staggers the requests for the first map, so that a paused seed costs only this much.
	// More than two late seeds suggest an overload, which dials would increase, so overloadHedgeDelay applies then.
	firstFetchHedgeDelay = 25 * time.Millisecond
	overloadHedgeDelay   = 200 * time.Millisecond
	maxPromptHedgeCount  = 2
	minWatchRetryDelay   = 20 * time.Millisecond
	maxWatchRetryDelay   = time.Second
	// Up to maxPreconnectedSeeds seeds are dialed while the first map is fetched, since one leads the first shard used.
	maxPreconnectedSeeds = 3
	// Thousands of clients may be idle, so their polls need neither pings nor handshakes. A client pings only
	// after pollProbeDelay, and prefers its connected servers except in one of pollsPerDial polls.
	pollProbeDelay = watchWait + 500*time.Millisecond
	pollsPerDial   = 20
)

func (r *Router) watchMap() {
	retryIndex := 0
	lastAddress := ""
	for pollCount := 1; r.ctx.Err() == nil; pollCount++ {
		startTime := time.Now()
		view := r.view.Load()
		prefersConnected := r.isCompact && (pollCount%pollsPerDial != 0)
		var err error
		lastAddress, err = r.pollMap(view, r.listWatchAddresses(view, lastAddress, prefersConnected))
		r.setWatchError(err)
		if r.view.Load() != view || (err == nil && time.Since(startTime) >= watchWait/2) {
			retryIndex = 0
			continue
		}
		_ = async.Sleep(r.ctx, async.ComputeBackoff(retryIndex, minWatchRetryDelay, maxWatchRetryDelay))
		retryIndex++
	}
}

func (r *Router) getWatchError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.watchError
}

// HasWatchError reports whether no metadata server has answered the latest poll of the map.
func (r *Router) HasWatchError() bool { return r.getWatchError() != nil }

// GetUnformedClusterError returns a metadata server's explanation of why there is no map yet, or nil.
func (r *Router) GetUnformedClusterError() error {
	if r.View() != nil {
		return nil
	}
	return protocol.FindUnformedClusterError(r.getWatchError())
}

// HasGenesisMismatch reports whether the last poll of the map found a server of another genesis, and none of its own.
func (r *Router) HasGenesisMismatch() bool { return protocol.IsGenesisMismatch(r.getWatchError()) }

func (r *Router) setWatchError(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil && r.watchError == nil && r.ctx.Err() == nil {
		r.options.Logger.Debug("no metadata server provides the cluster map", "error", err)
	}
	if (protocol.FindUnformedClusterError(err) != nil) && (protocol.FindUnformedClusterError(r.watchError) == nil) {
		r.options.Logger.Warn("waiting for the cluster map", "error", err)
	}
	if protocol.IsGenesisMismatch(err) && !protocol.IsGenesisMismatch(r.watchError) {
		r.options.Logger.Error("only metadata servers of another genesis answer", "error", err)
	}
	r.watchError = err
	r.broadcastLocked()
}

// PreferControlReplicas makes the router poll the control group's replicas for the map. A server that answers
// WATCH_MAP needs that: servers that poll each other would all learn of a change only after watchWait.
func (r *Router) PreferControlReplicas() { r.prefersControlReplicas.Store(true) }

func hostsControlReplica(view *clustermap.View, address string) bool {
	return slices.ContainsFunc(view.Group(protocol.ControlGroupID).GetReplicas(), func(replica *protocol.Replica) bool {
		return view.Node(replica.NodeID()).GetAddress() == address
	})
}

// listWatchAddresses returns the metadata servers in random order, except that the unresponsive ones
// and lastAddress, whose map may be stale, come last.
func (r *Router) listWatchAddresses(view *clustermap.View, lastAddress string, prefersConnected bool) []string {
	addresses := slices.Clone(r.options.MetadataAddresses)
	if view != nil {
		for _, node := range view.Nodes() {
			if node.Role == protocol.Role_ROLE_METADATA && node.State != protocol.State_STATE_REMOVED &&
				!slices.Contains(addresses, node.Address) {
				addresses = append(addresses, node.Address)
			}
		}
	}
	var first, preferred, others []string
	for _, index := range rand.Perm(len(addresses)) {
		address := addresses[index]
		switch {
		case address == lastAddress:
			others = slices.Insert(others, 0, address)
		case !r.pool.IsResponsive(address):
			others = append(others, address)
		case (view != nil) && r.prefersControlReplicas.Load() && hostsControlReplica(view, address),
			prefersConnected && r.pool.HasConnection(address):
			first = append(first, address)
		default:
			preferred = append(preferred, address)
		}
	}
	return slices.Concat(first, preferred, others)
}

func (r *Router) newPollRequest(view *clustermap.View, query mapQuery) rpc.Request {
	message := &protocol.WatchMapRequest{KnownEpoch: query.knownEpoch, Form: query.form}
	message.WaitMs = uint32(watchWait.Milliseconds())
	request := rpc.Request{Method: protocol.Method_WATCH_MAP, Message: message, IsBackground: true}
	request.SkipsPings = r.isCompact && (view != nil)
	if view == nil {
		request.IsEmbeddable = true
		request.CallLog = &r.firstMapCalls
	}
	return request
}

// pollMap long-polls one server after another until one answers, and returns its address.
// An unresponsive server's request stays open.
func (r *Router) pollMap(view *clustermap.View, addresses []string) (string, error) {
	query := r.newMapQuery(view)
	ctx, cancel := context.WithTimeout(r.ctx, watchTimeout)
	defer cancel()
	tries := newTrySet(r.pool)
	defer tries.cancelAll()
	request := r.newPollRequest(view, query)
	lastError := errors.New("no metadata server address is configured")
	var refusals []error
	for nextIndex, isHedgeDue := 0, false; ; {
		for _, ended := range tries.takeEnded() {
			err := r.installAnswer(ended, query)
			if (err == nil) || errors.Is(err, errCacheMismatch) {
				return ended.address, err
			}
			if (view == nil) && (protocol.FindUnformedClusterError(err) != nil) {
				// The missing server may delay the end of this poll beyond a caller's deadline.
				r.setWatchError(err)
			}
			if !protocol.IsGenesisMismatch(lastError) {
				lastError = cmp.Or(protocol.FindUnformedClusterError(lastError), err)
			}
			if protocol.GetCode(err) == protocol.Code_UNAUTHENTICATED {
				refusals = append(refusals, err)
			}
		}
		isExhausted := nextIndex == len(addresses) && len(tries.open) == 0
		switch {
		case len(refusals) > len(addresses)/2 || (isExhausted && len(refusals) > 0):
			return "", refusals[0]
		case isExhausted:
			return "", lastError
		case nextIndex < len(addresses) && (isHedgeDue || !tries.hasResponsiveServer()):
			tries.start(addresses[nextIndex], request)
			nextIndex++
			isHedgeDue = false
			continue
		}
		if (view == nil) && (len(addresses) <= maxPreconnectedSeeds) {
			r.connectToAll(addresses[nextIndex:])
		}
		var hedgeTimer, probeTimer <-chan time.Time
		if view == nil && nextIndex < len(addresses) {
			hedgeTimer = time.After(getHedgeDelay(nextIndex))
		}
		if request.SkipsPings {
			probeTimer = time.After(pollProbeDelay)
		}
		select {
		case <-tries.events:
		case <-hedgeTimer:
			isHedgeDue = true
		case <-probeTimer:
			tries.probeServers()
		case <-ctx.Done():
			err := protocol.Errorf(protocol.Code_UNAVAILABLE, "no answer to WATCH_MAP within %s", watchTimeout)
			return "", cmp.Or[error](protocol.FindUnformedClusterError(lastError), err)
		}
	}
}

func getHedgeDelay(startedCount int) time.Duration {
	if startedCount > maxPromptHedgeCount {
		return overloadHedgeDelay
	}
	return firstFetchHedgeDelay
}

func (r *Router) connectToAll(addresses []string) {
	for _, address := range addresses {
		r.pool.Connect(address)
	}
}

func (r *Router) installAnswer(ended try, query mapQuery) error {
	delta := new(protocol.ClusterMap)
	err := ended.decodeResult(delta)
	if err == nil {
		err = r.installReply(query, delta)
	}
	if err != nil {
		return err
	}
	if r.view.Load() == nil {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "metadata server %s has no cluster map yet", ended.address)
	}
	return nil
}
