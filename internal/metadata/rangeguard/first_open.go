package rangeguard

import "github.com/curlew-genomics/cpstore/internal/protocol"

// A first open starts a reader's session in a key that has had only one version. No session can hold other content, so
// the guard needs no other replica to answer it, and the new session is below every other one. The leader may
// therefore copy that session while it confirms its leadership. journal/first-open.md has the safety argument.

// MayBeFirstOpen reports whether StartFirstOpen may accept request, whose row has not been read yet.
func (g *Guard) MayBeFirstOpen(request *protocol.LookupRequest) bool {
	access := request.Guard
	isOpen := (access.GetStep() == protocol.ReadStep_READ_STEP_OPEN) && (access.OpenedObject == nil)
	if !isOpen || (request.WaitMs != 0) || (request.VersionId != 0) || !g.isGuarded(request.BucketId) {
		return false
	}
	sessionID, _ := g.locateSession(access.ReaderId, request.BucketId, request.Key)
	return g.getTable().FindSession(sessionID).ID == 0
}

// StartFirstOpen replaces CheckLookups for a lookup with MayBeFirstOpen, whose row need not be confirmed yet. It does
// not block, and calls done once a majority holds the session. If it returns false, it has done nothing.
func (g *Guard) StartFirstOpen(lookup Lookup, done func(error)) (isStarted bool) {
	l, hasSession := g.prepareLookup(&lookup)
	if !hasSession || !hasHadOneVersion(l.Response.Object) || g.isRecentlyRecovered(l.session) {
		return false
	}
	// This lookup continues the session of a large object, which only another replica may hold.
	if continuesLargeObject(l.access) && (l.Response.Object.Size > maxSmallObjectBytes) {
		return false
	}
	isInserted := g.getTable().Insert(l.session)
	if !isInserted {
		return false
	}
	shardID := protocol.ShardID(l.session.ShardID)
	g.exchangeSessions(shardID, []Session{l.session}, nil, func(_ int64, err error) { done(err) })
	return true
}

// hasHadOneVersion reports whether no session can hold an earlier version of the key, a deleted one included.
func hasHadOneVersion(object *protocol.Object) bool {
	return (object.FirstVersionUnixMs == 0) && (object.ContentChangedUnixMs == 0)
}
