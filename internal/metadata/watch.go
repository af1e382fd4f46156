package metadata

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/changelog"
	"github.com/curlew-genomics/cpstore/internal/metadata/multiraft"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// maxWatchPageBytes bounds the events of a response from the change log and the histories, and again those from scans.
const maxWatchPageBytes = 128 << 10

// A reply costs a packet and a wake-up, whatever its number of events. So busy watchers of runs share a rate of replies
// with those of the same filter. See journal/watch-cost.md.
const (
	replyIntervalPerWatcher = time.Millisecond
	maxReplyInterval        = time.Second
)

// watchQuery is one WATCH_OBJECTS request. It advances the request's positions in place, each together with the
// events that it passes. docs/internals/watch.md has the safety argument.
type watchQuery struct {
	server  *Server
	call    *rpc.Call
	request *protocol.WatchObjectsRequest
	filter  changelog.Filter
	// changeLog has every key that filter matches.
	changeLog *changelog.Log
	// scope holds the keys that the caller may read. checkAccess sets it.
	scope    clustermap.Scope
	response *protocol.WatchObjectsResponse
	// remainingBytes is the unused part of maxWatchPageBytes.
	remainingBytes int
	// isCaughtUp means that the request has no backlog, and has waited for the response or has a replyInterval.
	isCaughtUp bool
	// replyInterval is the pause of a busy request after each partial reply, or 0.
	replyInterval time.Duration
}

func (s *Server) handleWatchObjects(
	ctx context.Context, call *rpc.Call, request *protocol.WatchObjectsRequest,
) (rpc.Message, error) {
	q := &watchQuery{
		server: s, call: call, request: request, response: &protocol.WatchObjectsResponse{},
		filter:    changelog.Filter{BucketID: request.BucketId, Prefix: request.Prefix, Suffix: request.Suffix},
		changeLog: s.changeLogs.selectLog(request.Suffix),
	}
	err := q.checkAccess()
	if err != nil {
		return nil, err
	}
	err = q.validateRequest()
	if err != nil {
		return nil, err
	}
	run := q.streamEvents
	if request.SkipsExisting {
		run = q.skipExisting
	}
	err = run(ctx)
	if err == nil {
		err = q.checkResponse()
	}
	if err != nil {
		return nil, err
	}
	return q.response, nil
}

// checkResponse precedes each reply, partial or final.
func (q *watchQuery) checkResponse() error {
	err := checkListedManifests(q.server.options.Router.View(), q.response.Events)
	if err != nil {
		return err
	}
	// The key may have been revoked, or the bucket replaced, while the request waited.
	err = q.checkAccess()
	if (err != nil) || (len(q.response.Events) == 0) {
		return err
	}
	return q.server.recordRead(q.call.GetCaller(nil), "watch", q.request.BucketId, q.request.Prefix, nil)
}

// checkAccess checks the grant, and that the positions belong to the present bucket and the present logs.
func (q *watchQuery) checkAccess() error {
	view := q.server.options.Router.View()
	request := q.request
	target := clustermap.RequireAnyKey(request.Prefix)
	scope, err := q.server.requireGrant(q.call.GetCaller(nil), request.BucketId, clustermap.Read, target)
	if err != nil {
		return err
	}
	q.scope = scope
	bucket := view.Bucket(request.BucketId)
	if bucket.IsDeleted || (bucket.GetLastDeletionEpoch() != request.DeletionEpoch) ||
		(view.GetRecoveryEpoch() != request.RecoveryEpoch) {
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"deletion_epoch %d or recovery_epoch %d does not match the cluster map at epoch %d",
			request.DeletionEpoch, request.RecoveryEpoch, view.Epoch())
	}
	return nil
}

func (q *watchQuery) validateRequest() error {
	err := protocol.ValidateWatchFilter(q.request.Prefix, q.request.Suffix)
	if err != nil {
		return err
	}
	return protocol.ValidateWatchPositions(q.request.Positions, uint32(len(q.server.shards)))
}

// skipExisting answers with the positions that the shards had at the start of the watch.
func (q *watchQuery) skipExisting(ctx context.Context) error {
	age := max(time.Duration(q.request.WatchAgeNs), 0)
	startTime := time.Now().Add(-age)
	var shardIDs []protocol.ShardID
	for _, position := range q.request.Positions {
		shardIDs = append(shardIDs, position.ShardId)
	}
	reads, redirects, err := q.server.confirmShards(ctx, shardIDs)
	if err != nil {
		return err
	}
	q.response.Redirects = redirects
	for _, read := range reads {
		window := q.changeLog.GetWindow(read.shard.id)
		nextIndex, isFound := window.FindIndexAt(startTime)
		// An earlier client sends no age, and starts its watch at any time during the request.
		if !isFound && (age > 0) {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"the leader of shard %d cannot tell which commits preceded the start of the watch, %s ago: "+
					"its change log is more recent", read.shard.id, age.Round(time.Millisecond))
		}
		if q.hasInheritedChange(&window, nextIndex) && (age > 0) {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"the leader of shard %d cannot tell which commits preceded the start of the watch, %s ago: "+
					"it has since applied commits of an earlier leader", read.shard.id, age.Round(time.Millisecond))
		}
		// FirstWatchIndex would start a scan. The entry at that index is a leader's empty one, and never a commit.
		nextIndex = max(nextIndex, protocol.FirstWatchIndex+1)
		position := &protocol.WatchPosition{ShardId: read.shard.id, NextIndex: nextIndex}
		q.response.Positions = append(q.response.Positions, position)
	}
	return nil
}

// hasInheritedChange reports whether a matching commit from firstIndex on precedes the server's leadership.
func (q *watchQuery) hasInheritedChange(window *changelog.Window, firstIndex uint64) bool {
	return slices.ContainsFunc(window.ListChanges(firstIndex), func(change changelog.Change) bool {
		return (change.Version < window.LeadershipIndex) && q.filter.MatchesChange(&change)
	})
}

// readEndIndex returns the index after the shard's last applied entry.
func (q *watchQuery) readEndIndex(read shardRead) (uint64, error) {
	appliedIndex, err := multiraft.ReadAppliedIndex(q.server.host.DB(), read.shard.id)
	return appliedIndex + 1, read.checkResult(err)
}

// streamEvents keeps the request open while it is caught up, so that a commit costs each of its watchers one message.
// A watcher with a backlog gets an answer instead, and its next request paces the server.
func (q *watchQuery) streamEvents(ctx context.Context) error {
	err := q.confirmPositions(ctx)
	if (err != nil) || (len(q.request.Positions) == 0) {
		return err
	}
	for range min(q.request.PartialReplyCount, protocol.MaxPartialWatchReplyCount) {
		startTime := time.Now()
		err = q.waitForEvents(ctx)
		if (err != nil) || !q.acceptsPartialReply() {
			return err
		}
		err = q.checkResponse()
		if err != nil {
			return err
		}
		isSent := q.call.SendPartialReply(q.response)
		if !isSent {
			return nil
		}
		q.response.Events = nil
		if time.Since(startTime) < q.replyInterval {
			err = q.pauseReplies(ctx)
		}
		if err != nil {
			return err
		}
	}
	return q.waitForEvents(ctx)
}

// acceptsPartialReply reports whether the request stays open after its response. One without an event spares an idle
// watcher its next request. A watcher of v0.5.0 gets none, since it leaves a replaced request open.
func (q *watchQuery) acceptsPartialReply() bool {
	hasContent := (len(q.response.Events) > 0) || q.call.AcceptsProgress()
	return q.isCaughtUp && hasContent && (len(q.response.Redirects) == 0) && (q.request.WaitMs > 0)
}

// pauseReplies lets the events of replyInterval accumulate. Its subscription keeps the request counted.
func (q *watchQuery) pauseReplies(ctx context.Context) error {
	subscription, err := q.changeLog.Subscribe(q.filter, nil)
	if err != nil {
		return err
	}
	defer subscription.Close()
	return q.waitForSignal(ctx, nil, q.replyInterval)
}

// waitForSignal holds the request until signal, which may be nil, or until timeout has passed.
func (q *watchQuery) waitForSignal(ctx context.Context, signal <-chan struct{}, timeout time.Duration) error {
	err := q.call.BeginLongPoll()
	if err != nil {
		return err
	}
	err = async.WaitForSignal(ctx, signal, timeout)
	if err != nil {
		return protocol.Errorf(protocol.Code_UNAVAILABLE, "the watch request was interrupted: %v", err)
	}
	return nil
}

// confirmPositions spares each event of a request with content_type a lookup by its watcher. A watcher's first request
// for a shard at a server has no wait_ms, and makes the replica apply every removal that preceded the watch.
// A shard that is not confirmed gets a redirect, and leaves the request.
func (q *watchQuery) confirmPositions(ctx context.Context) error {
	if q.request.ContentType == "" {
		return nil
	}
	var shardIDs []protocol.ShardID
	for _, position := range q.request.Positions {
		if (q.request.WaitMs == 0) || !q.server.shards[position.ShardId].hasConfirmedWatch.Load() {
			shardIDs = append(shardIDs, position.ShardId)
		}
	}
	reads, redirects, err := q.server.confirmShards(ctx, shardIDs)
	for _, read := range reads {
		read.shard.hasConfirmedWatch.Store(true)
	}
	q.response.Redirects = redirects
	for _, redirect := range redirects {
		q.request.Positions = slices.DeleteFunc(q.request.Positions, func(position *protocol.WatchPosition) bool {
			return position.ShardId == redirect.ShardId
		})
	}
	return err
}

// waitForEvents fills the response once it has an event, a redirect or a backlog, or wait_ms has passed.
func (q *watchQuery) waitForEvents(ctx context.Context) error {
	deadline := time.Now().Add(min(time.Duration(q.request.WaitMs)*time.Millisecond, maxWaitTime))
	for hasWaited := false; ; hasWaited = true {
		subscription, err := q.changeLog.Subscribe(q.filter, q.request.Positions)
		if err != nil {
			return err
		}
		hasBacklog, err := q.readEvents(ctx, subscription.Windows)
		// Other watchers get every version only while the change log has it, so they are never delayed.
		if q.request.ContentType != "" {
			q.replyInterval = min(time.Duration(subscription.PeerCount)*replyIntervalPerWatcher, maxReplyInterval)
		}
		q.isCaughtUp = !hasBacklog && (hasWaited || (q.replyInterval > 0))
		hasResult := hasBacklog || (len(q.response.Events) > 0) || (len(q.response.Redirects) > 0)
		if (err != nil) || hasResult || !time.Now().Before(deadline) {
			subscription.Close()
			return err
		}
		err = q.waitForSignal(ctx, subscription.GetSignal(), time.Until(deadline))
		endIndexes := subscription.Close()
		if err != nil {
			return err
		}
		// Every position was at the end of its window, so it passes no matching commit. The change log may have
		// evicted the commits in between.
		for _, position := range q.request.Positions {
			position.NextIndex = max(position.NextIndex, endIndexes[position.ShardId])
		}
	}
}

// readEvents advances each position toward the end of its window. Without a backlog, each one reaches that end or
// gets a redirect.
func (q *watchQuery) readEvents(ctx context.Context, windows []changelog.Window) (hasBacklog bool, err error) {
	q.response.Positions = make([]*protocol.WatchPosition, 0, len(windows))
	q.remainingBytes = maxWatchPageBytes
	scan := &watchScan{watchQuery: q}
	// The first shard is random, so that one with a permanent backlog starves no other.
	firstOffset := rand.IntN(len(windows))
	for count := range windows {
		offset := (firstOffset + count) % len(windows)
		position := q.request.Positions[offset]
		window := &windows[offset]
		if !window.IsLeader {
			q.response.Redirects = append(q.response.Redirects, q.server.newRedirect(position.ShardId))
			continue
		}
		q.response.Positions = append(q.response.Positions, position)
		err = q.waitForPosition(ctx, position, window)
		if err != nil {
			return false, err
		}
		err = q.advancePosition(position, window, scan)
		if err != nil {
			return false, err
		}
	}
	if scan.isEmpty() {
		// A full page may have no event, since content_type can omit them all.
		return q.remainingBytes <= 0, nil
	}
	// A finished scan counts too, because it may end below its window.
	return true, scan.readPage(ctx)
}

// advancePosition selects the cheapest source that covers position. It reads the window at once, and adds the position
// to scan for a history or for the current keys.
func (q *watchQuery) advancePosition(
	position *protocol.WatchPosition, window *changelog.Window, scan *watchScan,
) error {
	if position.ScanKey != "" {
		scan.keyPositions = append(scan.keyPositions, position)
		return nil
	}
	// A scan that has read no row yet is planned again, so that it takes the latest end.
	position.ScanEndIndex = 0
	// The watcher of an initial position expects the current objects in any case, and its prefix bounds their scan.
	isInitial := position.NextIndex == protocol.FirstWatchIndex
	if (position.NextIndex >= window.EndIndex) || ((position.NextIndex >= window.FirstIndex) && !isInitial) {
		return q.readWindow(position, window)
	}
	read := q.server.shards[position.ShardId].beginRead()
	bounds, err := read.machine.ReadHistoryBounds(q.server.host.DB(), q.filter.BucketID, q.getKeyClass())
	err = read.checkResult(err)
	isInHistory := position.NextIndex >= bounds.FirstIndex
	switch {
	case err != nil:
		return err
	case isInHistory && (position.NextIndex >= bounds.EndIndex):
		position.NextIndex = window.EndIndex
	case isInHistory && !isInitial:
		scan.historyRanges = append(scan.historyRanges, historyRange{position, window.EndIndex})
	default:
		position.ScanEndIndex = window.EndIndex
		scan.keyPositions = append(scan.keyPositions, position)
	}
	return nil
}

func (q *watchQuery) getKeyClass() shard.KeyClass { return shard.SelectKeyClass(q.filter.Suffix) }

// waitForPosition returns once the replica has applied every entry that position refers to. Another replica may have
// been ahead of this one. If none was, the position is not from this log.
func (q *watchQuery) waitForPosition(
	ctx context.Context, position *protocol.WatchPosition, window *changelog.Window,
) error {
	requiredIndex := max(position.NextIndex, position.ScanEndIndex)
	if requiredIndex <= window.EndIndex {
		return nil
	}
	err := q.server.host.WaitForRead(ctx, position.ShardId)
	if err != nil {
		return err
	}
	endIndex, err := q.readEndIndex(q.server.shards[position.ShardId].beginRead())
	if (err == nil) && (requiredIndex > endIndex) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the cursor has index %d for shard %d, whose log ends at %d", requiredIndex, position.ShardId, endIndex)
	}
	return err
}

// readWindow adds the matching commits from position on, as far as they fit. A position is an index, so the
// commits of one entry are added together, even beyond the page.
func (q *watchQuery) readWindow(position *protocol.WatchPosition, window *changelog.Window) error {
	if position.NextIndex >= window.EndIndex {
		return nil
	}
	read := q.server.shards[position.ShardId].beginRead()
	firstVersion, err := read.machine.GetFirstVersion(q.request.BucketId)
	err = read.checkResult(err)
	if err != nil {
		return err
	}
	changes := window.ListChanges(max(position.NextIndex, firstVersion))
	var addedVersion uint64
	for index := range changes {
		change := &changes[index]
		if !q.filter.MatchesChange(change) || !q.scope.ContainsKey(change.Key) {
			continue
		}
		if (q.remainingBytes <= 0) && (change.Version != addedVersion) {
			position.NextIndex = change.Version
			return nil
		}
		addedVersion = change.Version
		err = q.addEvent(read.machine, change.Key, change.Version, change.EncodedObject)
		err = read.checkResult(err)
		if err != nil {
			return err
		}
	}
	position.NextIndex = window.EndIndex
	return nil
}

// addEvent applies content_type. An omitted event counts toward the page too, which bounds the lookups.
func (q *watchQuery) addEvent(machine *shard.Shard, key string, version uint64, encodedObject []byte) error {
	q.remainingBytes -= len(key) + len(encodedObject)
	if q.request.ContentType != "" {
		isMatch, err := q.matchesContentType(machine, key, version)
		if !isMatch {
			return err
		}
	}
	q.response.Events = append(q.response.Events, &protocol.WatchEvent{Key: key, Object: encodedObject})
	return nil
}

// matchesContentType reports whether version is the current one of key, and has the requested content type.
// A committed run needs none, since a change of its metadata may drop it.
func (q *watchQuery) matchesContentType(machine *shard.Shard, key string, version uint64) (bool, error) {
	current, err := machine.Lookup(q.server.host.DB(), &protocol.LookupRequest{BucketId: q.request.BucketId, Key: key})
	if (err != nil) && (protocol.GetCode(err) != protocol.Code_NOT_FOUND) {
		return false, err
	}
	if current.GetObject().GetVersion() != version {
		return false, nil
	}
	if current.Object.GetIsRunCommit() || current.Object.InheritsManifestType {
		return true, nil
	}
	// Only clients validate attributes, and one malformed object must not end every watch of its prefix.
	var attributes protocol.Attributes
	isValid := attributes.UnmarshalVT(current.Object.Attributes) == nil
	return isValid && protocol.HasContentType(attributes.SystemMetadata, q.request.ContentType), nil
}
