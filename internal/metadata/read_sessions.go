package metadata

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// sessionCacheDivisor is the ratio of the block cache's size to that of the session table.
	sessionCacheDivisor = 32
	// Objects of up to maxSmallObjectBytes are seldom read with several requests.
	maxSmallObjectBytes = 256 << 10
)

// The rules of a lookup's steps. A step of a later release has none, and is ignored.
var (
	openRule    = readsession.Rule{MayCreate: true, MayChangeContent: true}
	rulesByStep = map[protocol.ReadStep]readsession.Rule{
		protocol.ReadStep_READ_STEP_OPEN:             openRule,
		protocol.ReadStep_READ_STEP_CONTINUE:         {},
		protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN: {MayCreate: true},
	}
)

// errForwardedReopen makes the client repeat its lookup at the leader.
var errForwardedReopen = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"a lookup with leader_node_id cannot change the content of a read session")

// readSessions holds the read sessions of the shards that the server hosts; see package readsession.
// Its methods do not block, except runReplication.
type readSessions struct {
	getView func() *clustermap.View
	// getTable allocates the table and sets hasTable, so a cluster without S3 readers has none.
	getTable func() *readsession.Table
	hasTable atomic.Bool

	// hasWork wakes runReplication.
	hasWork chan struct{}
	mutex   sync.Mutex
	// changedSessions are yet to be sent to the other replicas. Guarded by mutex.
	changedSessions []readsession.Session
	// lostShardIDs are the shards that the server has stopped leading since the last round. Guarded by mutex.
	lostShardIDs []uint32
}

func newReadSessions(getView func() *clustermap.View, cacheBytes int64) *readSessions {
	r := &readSessions{getView: getView, hasWork: make(chan struct{}, 1)}
	tableBytes := cmp.Or(cacheBytes, multiraft.DefaultBlockCacheBytes) / sessionCacheDivisor
	r.getTable = sync.OnceValue(func() *readsession.Table {
		r.hasTable.Store(true)
		return readsession.NewTable(int(tableBytes / readsession.SessionBytes))
	})
	return r
}

// newSession returns a low-priority session that starts now.
func (r *readSessions) newSession(readerID uint64, name objectName, object *protocol.Object) readsession.Session {
	return readsession.Session{
		ID:            xxh3.HashStringSeed(name.key, readerID+uint64(name.bucketID)),
		Version:       object.Version,
		ContentHash:   xxh3.Hash(object.Checksum),
		ExpirySeconds: r.getTable().GetSeconds() + uint32(readsession.IdleTimeout/time.Second),
		ShardID:       uint16(protocol.ComputeShardID(name.bucketID, name.key, r.getView().Settings().ShardCount)),
	}
}

func (r *readSessions) updateSession(session readsession.Session, rule readsession.Rule) error {
	stored, result := r.getTable().Update(session, rule)
	if result == readsession.Refused {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"this reader opened version %d, and the key now has version %d with other content; "+
				"restart the read with a HEAD request, or send If-Match", stored.Version, session.Version)
	}
	// A small get causes no message, unless another replica may hold the previous content.
	if result == readsession.Reopened || (result == readsession.Changed && stored.IsHighPriority) {
		r.queueSession(stored)
	}
	return nil
}

// checkLookup records a lookup that found object, or refuses it.
func (r *readSessions) checkLookup(request *protocol.LookupRequest, object *protocol.Object) error {
	rule, isKnown := rulesByStep[request.ReadStep]
	if !isKnown {
		return nil
	}
	session := r.newSession(request.ReaderId, objectName{request.BucketId, request.Key}, object)
	session.IsHighPriority = rule != openRule || object.Size > maxSmallObjectBytes
	if rule == openRule && request.LeaderNodeId != 0 {
		return r.openOnRoute(session)
	}
	return r.updateSession(session, rule)
}

// openOnRoute opens a session for a lookup that was sent to a forwarder, but never changes its content. The client may
// have abandoned that request, opened an earlier version at the leader, and still be reading that version.
func (r *readSessions) openOnRoute(session readsession.Session) error {
	err := r.updateSession(session, readsession.Rule{MayCreate: true})
	if err != nil {
		return errForwardedReopen
	}
	return nil
}

// recordListing opens the listed keys, since a tool that takes sizes from a listing sends no HEAD.
func (r *readSessions) recordListing(request *protocol.ListObjectsRequest, entries []*protocol.ListEntry) {
	for _, entry := range entries {
		if entry.Object != nil {
			session := r.newSession(request.ReaderId, objectName{request.BucketId, entry.Key}, entry.Object)
			r.reopenSession(session, entry.Object.Size > maxSmallObjectBytes)
		}
	}
}

// recordCommit lets a reader continue in the version that it has written.
func (r *readSessions) recordCommit(request *protocol.ProposeRequest, outcome *protocol.Outcome) {
	command := request.Command
	if command.GetCommit() == nil || outcome.GetKind() != protocol.OutcomeKind_OUTCOME_KIND_COMMITTED {
		return
	}
	session := r.newSession(request.ReaderId, objectName{command.BucketId, command.Key}, command.GetCommit().Object)
	session.Version = outcome.Version
	r.reopenSession(session, false)
}

func (r *readSessions) reopenSession(session readsession.Session, mayCreate bool) {
	// A rule that may change the content refuses nothing.
	_ = r.updateSession(session, readsession.Rule{MayCreate: mayCreate, MayChangeContent: true})
}
