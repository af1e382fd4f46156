package rangeguard

import (
	"iter"
	"sync"
	"time"
)

const (
	// IdleTimeout ends a session. A refused request does not count as activity.
	IdleTimeout = time.Hour
	// SessionBytes is the size of a Session.
	SessionBytes = 56

	// copyPeriodSeconds bounds the difference between the expiry of a session and that of its copies.
	copyPeriodSeconds      = 60
	sessionsPerSet         = 16
	listedPageSessionCount = 4096
	// reservedLowPriorityCount is the number of low-priority sessions that a full set keeps.
	reservedLowPriorityCount = 4
)

// Session is the content of one key that one reader has opened.
type Session struct {
	// ID is a uniformly distributed hash of the reader and the key.
	ID uint64
	// Version is 0 if the reader has only listed the key, and accepts any content.
	Version uint64
	// ContentHash is a hash of Object.checksum, and CRC64 is Object.crc64. See also IsAmbiguous.
	ContentHash, CRC64 uint64
	// ExpirySeconds is the value of Table.GetSeconds at which the session ends.
	ExpirySeconds uint32
	// SizeBytes is the object's size, clamped to the range from 1 to math.MaxUint32.
	SizeBytes uint32
	// SignedUnixSeconds is the latest date of the reader's opens, on the reader's clock. 0 means unknown.
	SignedUnixSeconds uint32
	ShardID           uint16
	// IsHighPriority marks a session that is likely to be continued. It is never cleared.
	IsHighPriority bool
	// FollowsListings means that a listing probably starts the reader's next download: a listing
	// has opened the session, or a refusal has ended the previous download.
	FollowsListings bool
	// MayUseOldSize means that the session has moved to this content, but the reader may still plan with the size
	// of an earlier one, or be reading one. Once it is false for a version, it stays false.
	MayUseOldSize bool
	// IsLossPresumed qualifies MayUseOldSize: a listing has set that only because a session may have been lost, and no
	// request is known to have opened earlier content.
	IsLossPresumed bool
	// IsReplicated means that a majority of the shard's replicas has acknowledged this state.
	IsReplicated bool
}

// HasSameContent reports whether a reader may combine the versions of two sessions.
func (s Session) HasSameContent(other Session) bool {
	if (s.Version == 0) || (other.Version == 0) {
		return true
	}
	return (s.ContentHash == other.ContentHash) || ((s.CRC64 != 0) && (s.CRC64 == other.CRC64))
}

// HasSameParts is HasSameContent for a reader that selects parts by number.
func (s Session) HasSameParts(other Session) bool {
	return (s.Version == 0) || (other.Version == 0) || (s.ContentHash == other.ContentHash)
}

// IsSupersededBy reports whether the open for s was signed before one that stored has recorded.
func (s Session) IsSupersededBy(stored Session) bool {
	return (s.SignedUnixSeconds != 0) && (s.SignedUnixSeconds < stored.SignedUnixSeconds)
}

// IsAmbiguous reports whether the reader may be reading either of two contents. Both hashes are then 0, so they
// match no object, and only an open of a higher version replaces them.
func (s Session) IsAmbiguous() bool { return (s.Version != 0) && (s.ContentHash == 0) }

// MakeAmbiguous returns the state of s after an open that is answered, but that the reader may have abandoned.
// opened.Version must exceed s.Version. The result replaces every lower version, and another open replaces it.
func (s Session) MakeAmbiguous(opened Session) Session {
	s.Version = opened.Version - 1
	s.ContentHash = 0
	s.CRC64 = 0
	s.SizeBytes = max(s.SizeBytes, opened.SizeBytes)
	s.ExpirySeconds = opened.ExpirySeconds
	s.IsHighPriority = s.IsHighPriority || opened.IsHighPriority
	s.IsReplicated = false
	return s
}

// isCoveredBy reports whether a replica that holds other needs no copy of s.
func (s Session) isCoveredBy(other Session) bool {
	// Repeated gets of a small object cause no copies. Its first continuation sends the date.
	hasDate := !s.IsHighPriority || (s.SignedUnixSeconds == other.SignedUnixSeconds)
	return hasDate && (s.Version == other.Version) && (s.IsHighPriority == other.IsHighPriority) &&
		(s.FollowsListings == other.FollowsListings) && (s.MayUseOldSize == other.MayUseOldSize) &&
		(s.IsAmbiguous() == other.IsAmbiguous()) &&
		(s.ExpirySeconds/copyPeriodSeconds == other.ExpirySeconds/copyPeriodSeconds)
}

// Table is a set-associative cache of sessions, with a fixed size. It is safe for concurrent use.
type Table struct {
	startTime time.Time
	sets      []sessionSet
}

type sessionSet struct {
	mutex sync.Mutex
	// An expired session is a free slot.
	sessions [sessionsPerSet]Session
	// evictionTime is when the set last dropped an unexpired session.
	evictionTime time.Time
}

// NewTable returns a table for about capacity sessions.
func NewTable(capacity int) *Table {
	return &Table{startTime: time.Now(), sets: make([]sessionSet, max(capacity/sessionsPerSet, 1))}
}

// GetSeconds returns the monotonic age of the table.
func (t *Table) GetSeconds() uint32 { return uint32(time.Since(t.startTime) / time.Second) }

// Rule says how Table.Update treats the stored session.
type Rule struct {
	// MayCreate stores the session if the table has none with its ID.
	MayCreate bool
	// MayChangeContent accepts a content other than the stored one, and replaces FollowsListings.
	MayChangeContent bool
	// ComparesParts takes the same bytes in other parts for another content.
	ComparesParts bool
	// IgnoresSize is for a request that does not replace the size that the reader holds. It is
	// accepted despite MayUseOldSize, never clears that, and sets it if it changes the content.
	IgnoresSize bool
}

func (r Rule) acceptsContent(stored, session Session) bool {
	if stored.MayUseOldSize && !r.IgnoresSize {
		return false
	}
	if r.ComparesParts {
		return stored.HasSameParts(session)
	}
	return stored.HasSameContent(session)
}

// Result is the effect of Table.Update.
type Result int

// The results of Table.Update.
const (
	Unchanged Result = iota
	// Changed means that the session is new, or has a new version, expiry, date or priority for the same content.
	Changed
	// Reopened means that the session has moved to another content.
	Reopened
	// Refused means that the stored session has another content or MayUseOldSize, and that the rule forbids a change.
	Refused
)

// Update merges session into the stored session with the same ID, and returns the latter.
// The higher version wins, and within one version the ambiguous session, so updates may arrive in any order.
func (t *Table) Update(session Session, rule Rule) (Session, Result) {
	nowSeconds := t.GetSeconds()
	set := &t.sets[session.ID%uint64(len(t.sets))]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	stored := set.findSession(session.ID, nowSeconds)
	switch {
	case stored == nil && rule.MayCreate:
		set.addSession(session, nowSeconds)
		return session, Changed
	case stored == nil:
		return Session{}, Unchanged
	case !rule.MayChangeContent && !rule.acceptsContent(*stored, session):
		stored.FollowsListings = true
		return *stored, Refused
	}
	previous := *stored
	isNewer := (session.Version > stored.Version) || ((session.Version == stored.Version) && session.IsAmbiguous())
	// Only an open may change the part boundaries.
	if isNewer && (rule.MayChangeContent || stored.HasSameParts(session)) {
		stored.SizeBytes = session.SizeBytes
		stored.Version = session.Version
		stored.ContentHash = session.ContentHash
		stored.CRC64 = session.CRC64
		stored.MayUseOldSize = session.MayUseOldSize
		stored.IsLossPresumed = session.IsLossPresumed
		if rule.IgnoresSize {
			stored.MayUseOldSize = session.MayUseOldSize || previous.MayUseOldSize || !previous.HasSameContent(session)
		}
	}
	if (session.Version == stored.Version) && !rule.IgnoresSize {
		stored.MayUseOldSize = stored.MayUseOldSize && session.MayUseOldSize
	}
	if rule.MayChangeContent {
		stored.FollowsListings = session.FollowsListings
	}
	stored.SignedUnixSeconds = max(stored.SignedUnixSeconds, session.SignedUnixSeconds)
	stored.ExpirySeconds = max(stored.ExpirySeconds, session.ExpirySeconds)
	stored.IsHighPriority = stored.IsHighPriority || session.IsHighPriority
	stored.IsReplicated = stored.IsReplicated && stored.isCoveredBy(previous)
	if *stored == previous {
		return previous, Unchanged
	}
	if !stored.HasSameContent(previous) {
		return *stored, Reopened
	}
	return *stored, Changed
}

// Insert stores session, unless the table has one with its ID.
func (t *Table) Insert(session Session) (isInserted bool) {
	nowSeconds := t.GetSeconds()
	set := &t.sets[session.ID%uint64(len(t.sets))]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.findSession(session.ID, nowSeconds) != nil {
		return false
	}
	set.addSession(session, nowSeconds)
	return true
}

// FindSession returns the unexpired session with the given ID, or the zero value.
func (t *Table) FindSession(id uint64) Session {
	set := &t.sets[id%uint64(len(t.sets))]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	stored := set.findSession(id, t.GetSeconds())
	if stored == nil {
		return Session{}
	}
	return *stored
}

// MarkReplicated sets IsReplicated, unless the stored session has changed since session was read.
func (t *Table) MarkReplicated(session Session) {
	set := &t.sets[session.ID%uint64(len(t.sets))]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	stored := set.findSession(session.ID, t.GetSeconds())
	if (stored != nil) && stored.isCoveredBy(session) {
		stored.IsReplicated = true
	}
}

// GetEvictionTime returns when the table last evicted a session that may have had the given ID, or the zero time.
func (t *Table) GetEvictionTime(id uint64) time.Time {
	set := &t.sets[id%uint64(len(t.sets))]
	set.mutex.Lock()
	defer set.mutex.Unlock()
	return set.evictionTime
}

// ListSessions iterates over the unexpired sessions. It holds no lock while it yields.
func (t *Table) ListSessions() iter.Seq[Session] {
	return func(yield func(Session) bool) {
		for setIndex := 0; ; {
			page := t.ReadPage(setIndex, listedPageSessionCount)
			for _, session := range page.Sessions {
				if !yield(session) {
					return
				}
			}
			setIndex = page.NextSetIndex
			if setIndex == 0 {
				return
			}
		}
	}
}

// Page is a part of a Table.
type Page struct {
	Sessions []Session
	// EvictionTime is the latest result of GetEvictionTime for the IDs that belong in this page.
	EvictionTime time.Time
	// NextSetIndex starts the next page. It is 0 after the last one.
	NextSetIndex int
}

// ReadPage returns at most maxSessionCount unexpired sessions, from the set with firstSetIndex on.
func (t *Table) ReadPage(firstSetIndex, maxSessionCount int) (page Page) {
	nowSeconds := t.GetSeconds()
	for index := firstSetIndex; index < len(t.sets); index++ {
		if len(page.Sessions)+sessionsPerSet > maxSessionCount {
			page.NextSetIndex = index
			break
		}
		set := &t.sets[index]
		set.mutex.Lock()
		for _, session := range set.sessions {
			if session.ExpirySeconds > nowSeconds {
				page.Sessions = append(page.Sessions, session)
			}
		}
		if set.evictionTime.After(page.EvictionTime) {
			page.EvictionTime = set.evictionTime
		}
		set.mutex.Unlock()
	}
	return page
}

func (s *sessionSet) findSession(id uint64, nowSeconds uint32) *Session {
	for index := range s.sessions {
		session := &s.sessions[index]
		if session.ID == id && session.ExpirySeconds > nowSeconds {
			return session
		}
	}
	return nil
}

func (s *sessionSet) addSession(session Session, nowSeconds uint32) {
	slot := s.selectSlot(nowSeconds)
	if slot.ExpirySeconds > nowSeconds {
		s.evictionTime = time.Now()
	}
	*slot = session
}

// selectSlot returns a free slot, or the least recently used one of a priority. Sessions of either
// priority cannot displace all of the other, so small gets at any rate evict no download in progress.
func (s *sessionSet) selectSlot(nowSeconds uint32) *Session {
	lowPriorityCount := 0
	for index := range s.sessions {
		session := &s.sessions[index]
		if session.ExpirySeconds <= nowSeconds {
			return session
		}
		if !session.IsHighPriority {
			lowPriorityCount++
		}
	}
	evictsHighPriority := lowPriorityCount <= reservedLowPriorityCount
	var oldest *Session
	for index := range s.sessions {
		session := &s.sessions[index]
		isOlder := oldest == nil || session.ExpirySeconds < oldest.ExpirySeconds
		if session.IsHighPriority == evictsHighPriority && isOlder {
			oldest = session
		}
	}
	return oldest
}
