package rangeguard

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// listedObject is an entry of a listing, with a session of its content.
type listedObject struct {
	entry   *protocol.ListEntry
	session Session
}

// RecordListing starts and replicates the sessions of a page, since a tool that takes sizes from a listing sends no
// HEAD. It only marks the entries that need a reopen, because the client discards those beyond its merged page.
func (g *Guard) RecordListing(
	ctx context.Context, bucketID protocol.BucketID, access *protocol.GuardedListing, entries []*protocol.ListEntry,
) error {
	if (access.GetReaderId() == 0) || !g.isGuarded(bucketID) {
		return nil
	}
	var objects []listedObject
	// Another replica's session may supersede the listing, or be lost, only if the key was recently overwritten.
	queries := shardExchanges{}
	for _, entry := range entries {
		if entry.Object == nil {
			continue
		}
		session := g.newSession(access.ReaderId, bucketID, entry.Key, entry.Object)
		objects = append(objects, listedObject{entry, session})
		if g.isRecentlyOverwritten(entry.Object) && (g.getTable().FindSession(session.ID).Version != session.Version) {
			query := queries.getExchange(session)
			query.queriedIDs = append(query.queriedIDs, session.ID)
		}
	}
	lossTimes, err := g.runExchanges(ctx, queries)
	if err != nil {
		return err
	}
	copies := shardExchanges{}
	for _, object := range objects {
		stored := g.recordListedObject(access, object, lossTimes[protocol.ShardID(object.session.ShardID)])
		if (stored.ID != 0) && !stored.IsReplicated {
			exchange := copies.getExchange(stored)
			exchange.sessions = append(exchange.sessions, stored)
		}
	}
	_, err = g.runExchanges(ctx, copies)
	return err
}

// recordListedObject returns the session that it has started or extended, or the zero value.
func (g *Guard) recordListedObject(
	access *protocol.GuardedListing, listed listedObject, peerLostUnixMs int64,
) (updated Session) {
	table := g.getTable()
	object := listed.entry.Object
	session := listed.session
	stored := table.FindSession(session.ID)
	loss := lossCheck{guard: g, object: object, current: session, stored: stored, peerLostUnixMs: peerLostUnixMs}
	isOverwritten := g.isRecentlyOverwritten(object)
	alwaysOpens := access.Step == protocol.ReadStep_READ_STEP_OPEN
	mayCreate := access.OpensSmallObjects || (object.Size > maxSmallObjectBytes) ||
		(access.OpensOverwrittenObjects && isOverwritten) || (access.UsesListedSizes && g.isRecentlyRecovered(session))
	session.SignedUnixSeconds = access.SignedUnixSeconds
	// The loss of such a session would fail the reader's download.
	session.IsHighPriority = access.UsesListedSizes && isOverwritten && g.isRecentlyLarge(object)
	switch {
	case !stored.HasSameContent(session) || stored.MayUseOldSize:
		listed.entry.NeedsReopen = stored.FollowsListings || alwaysOpens
		if !listed.entry.NeedsReopen && access.UsesListedSizes {
			// The reader now holds the sizes of two contents, so it may continue in neither.
			session.IsLossPresumed = stored.MayUseOldSize && stored.IsLossPresumed
			updated, _ = table.Update(session, Rule{MayChangeContent: true, IgnoresSize: true})
		}
	case mayCreate && loss.mayHaveLostOtherContent():
		// The lost session may have been that of the first case.
		listed.entry.NeedsReopen = alwaysOpens
		if !alwaysOpens {
			session.MayUseOldSize = true
			session.IsLossPresumed = true
			updated, _ = table.Update(session, Rule{MayCreate: true, MayChangeContent: true, IgnoresSize: true})
		}
	case mayCreate:
		session.FollowsListings = true
		if !access.UsesListedSizes {
			session.Version = 0
		}
		updated, _ = table.Update(session, Rule{MayCreate: true, IgnoresSize: true})
	}
	return updated
}

// shardExchanges holds the arguments of exchangeSessions by shard.
type shardExchanges map[protocol.ShardID]*sessionExchange

// getExchange returns the entry for the shard of session, which it adds if it is absent.
func (e shardExchanges) getExchange(session Session) *sessionExchange {
	shardID := protocol.ShardID(session.ShardID)
	if e[shardID] == nil {
		e[shardID] = &sessionExchange{}
	}
	return e[shardID]
}

// runExchanges waits for all exchanges, and returns the lostUnixMs of each.
func (g *Guard) runExchanges(ctx context.Context, exchanges shardExchanges) (map[protocol.ShardID]int64, error) {
	type result struct {
		shardID    protocol.ShardID
		lostUnixMs int64
		err        error
	}
	results := make(chan result, len(exchanges))
	for shardID, exchange := range exchanges {
		g.exchangeSessions(shardID, exchange.sessions, exchange.queriedIDs, func(lostUnixMs int64, err error) {
			results <- result{shardID, lostUnixMs, err}
		})
	}
	lossTimes := map[protocol.ShardID]int64{}
	for range len(exchanges) {
		select {
		case answer := <-results:
			if answer.err != nil {
				return nil, answer.err
			}
			lossTimes[answer.shardID] = answer.lostUnixMs
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return lossTimes, nil
}
