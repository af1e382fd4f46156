package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	maxWatchTimeout = time.Minute
	// maxCachedDeltas bounds the encodings kept per epoch. Most watchers are one epoch behind, or have no map.
	maxCachedDeltas = 32
)

// publisher hands the latest known map to its watchers.
type publisher struct {
	mutex   sync.Mutex
	current *publication
	stopped chan struct{}
}

// publication is the map at one epoch, with the encodings that watchers share.
type publication struct {
	view *clustermap.View
	// superseded is closed when there is a later publication.
	superseded chan struct{}
	mutex      sync.Mutex
	deltas     map[deltaKey]*sharedDelta
	getDigest  func() clustermap.CompactDigest
}

// audience determines what a caller may see of the map.
type audience int

const (
	// audienceClient sees no access key, and only the buckets that its key has a grant on.
	audienceClient audience = iota
	// audienceAdmin sees everything but the secrets.
	audienceAdmin
	audienceNode
)

type deltaKey struct {
	knownEpoch              uint64
	audience                audience
	isCompact, isCompressed bool
}

type sharedDelta struct {
	encoded    []byte
	isComplete bool
	// restrictedBuckets are the changed buckets that encoded omits, for audienceClient.
	restrictedBuckets []*protocol.Bucket
}

func newPublisher() *publisher {
	return &publisher{current: newPublication(nil), stopped: make(chan struct{})}
}

func newPublication(view *clustermap.View) *publication {
	return &publication{
		view: view, superseded: make(chan struct{}), deltas: map[deltaKey]*sharedDelta{},
		getDigest: sync.OnceValue(view.ComputeCompactDigest),
	}
}

// run publishes the router's views until ctx ends.
func (p *publisher) run(ctx context.Context, router *routing.Router) {
	defer close(p.stopped)
	changed, unsubscribe := router.Subscribe()
	defer unsubscribe()
	for {
		p.publish(router.View())
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// publish returns the current publication, whose epoch is at least that of view. view may be nil.
func (p *publisher) publish(view *clustermap.View) *publication {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if view.Epoch() > p.current.view.Epoch() {
		close(p.current.superseded)
		p.current = newPublication(view)
	}
	return p.current
}

func (p *publisher) watch(ctx context.Context, request *protocol.WatchMapRequest, keyID string) (*mapMessage, error) {
	timer := time.NewTimer(min(time.Duration(request.WaitMs)*time.Millisecond, maxWatchTimeout))
	defer timer.Stop()
	for {
		current := p.publish(nil)
		// The key may be newer than this publication. Its grants must be known, or the delta would omit its buckets for
		// good.
		if current.view.Epoch() > request.KnownEpoch &&
			(keyID == protocol.NodeKeyID || current.view.Key(keyID) != nil) {
			return current.encodeDelta(request.KnownEpoch, request.Form, keyID)
		}
		select {
		case <-current.superseded:
			continue
		case <-timer.C:
			if current.view != nil {
				// This server's own epoch lets the watcher notice that the server is behind.
				epoch := min(current.view.Epoch(), request.KnownEpoch)
				return &mapMessage{ClusterMap: &protocol.ClusterMap{Epoch: epoch, BaseEpoch: epoch}}, nil
			}
		case <-ctx.Done():
		case <-p.stopped:
		}
		return nil, protocol.Errorf(
			protocol.Code_UNAVAILABLE, "the metadata server is starting or stopping and has no cluster map to send",
		)
	}
}

// encodeDelta returns the changes after knownEpoch that keyID may see.
func (p *publication) encodeDelta(knownEpoch uint64, form *protocol.MapForm, keyID string) (*mapMessage, error) {
	key := deltaKey{knownEpoch: min(knownEpoch, p.view.Epoch())}
	key.isCompact, key.isCompressed = form.GetIsCompact(), form.GetIsCompressed()
	usesCache := (knownEpoch == 0) && key.isCompact && p.isCacheUseful(form.CachedEpoch)
	if usesCache {
		key.knownEpoch = form.CachedEpoch
	}
	accessKey := p.view.Key(keyID)
	switch {
	case keyID == protocol.NodeKeyID:
		key.audience = audienceNode
	case accessKey == nil || accessKey.IsRevoked:
		return nil, protocol.Errorf(protocol.Code_UNAUTHENTICATED, "access key %q is unknown or revoked", keyID)
	case accessKey.IsAdmin:
		key.audience = audienceAdmin
	}
	shared, err := p.getSharedDelta(key)
	if err != nil {
		return nil, err
	}
	// A key's grants never change, so the buckets omitted from one delta are omitted from all.
	message := &mapMessage{shared: shared.encoded, ClusterMap: new(protocol.ClusterMap)}
	message.Buckets = selectGrantedBuckets(shared.restrictedBuckets, accessKey)
	if usesCache && !shared.isComplete {
		buckets := p.view.Buckets()
		if key.audience == audienceClient {
			buckets = selectGrantedBuckets(buckets, accessKey)
		}
		message.Checksum = p.getDigest().ComputeChecksum(buckets)
	}
	return message, nil
}

// isCacheUseful is false if most disks have changed. Such clients share the encoding of the complete map instead.
func (p *publication) isCacheUseful(cachedEpoch uint64) bool {
	if (cachedEpoch == 0) || (cachedEpoch > p.view.Epoch()) {
		return false
	}
	return 2*p.view.CountChangedDisks(cachedEpoch) <= len(p.view.Disks())
}

func selectGrantedBuckets(buckets []*protocol.Bucket, accessKey *protocol.AccessKey) (granted []*protocol.Bucket) {
	for _, bucket := range buckets {
		if slices.ContainsFunc(accessKey.Grants, func(grant *protocol.Grant) bool {
			return grant.Bucket == bucket.Name || grant.Bucket == clustermap.AllBuckets
		}) {
			granted = append(granted, bucket)
		}
	}
	return granted
}

func (p *publication) getSharedDelta(key deltaKey) (*sharedDelta, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	shared := p.deltas[key]
	if shared != nil {
		return shared, nil
	}
	getDelta := p.view.Delta
	if key.isCompact {
		getDelta = p.view.GetCompactDelta
	}
	delta := getDelta(key.knownEpoch)
	if key.isCompressed {
		clustermap.CompressTopology(delta)
	}
	shared = &sharedDelta{isComplete: delta.BaseEpoch == 0}
	switch key.audience {
	case audienceClient:
		shared.restrictedBuckets = delta.Buckets
		delta.Buckets = nil
		delta.Keys = nil
	case audienceAdmin:
		for index, accessKey := range delta.Keys {
			delta.Keys[index] = accessKey.CloneVT()
			delta.Keys[index].Secret = ""
		}
	}
	var err error
	shared.encoded, err = delta.MarshalVT()
	if err != nil {
		return nil, err
	}
	if len(p.deltas) >= maxCachedDeltas {
		maps.DeleteFunc(p.deltas, func(key deltaKey, _ *sharedDelta) bool { return key.knownEpoch != 0 })
	}
	p.deltas[key] = shared
	return shared, nil
}

// mapMessage encodes as shared followed by ClusterMap. Protobuf decodes a concatenation as the merge of its parts.
type mapMessage struct {
	shared []byte
	*protocol.ClusterMap
}

func (m *mapMessage) SizeVT() int { return len(m.shared) + m.ClusterMap.SizeVT() }

// MarshalToSizedBufferVT fills the end of buffer, as the generated code does.
func (m *mapMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	size, err := m.ClusterMap.MarshalToSizedBufferVT(buffer)
	return size + copy(buffer[len(buffer)-size-len(m.shared):], m.shared), err
}
