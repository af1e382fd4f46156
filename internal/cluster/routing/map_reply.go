package routing

import (
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ErrNoDisks replaces every answer of a cluster that is not in use. Metadata servers without their data may have formed
// it beside the original one, whose storage servers never join it.
var ErrNoDisks = &protocol.Error{
	Code: protocol.Code_UNAVAILABLE, IsClusterUnformed: true,
	Message: "no storage server has joined the cluster, or too few for a stripe; " +
		"unless it is new, its metadata servers have started without their data",
}

// IsInUse takes the records of a map. A cluster is in use once it has had a bucket, or disks on enough servers for a
// stripe. Fewer servers may be the empty ones of reinstalled machines, beside the original cluster.
func IsInUse(settings *protocol.Settings, disks []*protocol.Disk, buckets []*protocol.Bucket) bool {
	if len(buckets) > 0 {
		return true
	}
	nodeIDs := map[protocol.NodeID]bool{}
	for _, disk := range disks {
		nodeIDs[disk.NodeId] = true
	}
	return len(nodeIDs) >= max(int(settings.GetDataFragmentCount()+settings.GetParityFragmentCount()), 1)
}

// UseCompactMap makes the router fetch the map of clustermap.View.GetCompactDelta, which suffices for objects and
// buckets. Unless cacheDirectory is empty, it keeps a copy there. The call must precede every other.
// The router then accepts no first map that is not in use, whose genesis would keep it from a restored cluster.
func (r *Router) UseCompactMap(cacheDirectory string) {
	r.isCompact = true
	r.mapCache.path = getCachePath(cacheDirectory, r.options)
}

// mapQuery is the router's state when it sent a request for the map.
type mapQuery struct {
	knownEpoch uint64
	form       *protocol.MapForm
	// cached is nil unless the router had no map, and has read one from its cache.
	cached *clustermap.View
	sentAt time.Time
}

// newMapQuery takes the router's view, which may be nil.
func (r *Router) newMapQuery(view *clustermap.View) mapQuery {
	query := mapQuery{knownEpoch: view.Epoch()}
	if view == nil {
		query.cached = r.mapCache.getView()
	}
	query.form = &protocol.MapForm{IsCompressed: true, IsCompact: r.isCompact, CachedEpoch: query.cached.Epoch()}
	query.sentAt = time.Now()
	return query
}

// installReply takes the reply to query.
func (r *Router) installReply(query mapQuery, reply *protocol.ClusterMap) error {
	isWorthSaving := (r.mapCache.path != "") && (r.view.Load() == nil) && (reply.SizeVT() > maxUnsavedBytes)
	err := clustermap.ExpandTopology(reply)
	if err != nil {
		return err
	}
	delta, err := r.mapCache.completeMap(query.cached, reply)
	if err != nil {
		return err
	}
	isFirstMap := (r.view.Load() == nil) && (delta.Epoch > 0)
	if r.isCompact && isFirstMap && !IsInUse(delta.Settings, delta.Disks, delta.Buckets) {
		return ErrNoDisks
	}
	r.recordClusterTime(reply, query.sentAt)
	r.Install(delta)
	view := r.view.Load()
	if view == nil {
		return nil
	}
	r.mapCache.releaseView()
	if isWorthSaving {
		// The caller is one of r.goroutines, so Close waits for this one too.
		r.goroutines.Go(func() {
			err := r.mapCache.saveView(view)
			if err != nil {
				r.options.Logger.Debug("cannot cache the cluster map", "error", err)
			}
		})
	}
	return nil
}
