package rangeguard

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// transferBlockBytes divides the length of a range in which a reader streams an object.
const transferBlockBytes = 4 << 10

// errForwardedReopen makes the client repeat its lookup at the leader.
var errForwardedReopen = protocol.Errorf(protocol.Code_UNAVAILABLE,
	"a lookup with leader_node_id cannot change the content of a read session")

const restartAdvice = "restart the read with a HEAD request, or send If-Match"

var errOldSize = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
	"the key was overwritten, and this reader may have used the size of an earlier version; %s", restartAdvice)

var errAmbiguousSession = protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
	"the key was overwritten, and this reader opened it with a GET that stalled for a read lease, or with a "+
		"signature older than that of a previous open; check the client's clock, and %s", restartAdvice)

// Lookup is a request with a GuardedLookup, and the result of reading its row at the shard's leader.
type Lookup struct {
	Request *protocol.LookupRequest
	// The Guard may set Response.NeedsReopen, or replace Err with a refusal.
	Response *protocol.LookupResponse
	Err      error
}

// sessionLookup is a Lookup that takes part in a session. It has a response unless reopensDeletedKey.
type sessionLookup struct {
	*Lookup
	guard  *Guard
	access *protocol.GuardedLookup
	rule   Rule
	// session has the content that the lookup opens or reads.
	session Session
	// fallbackID is the session ID for fallback_reader_id, or 0.
	fallbackID uint64
}

// MayContinue reports whether a lookup can be refused for the content of its session. access may be nil.
func MayContinue(access *protocol.GuardedLookup) bool {
	return (access.GetStep() > protocol.ReadStep_READ_STEP_OPEN) || continuesLargeObject(access)
}

func continuesLargeObject(access *protocol.GuardedLookup) bool {
	return access.GetReopenLimit() == protocol.ReopenLimit_REOPEN_LIMIT_SMALL
}

// CheckLookups applies lookups of one shard to their sessions. It does not block, and calls done once a majority of
// the replicas holds the sessions. An error applies to all lookups.
func (g *Guard) CheckLookups(shardID protocol.ShardID, lookups []Lookup, done func(error)) {
	var prepared []sessionLookup
	var queriedIDs []uint64
	for index := range lookups {
		l, hasSession := g.prepareLookup(&lookups[index])
		if hasSession {
			prepared = append(prepared, l)
			queriedIDs = append(queriedIDs, l.listQueriedIDs()...)
		}
	}
	g.exchangeSessions(shardID, nil, queriedIDs, func(peerLostUnixMs int64, err error) {
		if err != nil {
			done(err)
			return
		}
		unreplicated := updateSessions(prepared, peerLostUnixMs)
		g.exchangeSessions(shardID, unreplicated, nil, func(_ int64, err error) { done(err) })
	})
}

func updateSessions(lookups []sessionLookup, peerLostUnixMs int64) (unreplicated []Session) {
	for _, l := range lookups {
		stored, err := l.selectSession().updateSession(peerLostUnixMs)
		if err != nil {
			l.Err = err
		}
		if (stored.ID != 0) && !stored.IsReplicated {
			unreplicated = append(unreplicated, stored)
		}
	}
	return unreplicated
}

// reopensDeletedKey reports whether the key was deleted after the reply that returned opened_object.
// The reader still receives that object, so its session must move.
func (l *Lookup) reopensDeletedKey() bool {
	access := l.Request.Guard
	return (access.OpenedObject != nil) && (protocol.GetCode(l.Err) == protocol.Code_NOT_FOUND) &&
		rulesByStep[access.Step].MayChangeContent && !continuesLargeObject(access)
}

func (g *Guard) prepareLookup(l *Lookup) (prepared sessionLookup, hasSession bool) {
	request := l.Request
	access := request.Guard
	if (request.WaitMs != 0) || (access.ReaderId == 0) || ((l.Err != nil) && !l.reopensDeletedKey()) {
		return prepared, false
	}
	rule, isKnown := rulesByStep[access.Step]
	// Of the named versions, only the null version can be overwritten.
	hasFixedContent := (request.VersionId != 0) && (request.VersionId != protocol.NullVersionID)
	isExempt := hasFixedContent && (access.Step != protocol.ReadStep_READ_STEP_CHECK_OPENED)
	if !isKnown || isExempt || !g.isGuarded(request.BucketId) {
		return prepared, false
	}
	object := cmp.Or(access.OpenedObject, l.Response.GetObject())
	prepared = sessionLookup{Lookup: l, guard: g, access: access, rule: rule}
	prepared.rule.ComparesParts = access.ComparesParts
	prepared.rule.IgnoresSize = access.IgnoresSize
	prepared.session = g.newSession(access.ReaderId, request.BucketId, request.Key, object)
	prepared.session.IsHighPriority = !rule.MayChangeContent || g.isRecentlyLarge(object)
	prepared.session.FollowsListings = access.Step == protocol.ReadStep_READ_STEP_LIST
	if rule.MayChangeContent {
		prepared.session.SignedUnixSeconds = access.SignedUnixSeconds
	}
	if access.FallbackReaderId != 0 {
		prepared.fallbackID = g.newSession(access.FallbackReaderId, request.BucketId, request.Key, object).ID
	}
	return prepared, true
}

// listQueriedIDs returns the sessions for which another replica's state may change the answer.
func (l sessionLookup) listQueriedIDs() []uint64 {
	stored := l.guard.getTable().FindSession(l.session.ID)
	isUnconditionalOpen := l.rule.MayChangeContent && !continuesLargeObject(l.access) && (l.Err == nil) &&
		!l.guard.mayBeSuperseded(l.session.SignedUnixSeconds, l.Response.Object)
	isCurrent := (stored.Version == l.session.Version) && !stored.MayUseOldSize
	if isCurrent || isUnconditionalOpen {
		return nil
	}
	return slices.DeleteFunc([]uint64{l.session.ID, l.fallbackID}, func(id uint64) bool { return id == 0 })
}

// selectSession lets a continuation of the null version without a session of its own use that of the key,
// unless the reader has opened a later version. It is shared and not copied, so that a new HEAD ends a refusal.
func (l sessionLookup) selectSession() sessionLookup {
	if (l.Request.VersionId != protocol.NullVersionID) || l.rule.MayChangeContent {
		return l
	}
	table := l.guard.getTable()
	openedVersion := table.FindSession(l.fallbackID).Version
	if (table.FindSession(l.session.ID).ID == 0) && (openedVersion != 0) && (openedVersion <= l.session.Version) {
		l.session.ID = l.fallbackID
	}
	return l
}

// updateSession returns the session that the reply depends on, or the zero value. peerLostUnixMs
// is the latest time at which another replica may have lost the session.
func (l sessionLookup) updateSession(peerLostUnixMs int64) (Session, error) {
	table := l.guard.getTable()
	stored := table.FindSession(l.session.ID)
	loss := lossCheck{
		guard: l.guard, object: l.Response.GetObject(), current: l.session, stored: stored,
		peerLostUnixMs: peerLostUnixMs, comparesParts: l.rule.ComparesParts,
	}
	if l.access.Step == protocol.ReadStep_READ_STEP_CHECK_SIZE {
		return Session{}, checkSize(loss)
	}
	if l.access.Step == protocol.ReadStep_READ_STEP_CHECK_OPENED {
		return Session{}, checkOpened(stored, l.session)
	}
	if l.access.Step == protocol.ReadStep_READ_STEP_RESTART {
		return l.recordUncertainOpen(stored), nil
	}
	if continuesLargeObject(l.access) && loss.mayHaveLostLargeContent() {
		return Session{}, loss.newRefusal()
	}
	if continuesLargeObject(l.access) && (stored.SizeBytes > maxSmallObjectBytes) {
		l.rule.MayChangeContent = false
	}
	if l.opensListedContent(stored) {
		l.session.FollowsListings = true
		stored, _ = table.Update(l.session, openRule)
		return stored, nil
	}
	clearsOldSize := stored.MayUseOldSize && !l.rule.IgnoresSize
	isReopen := l.rule.MayChangeContent &&
		(!stored.HasSameParts(l.session) || clearsOldSize || loss.mayHaveLostOtherContent())
	if isReopen && l.session.IsSupersededBy(stored) {
		// The client has either abandoned this request or a clock that is behind.
		return l.recordUncertainOpen(stored), nil
	}
	if isReopen && (l.access.OpenedObject == nil) {
		// The request may be late: its client may have abandoned it, and be reading an earlier version.
		switch {
		case l.access.DefersReopen:
			l.Response.NeedsReopen = true
			return Session{}, nil
		case l.Request.LeaderNodeId != 0:
			return Session{}, errForwardedReopen
		}
	}
	if !l.rule.MayChangeContent && (stored.Version < l.session.Version) {
		err := restoreSession(loss)
		if err != nil {
			return Session{}, err
		}
	}
	l.session.MayUseOldSize = l.rule.IgnoresSize && loss.mayHaveLostOtherContent()
	stored, result := table.Update(l.session, l.rule)
	if (result == Refused) && stored.IsAmbiguous() {
		return Session{}, errAmbiguousSession
	}
	if (result == Refused) && stored.MayUseOldSize {
		return Session{}, errOldSize
	}
	if result == Refused {
		return Session{}, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"this reader opened version %d, and the key now has version %d with other content; %s",
			stored.Version, l.session.Version, restartAdvice)
	}
	return stored, nil
}

// recordUncertainOpen handles an open whose reply the reader may not receive. If stored has other content, the reader
// may continue in neither. The result is that of updateSession.
func (l sessionLookup) recordUncertainOpen(stored Session) Session {
	if stored.HasSameParts(l.session) || (l.session.Version <= stored.Version) {
		return Session{}
	}
	stored, _ = l.guard.getTable().Update(stored.MakeAmbiguous(l.session), openRule)
	return stored
}

// checkSize evaluates READ_STEP_CHECK_SIZE.
func checkSize(loss lossCheck) error {
	switch {
	case loss.stored.IsAmbiguous():
		return errAmbiguousSession
	case loss.stored.MayUseOldSize:
		return errOldSize
	case loss.mayHaveLostOtherContent():
		return loss.newRefusal()
	}
	return nil
}

// checkOpened evaluates READ_STEP_CHECK_OPENED. A lost session only causes a refusal.
func checkOpened(stored, named Session) error {
	if stored.Version >= named.Version {
		return nil
	}
	return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"version %d has been replaced or deleted, and this reader has not selected it since; repeat the command",
		named.Version)
}

// opensListedContent reports a continuation that starts a scan of the content that a listing has shown: one of the
// whole object, its first blocks or its footer. An open file sends such ranges too, so they open no session that is
// known to have held other content. They open the others, since a full table presumes a loss for every new reader.
func (l sessionLookup) opensListedContent(stored Session) bool {
	isListed := stored.IsLossPresumed && stored.MayUseOldSize && stored.HasSameParts(l.session)
	if !l.access.OpensListedContent || (l.access.Step != protocol.ReadStep_READ_STEP_CONTINUE) || !isListed {
		return false
	}
	offset := l.Request.Offset
	length := l.Request.Length
	size := l.Response.Object.Size
	if offset+length == size {
		return (offset == 0) || (length <= maxSmallObjectBytes)
	}
	return (offset == 0) && (length < size) && (length%transferBlockBytes == 0)
}

// restoreSession handles a continuation whose stored session is absent or below the current version. If a later
// session may have been lost, it fails for a recently overwritten key, and otherwise starts the session again.
func restoreSession(loss lossCheck) error {
	if loss.mayHaveLostOtherContent() {
		return loss.newRefusal()
	}
	_, mayBeLost := loss.findLoss()
	if mayBeLost {
		loss.guard.getTable().Update(loss.current, Rule{MayCreate: true})
	}
	return nil
}
