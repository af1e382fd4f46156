package rangeguard

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	// sessionCacheDivisor is the ratio of the block cache's size to that of the session table.
	sessionCacheDivisor = 32
	// Objects of up to maxSmallObjectBytes are seldom read with several requests.
	maxSmallObjectBytes = shard.MaxSmallObjectBytes
)

// The rules of a lookup's steps. A step of a later release has none, and is ignored.
var (
	openRule    = Rule{MayCreate: true, MayChangeContent: true}
	rulesByStep = map[protocol.ReadStep]Rule{
		protocol.ReadStep_READ_STEP_OPEN:             openRule,
		protocol.ReadStep_READ_STEP_LIST:             openRule,
		protocol.ReadStep_READ_STEP_CONTINUE:         {},
		protocol.ReadStep_READ_STEP_CONTINUE_OR_OPEN: {MayCreate: true},
		protocol.ReadStep_READ_STEP_CHECK_SIZE:       {},
		protocol.ReadStep_READ_STEP_RESTART:          {},
		protocol.ReadStep_READ_STEP_CHECK_OPENED:     {},
	}
)

// Options configures a Guard.
type Options struct {
	Router   *routing.Router
	NodeName string
	// ReadTime returns the cluster's time.
	ReadTime func() time.Time
	// CacheBytes is the size of the server's block cache.
	CacheBytes int64
}

// Guard holds the sessions of the shards that one metadata server hosts. It is safe for concurrent use.
type Guard struct {
	// ctx ends when the server stops.
	ctx     context.Context
	options Options
	// getTable allocates the table and sets hasTable, so a cluster without S3 readers has none.
	getTable func() *Table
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
	// leaderChangeCounts holds the shards that the server leads or has led. Guarded by mutex.
	leaderChangeCounts map[protocol.ShardID]uint64
}

// New returns a Guard without sessions. Its calls to other servers end with ctx.
func New(ctx context.Context, options Options) *Guard {
	g := &Guard{
		ctx:                ctx,
		options:            options,
		tableID:            rand.Uint64(),
		histories:          map[protocol.ShardID]*sessionHistory{},
		queues:             map[protocol.NodeID][]*sessionExchange{},
		hasNewLeader:       make(chan struct{}, 1),
		failedNodeIDs:      map[protocol.NodeID]bool{},
		leaderChangeCounts: map[protocol.ShardID]uint64{},
	}
	g.getTable = sync.OnceValue(func() *Table {
		g.hasTable.Store(true)
		return NewTable(int(options.CacheBytes / sessionCacheDivisor / SessionBytes))
	})
	return g
}

// RegisterHandlers lets the other replicas exchange sessions with this one.
func (g *Guard) RegisterHandlers(server *rpc.Server) {
	rpc.HandleAsync(server, protocol.Method_COPY_READ_SESSIONS, rpc.AccessNode, g.handleCopySessions)
	rpc.HandleAsync(server, protocol.Method_FETCH_READ_SESSIONS, rpc.AccessNode, g.handleFetchSessions)
}

// Run copies sessions to and from the other replicas until the server stops. The server must have joined the cluster.
func (g *Guard) Run() {
	var loops sync.WaitGroup
	loops.Go(g.runSessionReplication)
	loops.Go(g.runSessionRecovery)
	loops.Wait()
}

func (g *Guard) getView() *clustermap.View { return g.options.Router.View() }

func (g *Guard) isGuarded(bucketID protocol.BucketID) bool {
	return !g.getView().Bucket(bucketID).GetIsRangeGuardDisabled()
}

// locateSession returns the ID of a reader's session of key, and the key's shard.
func (g *Guard) locateSession(readerID uint64, bucketID protocol.BucketID, key string) (uint64, protocol.ShardID) {
	shardID := protocol.ComputeShardID(bucketID, key, g.getView().Settings().ShardCount)
	seed := readerID + uint64(bucketID) + uint64(g.getRecoveryUnixMs(shardID))
	return xxh3.HashStringSeed(key, seed), shardID
}

// newSession returns a low-priority session that starts now.
func (g *Guard) newSession(readerID uint64, bucketID protocol.BucketID, key string, object *protocol.Object) Session {
	sessionID, shardID := g.locateSession(readerID, bucketID, key)
	return Session{
		ID:            sessionID,
		Version:       object.Version,
		ContentHash:   xxh3.Hash(object.Checksum),
		CRC64:         object.Crc64,
		ExpirySeconds: g.getTable().GetSeconds() + uint32(IdleTimeout/time.Second),
		SizeBytes:     uint32(min(max(object.Size, 1), math.MaxUint32)),
		ShardID:       uint16(shardID),
	}
}

// mayBeSuperseded reports whether an open with a later signature may have found other content than object.
func (g *Guard) mayBeSuperseded(signedUnixSeconds uint32, object *protocol.Object) bool {
	return (signedUnixSeconds != 0) && g.isRecentlyOverwritten(object)
}

// isRecentlyOverwritten reports whether the key's content has changed within IdleTimeout.
func (g *Guard) isRecentlyOverwritten(object *protocol.Object) bool {
	return g.isRecent(object.GetContentChangedUnixMs())
}

// isRecentlyLarge reports whether the key has exceeded maxSmallObjectBytes within IdleTimeout.
func (g *Guard) isRecentlyLarge(object *protocol.Object) bool {
	return (object.GetSize() > maxSmallObjectBytes) || g.isRecent(object.GetShrunkUnixMs())
}

// isRecent reports whether unixMs, which may be 0, is within IdleTimeout.
func (g *Guard) isRecent(unixMs int64) bool {
	return (unixMs != 0) && (unixMs > g.options.ReadTime().Add(-IdleTimeout).UnixMilli())
}

// RecordCommit lets a reader continue in the version that it has written. It calls done once a majority holds the
// reopen, or has failed to answer: the write is committed, and a lost reopen only causes a refusal.
func (g *Guard) RecordCommit(request *protocol.ProposeRequest, outcome *protocol.Outcome, done func()) {
	command := request.Command
	if command.GetCommit() == nil || outcome.GetKind() != protocol.OutcomeKind_OUTCOME_KIND_COMMITTED {
		done()
		return
	}
	session := g.newSession(request.ReaderId, command.BucketId, command.Key, command.GetCommit().Object)
	session.Version = outcome.Version
	stored, result := g.getTable().Update(session, Rule{MayChangeContent: true})
	if result != Reopened {
		done()
		return
	}
	g.exchangeSessions(request.ShardId, []Session{stored}, nil, func(int64, error) { done() })
}
