/*
 * Three Raft voters. Server 0 may return with an old copy of its store, or resume after a copy has run in its place.
 * See docs/internals/formats/raft.md#old-disks.
 *
 * Each leader appends one entry. The witness group is one register here; witness_group.pml checks that its quorums
 * behave as one. A request and its response are one step, but a candidate or leader may use the response at any later
 * time. Only server 0 can lose state, so only its sync count is modelled.
 *
 * Each OMIT_ macro removes one rule.
 */

#define SERVER_COUNT 3
#define MAX_TERM 3
#define MAX_LOG_LENGTH 2
#define MAX_START_COUNT 2
#define FRAMES_PER_START 4
#define NO_VOTE 3
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define ESTABLISHED_LEADER 3

#define LOG_MATCHING 1
#define DURABILITY 2
#define LINEARIZABLE_READS 3
#define AVAILABILITY 4
#ifdef PROPERTY
#define CHECK(property, condition) assert((property) != PROPERTY || (condition))
#else
#define CHECK(property, condition) assert(condition)
#endif

typedef Server {
	byte term;
	byte vote = NO_VOTE;
	byte logLength;
	byte entryTerm[MAX_LOG_LENGTH];
	/* An entry's value is its term, its proposer, and whether the rollback precedes it. */
	byte entryValue[MAX_LOG_LENGTH];
	byte role;
	/* The votes of a candidate, or the acknowledgements of a leader's entry. */
	bool hasResponded[SERVER_COUNT];
	/* The count in the response of server 0; 0 if that server was unverified. */
	byte responseCount;
}

Server servers[SERVER_COUNT];
Server oldCopy, emptyServer;

byte syncCount = 2, oldSyncCount, startCount;
bool isVerified = true, isFrozen, wasOldCopyFrozen, hasOldCopy, isRolledBack, isQuarantined;
byte recordedCount, fence;
byte committedLength, committedValue[MAX_LOG_LENGTH];
/* The loop index. The breadth-first search for a counterexample cannot hide it from the state. */
#ifndef PROPERTY
hidden
#endif
byte k;

#define IS_UP(i) ((i) != 0 || !isQuarantined)
#define LAST_TERM(i) (servers[i].logLength == 0 -> 0 : servers[i].entryTerm[servers[i].logLength - 1])
#define IS_UP_TO_DATE(i, j) (LAST_TERM(i) > LAST_TERM(j) || \
	(LAST_TERM(i) == LAST_TERM(j) && servers[i].logLength >= servers[j].logLength))
#define ANNOUNCED_COUNT (isVerified -> syncCount : 0)
/* A server uses its present count for its own response. */
#define RESPONSE_COUNT(i) ((i) == 0 -> ANNOUNCED_COUNT : servers[i].responseCount)
#define HAS_OTHER_QUORUM(i) (servers[i].hasResponded[1] && servers[i].hasResponded[2])
#define HAS_QUORUM_WITH_0(i) (servers[i].hasResponded[0] && (servers[i].hasResponded[1] || servers[i].hasResponded[2]))

#ifdef OMIT_FENCE
#define IS_ACCEPTED(count) ((count) != 0)
#else
#define IS_ACCEPTED(count) ((count) != 0 && (count) / FRAMES_PER_START >= fence)
#endif

/* A quorum decides if it is unanimous, or if the witnesses accept its counts. */
#define IS_UNANIMOUS(i) (servers[i].hasResponded[0] && HAS_OTHER_QUORUM(i))
#define MAY_DECIDE(i) (HAS_OTHER_QUORUM(i) || (HAS_QUORUM_WITH_0(i) && IS_ACCEPTED(RESPONSE_COUNT(i))))

/* Only the order of counts matters, so all writes after the old copy share the odd count of their start number. */
inline syncLog(i) {
	if
	:: i == 0 && hasOldCopy && !isFrozen -> syncCount = syncCount | 1
	:: else
	fi
}

inline recordCount(i) {
	if
	:: !HAS_OTHER_QUORUM(i) && RESPONSE_COUNT(i) > recordedCount -> recordedCount = RESPONSE_COUNT(i)
	:: else
	fi
}

inline enterRole(i, newRole) {
	servers[i].role = newRole;
	servers[i].responseCount = 0;
	for (k : 0 .. SERVER_COUNT - 1) {
		servers[i].hasResponded[k] = (k == i && (newRole == CANDIDATE || newRole == LEADER))
	}
	skip /* A d_step must not end with a loop. */
}

inline respond(i, j) {
	syncLog(j);
	servers[i].hasResponded[j] = true;
	if
	:: j == 0 -> servers[i].responseCount = ANNOUNCED_COUNT
	:: else
	fi
}

inline enterTerm(j, newTerm) {
	if
	:: newTerm > servers[j].term -> servers[j].term = newTerm; servers[j].vote = NO_VOTE
	:: else
	fi;
	enterRole(j, FOLLOWER)
}

inline copyServer(target, source) {
	target.term = source.term;
	target.vote = source.vote;
	target.logLength = source.logLength;
	target.role = source.role;
	target.responseCount = source.responseCount;
	for (k : 0 .. MAX_LOG_LENGTH - 1) {
		target.entryTerm[k] = source.entryTerm[k];
		target.entryValue[k] = source.entryValue[k]
	}
	for (k : 0 .. SERVER_COUNT - 1) {
		target.hasResponded[k] = source.hasResponded[k]
	}
}

inline saveOldCopy() {
	copyServer(oldCopy, servers[0]);
	oldSyncCount = syncCount;
	wasOldCopyFrozen = isFrozen;
	hasOldCopy = true
}

inline beginVerification() {
#ifndef OMIT_VERIFICATION
	isVerified = false;
#endif
#ifndef OMIT_FROZEN_COUNT
	isFrozen = !isVerified;
#endif
	startCount++
}

/* A repeated vote counts only for the process that it was first given to. */
#ifdef OMIT_VOTE_INCARNATION
#define HAS_VOTED_FOR(i, j) (servers[j].vote == i)
#else
#define HAS_VOTED_FOR(i, j) (servers[j].vote == i && servers[i].hasResponded[j])
#endif
#define MAY_VOTE(i, j) (servers[i].role == CANDIDATE && IS_UP(j) && IS_UP_TO_DATE(i, j) && \
	(servers[j].term < servers[i].term || (servers[j].term == servers[i].term && \
	(servers[j].vote == NO_VOTE || HAS_VOTED_FOR(i, j)))))

inline grantVote(i, j) {
	enterTerm(j, servers[i].term);
	servers[j].vote = i;
	respond(i, j)
}

#define MAY_APPEND(i, j) (servers[i].role >= LEADER && IS_UP(j) && servers[j].term <= servers[i].term)
/* Server 0 repeats a response under a new start number. */
#define MAY_REPEAT(i, j) (j == 0 && isVerified && servers[i].hasResponded[j] && servers[j].term == servers[i].term && \
	servers[i].responseCount / FRAMES_PER_START != syncCount / FRAMES_PER_START)

/* Raft takes an entry with the same index and term for the same entry. */
inline appendEntries(i, j) {
	enterTerm(j, servers[i].term);
	for (k : 0 .. MAX_LOG_LENGTH - 1) {
		if
		:: k < servers[i].logLength && servers[j].entryTerm[k] == servers[i].entryTerm[k] ->
			CHECK(LOG_MATCHING, servers[j].entryValue[k] == servers[i].entryValue[k])
		:: else
		fi;
		servers[j].entryTerm[k] = servers[i].entryTerm[k];
		servers[j].entryValue[k] = servers[i].entryValue[k]
	}
	servers[j].logLength = servers[i].logLength;
	respond(i, j)
}

#define CONFIRMS(i, j) (IS_UP(j) && servers[j].term <= servers[i].term)
#ifdef OMIT_VERIFIED_READS
#define COUNTS_FOR_READ(i, j) CONFIRMS(i, j)
#else
#define COUNTS_FOR_READ(i, j) (CONFIRMS(i, j) && ((j) != 0 || isVerified))
#endif
#define IS_READ_CONFIRMED(i) (COUNTS_FOR_READ(i, 0) + COUNTS_FOR_READ(i, 1) + COUNTS_FOR_READ(i, 2) >= 2 || \
	(CONFIRMS(i, 0) && CONFIRMS(i, 1) && CONFIRMS(i, 2)))

#define NEXT ((_pid + 1) % SERVER_COUNT)
#define PREVIOUS ((_pid + 2) % SERVER_COUNT)

active [SERVER_COUNT] proctype runServer() {
end:
	do
	:: d_step {
		IS_UP(_pid) && servers[_pid].term < MAX_TERM && servers[_pid].logLength < MAX_LOG_LENGTH ->
		servers[_pid].term++;
		servers[_pid].vote = _pid;
		enterRole(_pid, CANDIDATE);
		syncLog(_pid)
	}
	:: d_step {
		MAY_VOTE(_pid, NEXT) && (!servers[_pid].hasResponded[NEXT] || MAY_REPEAT(_pid, NEXT)) -> grantVote(_pid, NEXT)
	}
	:: d_step {
		MAY_VOTE(_pid, PREVIOUS) && (!servers[_pid].hasResponded[PREVIOUS] || MAY_REPEAT(_pid, PREVIOUS)) ->
		grantVote(_pid, PREVIOUS)
	}
	:: d_step {
		servers[_pid].role == CANDIDATE && MAY_DECIDE(_pid) ->
#ifndef OMIT_WITNESSED_VOTES
		recordCount(_pid);
#endif
		enterRole(_pid, LEADER);
		servers[_pid].entryTerm[servers[_pid].logLength] = servers[_pid].term;
		servers[_pid].entryValue[servers[_pid].logLength] = 8 * servers[_pid].term + 2 * _pid + isRolledBack;
		servers[_pid].logLength++;
		syncLog(_pid)
	}
	:: d_step {
		MAY_APPEND(_pid, NEXT) && (!servers[_pid].hasResponded[NEXT] || MAY_REPEAT(_pid, NEXT)) ->
		appendEntries(_pid, NEXT)
	}
	:: d_step {
		MAY_APPEND(_pid, PREVIOUS) && (!servers[_pid].hasResponded[PREVIOUS] || MAY_REPEAT(_pid, PREVIOUS)) ->
		appendEntries(_pid, PREVIOUS)
	}
	:: d_step {
		servers[_pid].role == LEADER && MAY_DECIDE(_pid) ->
#ifndef OMIT_WITNESSED_COMMITS
		recordCount(_pid);
#endif
		servers[_pid].role = ESTABLISHED_LEADER;
		for (k : 0 .. servers[_pid].logLength - 1) {
			CHECK(DURABILITY, k >= committedLength || committedValue[k] == servers[_pid].entryValue[k]);
			committedValue[k] = servers[_pid].entryValue[k]
		}
		committedLength = (committedLength > k -> committedLength : k)
	}
	:: d_step {
		servers[_pid].role == ESTABLISHED_LEADER && IS_READ_CONFIRMED(_pid) ->
		CHECK(LINEARIZABLE_READS, servers[_pid].logLength >= committedLength)
	}
	od
}

active proctype runFaults() {
end:
	do
	:: d_step {
		!hasOldCopy -> saveOldCopy();
		oldCopy.role = FOLLOWER;
		oldCopy.responseCount = 0;
		for (k : 0 .. SERVER_COUNT - 1) {
			oldCopy.hasResponded[k] = false
		}
		skip
	}
	/* The process pauses with its role, and a copy of its store starts. */
	:: d_step {
		!hasOldCopy && startCount < MAX_START_COUNT -> saveOldCopy();
		enterRole(0, FOLLOWER);
		beginVerification()
	}
	:: d_step {
		hasOldCopy && !isRolledBack && !isQuarantined && startCount < MAX_START_COUNT ->
		copyServer(servers[0], oldCopy);
		syncCount = oldSyncCount;
		isFrozen = wasOldCopyFrozen;
		isRolledBack = true;
		copyServer(oldCopy, emptyServer);
		oldSyncCount = 0;
		beginVerification()
	}
	:: d_step { !isQuarantined && startCount < MAX_START_COUNT -> enterRole(0, FOLLOWER); beginVerification() }
	:: d_step {
		!isVerified && !isQuarantined ->
		fence++;
		if
		:: recordedCount > syncCount ->
			/* An intact store is never set aside, so any two intact voters and the witnesses can decide. */
			CHECK(AVAILABILITY, isRolledBack);
			isQuarantined = true;
			copyServer(servers[0], emptyServer);
			skip
		:: else ->
			syncCount = fence * FRAMES_PER_START;
			isVerified = true;
			isFrozen = false
		fi
	}
	od
}
