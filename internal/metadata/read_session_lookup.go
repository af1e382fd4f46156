package metadata

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/metadata/readsession"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// These errors make the client repeat its lookup: at the leader, and without defers_reopen.
var (
	errForwardedReopen = protocol.Errorf(protocol.Code_UNAVAILABLE,
		"a lookup with leader_node_id cannot change the content of a read session")
	errDeferredReopen = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"a lookup with defers_reopen cannot change the content of a read session")
)

const restartAdvice = "restart the read with a HEAD request, or send If-Match"

var errOldSize = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
	"the key was overwritten, and this reader may have used the size of an earlier version; %s", restartAdvice)

var errAmbiguousSession = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
	"the key was overwritten, and this reader opened it with a GET that stalled for a read lease, or with a "+
		"signature older than that of a previous open; check the client's clock, and %s", restartAdvice)

var errLostSession = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
	"the key was overwritten within the last hour, and an eviction or a restart of the metadata servers "+
		"may have lost which version this reader opened; %s", restartAdvice)

// sessionLookup is a lookup that takes part in a read session. It has a response unless reopensDeletedKey.
type sessionLookup struct {
	*lookup
	rule readsession.Rule
	// session has the content that the lookup opens or reads.
	session readsession.Session
	// fallbackID is the session ID for fallback_reader_id, or 0.
	fallbackID uint64
}

func continuesLargeObject(request *protocol.LookupRequest) bool {
	return request.ReopenLimit == protocol.ReopenLimit_REOPEN_LIMIT_SMALL
}

// checkSessions applies the call's lookups to their read sessions, and continues in sendResults.
func (c *lookupCall) checkSessions() {
	var lookups []sessionLookup
	var queriedIDs []uint64
	for index := range c.lookups {
		l, hasSession := c.lookups[index].prepareSession()
		if hasSession {
			lookups = append(lookups, l)
			queriedIDs = append(queriedIDs, l.listQueriedIDs()...)
		}
	}
	if len(lookups) == 0 {
		c.sendResults()
		return
	}
	c.server.exchangeSessions(c.shard.id, nil, queriedIDs, func(peerLostUnixMs int64, err error) {
		if err != nil {
			c.call.Fail(err)
			return
		}
		c.updateSessions(lookups, peerLostUnixMs)
	})
}

func (c *lookupCall) updateSessions(lookups []sessionLookup, peerLostUnixMs int64) {
	var unreplicated []readsession.Session
	for _, l := range lookups {
		stored, err := l.selectSession().updateSession(peerLostUnixMs)
		if err != nil {
			l.err = err
		}
		if (stored.ID != 0) && !stored.IsReplicated {
			unreplicated = append(unreplicated, stored)
		}
	}
	c.server.exchangeSessions(c.shard.id, unreplicated, nil, func(_ int64, err error) {
		if err != nil {
			c.call.Fail(err)
			return
		}
		c.sendResults()
	})
}

// reopensDeletedKey reports whether the key was deleted after the reply that returned opened_object.
// The reader still receives that object, so its session must move.
func (l *lookup) reopensDeletedKey() bool {
	request := l.request
	return (request.OpenedObject != nil) && (protocol.GetCode(l.err) == protocol.Code_NOT_FOUND) &&
		rulesByStep[request.ReadStep].MayChangeContent && !continuesLargeObject(request)
}

func (l *lookup) prepareSession() (prepared sessionLookup, hasSession bool) {
	request := l.request
	if (request.WaitMs != 0) || (request.ReaderId == 0) || ((l.err != nil) && !l.reopensDeletedKey()) {
		return prepared, false
	}
	r := l.server.readSessions
	rule, isKnown := rulesByStep[request.ReadStep]
	// Of the named versions, only the null version can be overwritten.
	hasFixedContent := (request.VersionId != 0) && (request.VersionId != protocol.NullVersionID)
	if !isKnown || hasFixedContent || !r.isGuarded(request.BucketId) {
		return prepared, false
	}
	name := objectName{request.BucketId, request.Key}
	object := cmp.Or(request.OpenedObject, l.response.GetObject())
	prepared = sessionLookup{lookup: l, rule: rule, session: r.newSession(request.ReaderId, name, object)}
	prepared.rule.ComparesParts = request.ComparesParts
	prepared.rule.IgnoresSize = request.IgnoresSize
	prepared.session.IsHighPriority = !rule.MayChangeContent || l.server.isRecentlyLarge(object)
	prepared.session.FollowsListings = request.ReadStep == protocol.ReadStep_READ_STEP_LIST
	if rule.MayChangeContent {
		prepared.session.SignedUnixSeconds = request.SignedUnixSeconds
	}
	if request.FallbackReaderId != 0 {
		prepared.fallbackID = r.newSession(request.FallbackReaderId, name, object).ID
	}
	return prepared, true
}

// listQueriedIDs returns the sessions for which another replica's state may change the answer.
func (l sessionLookup) listQueriedIDs() []uint64 {
	stored := l.server.readSessions.getTable().FindSession(l.session.ID)
	isUnconditionalOpen := l.rule.MayChangeContent && !continuesLargeObject(l.request) && (l.err == nil) &&
		!l.server.mayBeSuperseded(l.session.SignedUnixSeconds, l.response.Object)
	isCurrent := (stored.Version == l.session.Version) && !stored.MayUseOldSize
	if isCurrent || isUnconditionalOpen {
		return nil
	}
	return slices.DeleteFunc([]uint64{l.session.ID, l.fallbackID}, func(id uint64) bool { return id == 0 })
}

// selectSession lets a continuation of the null version without a session of its own use that of the key,
// unless the reader has opened a later version. It is shared and not copied, so that a new HEAD ends a refusal.
func (l sessionLookup) selectSession() sessionLookup {
	if (l.request.VersionId != protocol.NullVersionID) || l.rule.MayChangeContent {
		return l
	}
	table := l.server.readSessions.getTable()
	openedVersion := table.FindSession(l.fallbackID).Version
	if (table.FindSession(l.session.ID).ID == 0) && (openedVersion != 0) && (openedVersion <= l.session.Version) {
		l.session.ID = l.fallbackID
	}
	l.fallbackID = 0
	return l
}

// updateSession returns the session that the reply depends on, or the zero value. peerLostUnixMs
// is the latest time at which another replica may have lost the session.
func (l sessionLookup) updateSession(peerLostUnixMs int64) (readsession.Session, error) {
	table := l.server.readSessions.getTable()
	stored := table.FindSession(l.session.ID)
	if l.request.ReadStep == protocol.ReadStep_READ_STEP_CHECK_SIZE {
		if stored.IsAmbiguous() {
			return readsession.Session{}, errAmbiguousSession
		}
		if stored.MayUseOldSize {
			return readsession.Session{}, errOldSize
		}
		if l.mayHaveLostOtherContent(stored, peerLostUnixMs) {
			return readsession.Session{}, l.explainLoss(stored)
		}
		return readsession.Session{}, nil
	}
	if l.request.ReadStep == protocol.ReadStep_READ_STEP_RESTART {
		return l.recordUncertainOpen(stored), nil
	}
	clearsOldSize := stored.MayUseOldSize && !l.rule.IgnoresSize
	if continuesLargeObject(l.request) && l.mayHaveLostLargeContent(stored, peerLostUnixMs) {
		return readsession.Session{}, l.explainLoss(stored)
	}
	if continuesLargeObject(l.request) && (stored.SizeBytes > maxSmallObjectBytes) {
		l.rule.MayChangeContent = false
	}
	isReopen := l.rule.MayChangeContent && (!stored.HasSameParts(l.session) || clearsOldSize)
	if isReopen && l.session.IsSupersededBy(stored) {
		// The client has either abandoned this request or a clock that is behind.
		return l.recordUncertainOpen(stored), nil
	}
	if isReopen && (l.request.OpenedObject == nil) {
		// The request may be late: its client may have abandoned it, and be reading an earlier version.
		switch {
		case l.request.AcceptsNeedsReopen:
			l.response.NeedsReopen = true
			return readsession.Session{}, nil
		case l.request.DefersReopen && stored.IsHighPriority:
			return readsession.Session{}, errDeferredReopen
		case l.request.LeaderNodeId != 0:
			return readsession.Session{}, errForwardedReopen
		}
	}
	if !l.rule.MayChangeContent && (stored.Version < l.session.Version) {
		err := l.restoreSession(stored, peerLostUnixMs)
		if err != nil {
			return readsession.Session{}, err
		}
	}
	l.session.MayUseOldSize = l.rule.IgnoresSize && l.mayHaveLostOtherContent(stored, peerLostUnixMs)
	stored, result := table.Update(l.session, l.rule)
	if (result == readsession.Refused) && stored.IsAmbiguous() {
		return readsession.Session{}, errAmbiguousSession
	}
	if (result == readsession.Refused) && stored.MayUseOldSize {
		return readsession.Session{}, errOldSize
	}
	if result == readsession.Refused {
		return readsession.Session{}, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"this reader opened version %d, and the key now has version %d with other content; %s",
			stored.Version, l.session.Version, restartAdvice)
	}
	return stored, nil
}

// recordUncertainOpen handles an open whose reply the reader may not receive. If stored has other content, the reader
// may continue in neither. The result is that of updateSession.
func (l sessionLookup) recordUncertainOpen(stored readsession.Session) readsession.Session {
	if stored.HasSameParts(l.session) || (l.session.Version <= stored.Version) {
		return readsession.Session{}
	}
	stored, _ = l.server.readSessions.getTable().Update(stored.MakeAmbiguous(l.session), openRule)
	return stored
}

// restoreSession handles a continuation whose stored session is absent or below the current version. If a later
// session may have been lost, it fails for a recently overwritten key, and otherwise starts the session again.
func (l sessionLookup) restoreSession(stored readsession.Session, peerLostUnixMs int64) error {
	table := l.server.readSessions.getTable()
	fallback := table.FindSession(l.fallbackID)
	if (stored.ID == 0) && (fallback.ID != 0) {
		fallback.ID = l.session.ID
		fallback.IsReplicated = false
		table.Update(fallback, openRule)
		return nil
	}
	if l.mayHaveLostOtherContent(stored, peerLostUnixMs) {
		return l.explainLoss(stored)
	}
	_, mayBeLost := l.findSessionLoss(stored, peerLostUnixMs)
	if mayBeLost {
		table.Update(l.session, readsession.Rule{MayCreate: true})
	}
	return nil
}

// findSessionLoss reports whether a later session than stored may have been lost while the key existed.
// The last request of such a session followed oldestUnixMs.
func (l sessionLookup) findSessionLoss(
	stored readsession.Session, peerLostUnixMs int64,
) (oldestUnixMs int64, mayBeLost bool) {
	s := l.server
	object := l.response.GetObject()
	createdUnixMs := cmp.Or(object.GetFirstVersionUnixMs(), object.GetModifiedUnixMs())
	oldestUnixMs = s.options.Clock.ReadTime().Add(-readsession.IdleTimeout).UnixMilli()
	if stored.ID != 0 {
		// The reader has opened no later version before its last request in stored.
		remainingSeconds := int64(stored.ExpirySeconds) - int64(s.readSessions.getTable().GetSeconds())
		oldestUnixMs += (remainingSeconds - 1) * 1000
	}
	return oldestUnixMs, l.getLatestLossUnixMs(peerLostUnixMs) >= max(oldestUnixMs, createdUnixMs)
}

func (l sessionLookup) getLatestLossUnixMs(peerLostUnixMs int64) int64 {
	return max(peerLostUnixMs, l.server.getLossUnixMs(protocol.ShardID(l.session.ShardID), l.session.ID))
}

// mayHaveLostOtherContent reports whether a lost session may have held other content than the current version.
func (l sessionLookup) mayHaveLostOtherContent(stored readsession.Session, peerLostUnixMs int64) bool {
	if stored.Version >= l.session.Version {
		return false
	}
	if l.mayHaveOpenedBeforeRecovery(stored) {
		return true
	}
	oldestUnixMs, mayBeLost := l.findSessionLoss(stored, peerLostUnixMs)
	if l.reopensDeletedKey() {
		return mayBeLost
	}
	object := l.response.Object
	// No row records a change of only the part boundaries.
	mayHaveOtherParts := l.rule.ComparesParts && (object.FirstVersionUnixMs != 0) &&
		(object.ModifiedUnixMs > oldestUnixMs)
	return mayBeLost && ((object.ContentChangedUnixMs > oldestUnixMs) || mayHaveOtherParts)
}

// mayHaveLostLargeContent is mayHaveLostOtherContent for a whole GET. A key that has been small for as long as a
// session lasts is exempt, since any large listing evicts its sessions. A recovery may have lost a large version.
func (l sessionLookup) mayHaveLostLargeContent(stored readsession.Session, peerLostUnixMs int64) bool {
	mayHaveBeenLarge := l.server.isRecentlyLarge(l.response.GetObject()) || l.mayHaveOpenedBeforeRecovery(stored)
	return mayHaveBeenLarge && l.mayHaveLostOtherContent(stored, peerLostUnixMs)
}
