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
		protocol.ReadStep_READ_STEP_LIST:             openRule,
		protocol.ReadStep_READ_STEP_CONTINUE:         {},
		protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN: {MayCreate: true},
	}
)

// These errors make the client repeat its lookup: at the leader, and without defers_reopen.
var (
	errForwardedReopen = protocol.Errorf(protocol.Code_UNAVAILABLE,
		"a lookup with leader_node_id cannot change the content of a read session")
	errDeferredReopen = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"a lookup with defers_reopen cannot change the content of a read session")
)

// readSessions holds the read sessions of the shards that the server hosts; see package readsession.
// Only the methods that copy sessions to other nodes block.
type readSessions struct {
	getView func() *clustermap.View
	// getTable allocates the table and sets hasTable, so a cluster without S3 readers has none.
	getTable func() *readsession.Table
	hasTable atomic.Bool

	// These wake runSessionReplication.
	hasChanges, hasNewLeader chan struct{}

	mutex sync.Mutex
	// changedSessions are yet to be sent to the other replicas. Guarded by mutex.
	changedSessions []readsession.Session
	// failedNodeIDs holds the nodes that may have missed a copy. Guarded by mutex.
	failedNodeIDs map[protocol.NodeID]bool
}

func newReadSessions(getView func() *clustermap.View, cacheBytes int64) *readSessions {
	r := &readSessions{
		getView:       getView,
		hasChanges:    make(chan struct{}, 1),
		hasNewLeader:  make(chan struct{}, 1),
		failedNodeIDs: map[protocol.NodeID]bool{},
	}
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
		CRC64:         object.Crc64,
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
	if (result == readsession.Reopened) || ((result == readsession.Changed) && stored.IsHighPriority) {
		r.queueSession(stored)
	}
	return nil
}

func (r *readSessions) isGuarded(bucketID protocol.BucketID) bool {
	return !r.getView().Bucket(bucketID).GetIsRangeGuardDisabled()
}

// checkLookup records a lookup that found object, or refuses it.
func (r *readSessions) checkLookup(request *protocol.LookupRequest, object *protocol.Object) error {
	rule, isKnown := rulesByStep[request.ReadStep]
	// Of the named versions, only the null version can be overwritten.
	hasFixedContent := (request.VersionId != 0) && (request.VersionId != protocol.NullVersionID)
	if !isKnown || hasFixedContent || !r.isGuarded(request.BucketId) {
		return nil
	}
	session := r.newSession(request.ReaderId, objectName{request.BucketId, request.Key}, object)
	session.IsHighPriority = (rule != openRule) || (object.Size > maxSmallObjectBytes)
	session.FollowsListings = request.ReadStep == protocol.ReadStep_READ_STEP_LIST
	if rule == openRule {
		err := r.checkReopen(request, session)
		if err != nil {
			return err
		}
	}
	return r.updateSession(session, rule)
}

// checkReopen refuses a change of content by a request that may be late. Its client may have abandoned it,
// opened an earlier version with another request, and still be reading that version.
func (r *readSessions) checkReopen(request *protocol.LookupRequest, session readsession.Session) error {
	stored := r.getTable().FindSession(session.ID)
	switch {
	case stored.HasSameContent(session):
		return nil
	case request.DefersReopen && stored.IsHighPriority:
		return errDeferredReopen
	case request.LeaderNodeId != 0:
		return errForwardedReopen
	}
	return nil
}

// recordListing starts sessions of large objects, since a tool that takes sizes from a listing sends no HEAD.
// It only marks the entries that need a reopen, because the client discards those beyond its merged page.
func (r *readSessions) recordListing(request *protocol.ListObjectsRequest, entries []*protocol.ListEntry) {
	if !r.isGuarded(request.BucketId) {
		return
	}
	for _, entry := range entries {
		if entry.Object == nil {
			continue
		}
		session := r.newSession(request.ReaderId, objectName{request.BucketId, entry.Key}, entry.Object)
		session.FollowsListings = true
		isLarge := entry.Object.Size > maxSmallObjectBytes
		stored := r.getTable().FindSession(session.ID)
		switch {
		case request.ReadStep == protocol.ReadStep_READ_STEP_NONE:
			r.reopenSession(session, isLarge)
		case !stored.HasSameContent(session):
			entry.NeedsReopen = stored.FollowsListings || (request.ReadStep == protocol.ReadStep_READ_STEP_OPEN)
		case isLarge:
			if !request.UsesListedSizes {
				session.Version = 0
			}
			r.getTable().Update(session, readsession.Rule{MayCreate: true})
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
