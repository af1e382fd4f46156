package metadata

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// sessionCacheDivisor is the ratio of the block cache's size to that of the session table.
	sessionCacheDivisor = 32
	// Objects of up to maxSmallObjectBytes are seldom read with several requests.
	maxSmallObjectBytes = shard.MaxSmallObjectBytes
)

// The rules of a lookup's steps. A step of a later release has none, and is ignored.
var (
	openRule    = readsession.Rule{MayCreate: true, MayChangeContent: true}
	rulesByStep = map[protocol.ReadStep]readsession.Rule{
		protocol.ReadStep_READ_STEP_OPEN:             openRule,
		protocol.ReadStep_READ_STEP_LIST:             openRule,
		protocol.ReadStep_READ_STEP_CONTINUE:         {},
		protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN: {MayCreate: true},
		protocol.ReadStep_READ_STEP_CHECK_SIZE:       {},
		protocol.ReadStep_READ_STEP_RESTART:          {},
	}
)

// readSessions holds the read sessions of the shards that the server hosts; see package readsession.
// Only the methods that copy sessions to other nodes block.
type readSessions struct {
	getView func() *clustermap.View
	// getTable allocates the table and sets hasTable, so a cluster without S3 readers has none.
	getTable func() *readsession.Table
	hasTable atomic.Bool

	// tableID differs between the starts of a server.
	tableID uint64

	// hasNewLeader wakes runSessionReplication.
	hasNewLeader chan struct{}

	mutex sync.Mutex
	// queues holds the exchanges that wait for the call in flight to a node. Guarded by mutex.
	queues map[protocol.NodeID][]*sessionExchange
	// histories and its values are guarded by mutex.
	histories map[protocol.ShardID]*sessionHistory
	// failedNodeIDs holds the nodes that may have missed a copy. Guarded by mutex.
	failedNodeIDs map[protocol.NodeID]bool
}

func newReadSessions(getView func() *clustermap.View, cacheBytes int64) *readSessions {
	r := &readSessions{
		getView:       getView,
		tableID:       rand.Uint64(),
		histories:     map[protocol.ShardID]*sessionHistory{},
		queues:        map[protocol.NodeID][]*sessionExchange{},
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
	shardID := r.computeShardID(name)
	seed := readerID + uint64(name.bucketID) + uint64(r.getRecoveryUnixMs(shardID))
	return readsession.Session{
		ID:            xxh3.HashStringSeed(name.key, seed),
		Version:       object.Version,
		ContentHash:   xxh3.Hash(object.Checksum),
		CRC64:         object.Crc64,
		ExpirySeconds: r.getTable().GetSeconds() + uint32(readsession.IdleTimeout/time.Second),
		SizeBytes:     uint32(min(max(object.Size, 1), math.MaxUint32)),
		ShardID:       uint16(shardID),
	}
}

func (r *readSessions) isGuarded(bucketID protocol.BucketID) bool {
	return !r.getView().Bucket(bucketID).GetIsRangeGuardDisabled()
}

// recordListing starts and replicates sessions, since a tool that takes sizes from a listing sends no HEAD.
func (s *Server) recordListing(
	ctx context.Context, request *protocol.ListObjectsRequest, entries []*protocol.ListEntry,
) error {
	if !s.readSessions.isGuarded(request.BucketId) {
		return nil
	}
	err := s.fetchListedSessions(ctx, request, entries)
	if err != nil {
		return err
	}
	sessionsByShard := map[protocol.ShardID][]readsession.Session{}
	for _, entry := range entries {
		opensAnySize := (request.OpensOverwrittenObjects && s.isRecentlyOverwritten(entry.Object)) ||
			(request.UsesListedSizes && s.isRecentlyRecovered(objectName{request.BucketId, entry.Key}))
		stored := s.readSessions.recordListEntry(request, entry, opensAnySize,
			request.UsesListedSizes && s.isRecentlyOverwritten(entry.Object) && s.isRecentlyLarge(entry.Object))
		if (stored.ID != 0) && !stored.IsReplicated {
			shardID := protocol.ShardID(stored.ShardID)
			sessionsByShard[shardID] = append(sessionsByShard[shardID], stored)
		}
	}
	results := make(chan error, len(sessionsByShard))
	for shardID, sessions := range sessionsByShard {
		s.exchangeSessions(shardID, sessions, nil, func(_ int64, err error) { results <- err })
	}
	return waitForExchanges(ctx, results, len(sessionsByShard))
}

// fetchListedSessions queries the other replicas for the sessions that may supersede a listing.
func (s *Server) fetchListedSessions(
	ctx context.Context, request *protocol.ListObjectsRequest, entries []*protocol.ListEntry,
) error {
	idsByShard := map[protocol.ShardID][]uint64{}
	for _, entry := range entries {
		if !s.mayBeSuperseded(request.SignedUnixSeconds, entry.Object) {
			continue
		}
		session := s.readSessions.newSession(request.ReaderId, objectName{request.BucketId, entry.Key}, entry.Object)
		if s.readSessions.getTable().FindSession(session.ID).Version != session.Version {
			shardID := protocol.ShardID(session.ShardID)
			idsByShard[shardID] = append(idsByShard[shardID], session.ID)
		}
	}
	results := make(chan error, len(idsByShard))
	for shardID, ids := range idsByShard {
		s.exchangeSessions(shardID, nil, ids, func(_ int64, err error) { results <- err })
	}
	return waitForExchanges(ctx, results, len(idsByShard))
}

// mayBeSuperseded reports whether an open with a later signature may have found other content than object.
func (s *Server) mayBeSuperseded(signedUnixSeconds uint32, object *protocol.Object) bool {
	return (signedUnixSeconds != 0) && s.isRecentlyOverwritten(object)
}

// isRecentlyOverwritten reports whether the key's content has changed within readsession.IdleTimeout.
func (s *Server) isRecentlyOverwritten(object *protocol.Object) bool {
	return s.isRecent(object.GetContentChangedUnixMs())
}

// isRecentlyLarge reports whether the key has exceeded maxSmallObjectBytes within readsession.IdleTimeout.
func (s *Server) isRecentlyLarge(object *protocol.Object) bool {
	return (object.GetSize() > maxSmallObjectBytes) || s.isRecent(object.GetShrunkUnixMs())
}

// isRecent reports whether unixMs, which may be 0, is within readsession.IdleTimeout.
func (s *Server) isRecent(unixMs int64) bool {
	return (unixMs != 0) && (unixMs > s.options.Clock.ReadTime().Add(-readsession.IdleTimeout).UnixMilli())
}

// waitForExchanges returns the first error among resultCount results.
func waitForExchanges(ctx context.Context, results <-chan error, resultCount int) error {
	for range resultCount {
		select {
		case err := <-results:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// recordListEntry returns the session that it has started or extended, or the zero value. It only marks
// an entry that needs a reopen, because the client discards the entries beyond its merged page.
func (r *readSessions) recordListEntry(
	request *protocol.ListObjectsRequest, entry *protocol.ListEntry, opensAnySize, isHighPriority bool,
) (updated readsession.Session) {
	if entry.Object == nil {
		return updated
	}
	session := r.newSession(request.ReaderId, objectName{request.BucketId, entry.Key}, entry.Object)
	session.FollowsListings = true
	session.IsHighPriority = isHighPriority
	session.SignedUnixSeconds = request.SignedUnixSeconds
	mayCreate := request.OpensSmallObjects || (entry.Object.Size > maxSmallObjectBytes) || opensAnySize
	stored := r.getTable().FindSession(session.ID)
	switch {
	case request.ReadStep == protocol.ReadStep_READ_STEP_NONE:
		updated, _ = r.getTable().Update(session, readsession.Rule{MayCreate: mayCreate, MayChangeContent: true})
	case !stored.HasSameContent(session) || stored.MayUseOldSize:
		entry.NeedsReopen = stored.FollowsListings || (request.ReadStep == protocol.ReadStep_READ_STEP_OPEN)
		if !entry.NeedsReopen && request.UsesListedSizes {
			// The reader now holds the sizes of two contents, so it may continue in neither.
			session.FollowsListings = false
			updated, _ = r.getTable().Update(session, readsession.Rule{MayChangeContent: true, IgnoresSize: true})
		}
	case mayCreate:
		if !request.UsesListedSizes {
			session.Version = 0
		}
		updated, _ = r.getTable().Update(session, readsession.Rule{MayCreate: true, IgnoresSize: true})
	}
	return updated
}

// recordCommit lets a reader continue in the version that it has written. It calls done once a majority holds the
// reopen, or has failed to answer: the write is committed, and a lost reopen only causes a refusal.
func (s *Server) recordCommit(request *protocol.ProposeRequest, outcome *protocol.Outcome, done func()) {
	r := s.readSessions
	command := request.Command
	if command.GetCommit() == nil || outcome.GetKind() != protocol.OutcomeKind_OUTCOME_KIND_COMMITTED {
		done()
		return
	}
	session := r.newSession(request.ReaderId, objectName{command.BucketId, command.Key}, command.GetCommit().Object)
	session.Version = outcome.Version
	stored, result := r.getTable().Update(session, readsession.Rule{MayChangeContent: true})
	if result != readsession.Reopened {
		done()
		return
	}
	s.exchangeSessions(request.ShardId, []readsession.Session{stored}, nil, func(int64, error) { done() })
}
