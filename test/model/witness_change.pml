/*
 * A change of the witness group's members, concurrent with one RecordCounts and the last round of one FenceStore.
 * One member is replaced. Any one member may return to its initial state, at any time.
 * See docs/internals/witnesses.md.
 *
 * FENCE_SEES_RECORD: if the count is recorded without a refusal, the fence returns it.
 *
 * SINGLE_MEMBER has one member and no old copy, which keeps the search for a counterexample short.
 * OUTGOING_HALF and INCOMING_HALF give that set a half quorum: 2 members record a count, and 4 do everything else.
 *
 * Each of these macros removes one rule:
 *   PLAIN_MAJORITY       two quorums share only one member
 *   HALF_PLUS_ONE        a half quorum shares only one member with a fence or a transfer
 *   NO_SEAL              an answer counts whatever the caller's epoch
 *   VOLATILE_SEAL        a member that restarts forgets its epoch
 *   SEAL_AFTER_READ      a member reads its state before it installs the joint group
 *   JOINT_SKIPS_OUTGOING the joint group needs only the incoming members
 *   JOINT_SKIPS_INCOMING the joint group needs only the outgoing members
 *   NO_COUNT_TRANSFER    the transfer omits the counts
 *   NO_FENCE_TRANSFER    the transfer omits the fences
 */

#if defined(SINGLE_MEMBER)
#define SET_SIZE 1
#define QUORUM_SIZE 1
#elif defined(PLAIN_MAJORITY)
#define SET_SIZE 3
#define QUORUM_SIZE 2
#else
#define SET_SIZE 4
#define QUORUM_SIZE 3
#endif

#define FENCE_SEES_RECORD 1

/* Epochs. */
#define OUTGOING 0
#define JOINT 1
#define INCOMING 2

#define BIT(member) (1 << (member))
#define HAS(set, member) (((set) & BIT(member)) != 0)
#define COUNT_BITS(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1) + (((set) >> 3) & 1))
#define COUNT(set) COUNT_BITS((set) & (BIT(SET_SIZE) - 1))

#ifdef HALF_PLUS_ONE
#define HALF_QUORUM_SIZE(isMajority) (2 + (isMajority))
#else
#define HALF_QUORUM_SIZE(isMajority) (2 + 2 * (isMajority))
#endif
#ifdef OUTGOING_HALF
#define HAS_OUTGOING_QUORUM(set, isMajority) (COUNT(set) >= HALF_QUORUM_SIZE(isMajority))
#else
#define HAS_OUTGOING_QUORUM(set, isMajority) (COUNT(set) >= QUORUM_SIZE)
#endif
#ifdef INCOMING_HALF
#define HAS_INCOMING_QUORUM(set, isMajority) (COUNT((set) >> 1) >= HALF_QUORUM_SIZE(isMajority))
#else
#define HAS_INCOMING_QUORUM(set, isMajority) (COUNT((set) >> 1) >= QUORUM_SIZE)
#endif

#ifdef JOINT_SKIPS_OUTGOING
#define NEEDS_OUTGOING(epoch) ((epoch) == OUTGOING)
#else
#define NEEDS_OUTGOING(epoch) ((epoch) != INCOMING)
#endif
#ifdef JOINT_SKIPS_INCOMING
#define NEEDS_INCOMING(epoch) ((epoch) == INCOMING)
#else
#define NEEDS_INCOMING(epoch) ((epoch) != OUTGOING)
#endif

/* Sets of members. Member SET_SIZE replaces member 0. */
byte hasCount, hasFence, isSealed;

byte committedEpoch = OUTGOING;
/* The calls that have succeeded without seeing the other. */
byte missingCallCount;

/* Sets member to one that has not answered, in the set that begins at first. */
inline chooseMember(first) {
	if
	:: !HAS(answered, first) -> member = first
	:: (SET_SIZE > 1) && !HAS(answered, first + 1) -> member = first + 1
	:: (SET_SIZE > 2) && !HAS(answered, first + 2) -> member = first + 2
	:: (SET_SIZE > 3) && !HAS(answered, first + 3) -> member = first + 3
	fi;
	answered = answered | BIT(member)
}

#ifdef NO_SEAL
#define IS_ANSWER_COUNTED(member) true
#else
#define IS_ANSWER_COUNTED(member) ((epoch != OUTGOING) || !HAS(isSealed, member))
#endif

/*
 * isFence selects FenceStore or RecordCounts. Only a call that misses the other can violate the property, so a call
 * takes only the answers that count and do not reveal the other, and otherwise blocks. An earlier attempt is omitted,
 * since it would only add counts and fences.
 */
#define CAN_ANSWER(member) \
	(!HAS(answered, member) && IS_ANSWER_COUNTED(member) && !HAS((isFence -> hasCount : hasFence), member) && \
	((NEEDS_OUTGOING(epoch) && ((member) < SET_SIZE) && !HAS_OUTGOING_QUORUM(answered, isFence)) || \
	(NEEDS_INCOMING(epoch) && ((member) > 0) && ((member) <= SET_SIZE) && !HAS_INCOMING_QUORUM(answered, isFence))))

inline callMember(member) {
	d_step {
		CAN_ANSWER(member);
		answered = answered | BIT(member);
		hasFence = hasFence | (isFence << member);
		hasCount = hasCount | ((1 - isFence) << member)
	}
}

proctype callGroup(bool isFence) {
	byte epoch, answered;
	/* The caller's map may be stale. */
	if
	:: epoch = OUTGOING
	:: d_step { committedEpoch >= JOINT; epoch = JOINT }
	:: d_step { committedEpoch == INCOMING; epoch = INCOMING }
	fi;
end:
	do
	:: callMember(0)
	:: callMember(1)
	:: callMember(2)
	:: callMember(3)
	:: callMember(4)
	:: atomic {
		(!NEEDS_OUTGOING(epoch) || HAS_OUTGOING_QUORUM(answered, isFence)) &&
		(!NEEDS_INCOMING(epoch) || HAS_INCOMING_QUORUM(answered, isFence)) ->
		missingCallCount++;
		assert(missingCallCount < 2);
		epoch = 0;
		answered = 0;
		break
	}
	od
}

proctype changeMembers() {
	byte answered, member;
	bool hasReadCount, hasReadFence;
	committedEpoch = JOINT;
	do
	:: atomic {
		!HAS_OUTGOING_QUORUM(answered, 1) ->
		chooseMember(0);
		hasReadCount = hasReadCount || HAS(hasCount, member);
		hasReadFence = hasReadFence || HAS(hasFence, member);
#ifdef SEAL_AFTER_READ
	};
	atomic {
#endif
		isSealed = isSealed | BIT(member);
		member = 0
	}
	:: atomic { HAS_OUTGOING_QUORUM(answered, 1) -> answered = 0; break }
	od;
	do
	:: atomic {
		!HAS_INCOMING_QUORUM(answered, 1) ->
		chooseMember(1);
#ifndef NO_COUNT_TRANSFER
		hasCount = hasCount | (hasReadCount << member);
#endif
#ifndef NO_FENCE_TRANSFER
		hasFence = hasFence | (hasReadFence << member);
#endif
		member = 0
	}
	:: atomic {
		HAS_INCOMING_QUORUM(answered, 1) ->
		committedEpoch = INCOMING;
		answered = 0; hasReadCount = false; hasReadFence = false;
		break
	}
	od
}

/* The members that stay are symmetric, so it suffices to restore one of them. */
proctype restoreOldCopy() {
	byte member;
	atomic {
		if
		:: member = 0
		:: member = 1
		:: member = SET_SIZE
		fi;
		hasCount = hasCount & ~BIT(member);
		hasFence = hasFence & ~BIT(member);
		isSealed = isSealed & ~BIT(member);
		member = 0
	}
}

proctype restartMembers() {
	isSealed = 0
}

init {
	atomic {
		run callGroup(false);
		run callGroup(true);
		run changeMembers();
#ifndef SINGLE_MEMBER
		run restoreOldCopy()
#elif defined(VOLATILE_SEAL)
		run restartMembers()
#endif
	}
}
