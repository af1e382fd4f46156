/*
 * One pack: the deaths of its spans, concurrent rewrites, a reader, and two recoveries from two copies of any age.
 * See journal/pack-rewrite.md.
 *
 * A stripe exists whole or not at all. A read lease is a guard: garbage waits for the reader that predates it.
 * A recovery voids leases, so the reader runs only before the first copy.
 *
 * NO_LOSS:      outside an unconfirmed recovery, the pack's stripe holds each span that no history has deleted.
 * RIGHT_BYTES:  the pack's stripe has the bytes that were put.
 * READER_FINDS: a reader's stripe exists and holds its span.
 * KEEPS_SPANS:  no rewrite takes a live span out of a stripe that exists.
 *
 * Each of these macros removes one rule:
 *   NO_RETIREMENT          the old stripe is deleted with the commit
 *   NO_LEASE               a span dies with its delete
 *   NO_CHECK               a stripe is committed without the second server's check
 *   NO_RANGE_CHECK         the shard trusts the plan's ranges
 *   NO_FENCE               an aborted attempt can commit
 *   NO_RECOVERY_FENCE      an attempt from before a recovery can commit
 *   NO_HOLD                a recovered shard deletes before the confirmation
 *   NO_ADOPTION            there is no search for rewritten stripes
 *   STAGER_HASHES          the header's SHA-256 comes from the server that stages
 *   DROPS_WHILE_SILENT     an adoption may drop spans while the old stripe is only unreachable
 *   COUNTS_DEATHS          a pack is deleted when as many spans have died as its stripe holds
 *   ABANDONED_COPY         a recovery may use a copy of a history that a confirmed recovery has omitted
 *
 * REACHES_SECOND_ADOPTION is violated by an adoption after the second recovery, which shows that the model has one.
 */

#define NO_LOSS 1
#define RIGHT_BYTES 2
#define READER_FINDS 3
#define KEEPS_SPANS 4
#define REACHES_SECOND_ADOPTION 5

#ifdef PROPERTY
#define CHECK(property, condition) assert((PROPERTY != (property)) || (condition))
#else
#define CHECK(property, condition) assert(((property) == REACHES_SECOND_ADOPTION) || (condition))
#endif

#define ALL_SPANS 3
#ifndef STRIPE_COUNT
#define STRIPE_COUNT 3
#endif
#ifndef COPY_COUNT
#define COPY_COUNT 2
#endif
#define MAX_RECOVERY_COUNT 2
#define NONE 7

#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) & BIT(index)) != 0)
#define COUNT(spans) (((spans) & 1) + (((spans) >> 1) & 1))

/* The rows of the shard. */
typedef Rows {
	/* Sets of spans. One that is live and not visible is garbage. */
	byte visible, live;
	/* The pack's stripe, or NONE. */
	byte present;
	/* Sets of stripes. */
	byte retired, dead;
	/* The copies that precede this state in its history. */
	byte ancestors;
	/* Only for COUNTS_DEATHS. */
	byte deathCount
}

Rows rows, copies[COPY_COUNT];
byte usableCopies, copyCount, recoveryCount;
bool isUnconfirmed;

/* By stripe: the spans in its header, and the stripe that its command expects. Stripe 0 has no header. */
byte ranges[STRIPE_COUNT], expected[STRIPE_COUNT];
byte stripeCount = 1;
/* Sets of stripes. The command of one in inTransit may arrive at any time. */
byte stored = 1, wrong, inTransit, adoptions;

/* The spans that some history has deleted. */
byte deletedSpans;
byte readerSpan = NONE, readerStripe = NONE;

#define PRESENT_RANGES ((rows.present == NONE) -> 0 : ranges[rows.present])
#define IS_PRESENT_STORED HAS(stored, rows.present)
#define IS_ACCEPTED(stripe) ((rows.present == (stripe)) || HAS(rows.retired, stripe))

#ifdef STAGER_HASHES
#define MATCHES_HEADER(stripe) true
#else
#define MATCHES_HEADER(stripe) (!HAS(wrong, stripe))
#endif

#ifdef NO_ADOPTION
#define FOUND_SPANS(stripe) 0
#else
/* The live spans of a stripe that the search can adopt. */
#define FOUND_SPANS(stripe) \
	(((stripe) > 0 && HAS(stored, stripe) && !IS_ACCEPTED(stripe) && MATCHES_HEADER(stripe)) -> \
		(ranges[stripe] & rows.live) : 0)
#endif

/* These are 0 between steps. */
byte candidate, best, foundSpans;

inline copyRows(target, source) {
	target.visible = source.visible; target.live = source.live; target.present = source.present;
	target.retired = source.retired; target.dead = source.dead; target.ancestors = source.ancestors;
	target.deathCount = source.deathCount
}

inline findBestCandidate() {
	best = 0;
	for (candidate : 1 .. STRIPE_COUNT - 1) {
		if
		:: COUNT(FOUND_SPANS(candidate)) > COUNT(FOUND_SPANS(best)) -> best = candidate
		:: else
		fi
	}
}

inline releaseSpan(span) {
	rows.live = rows.live & ~BIT(span);
	if
#ifdef COUNTS_DEATHS
	:: rows.present != NONE && rows.deathCount + 1 >= COUNT(PRESENT_RANGES) ->
#else
	:: rows.present != NONE && rows.live == 0 ->
#endif
		rows.dead = rows.dead | BIT(rows.present);
		rows.present = NONE
	:: else ->
#ifdef COUNTS_DEATHS
		rows.deathCount++
#else
		skip
#endif
	fi
}

inline stageStripe(source, spans, isWrong) {
	ranges[stripeCount] = spans;
	expected[stripeCount] = rows.present;
	stored = stored | BIT(stripeCount);
	wrong = wrong | (((isWrong) || HAS(wrong, source)) -> BIT(stripeCount) : 0);
#ifdef NO_CHECK
	inTransit = inTransit | BIT(stripeCount);
#else
	inTransit = inTransit | ((isWrong) -> 0 : BIT(stripeCount));
#endif
	stripeCount++
}

#define DROPPED_SPANS(stripe) (rows.live & PRESENT_RANGES & ~ranges[stripe])

inline applyReplaceStripe(stripe) {
	if
	:: (IS_ACCEPTED(stripe)
#ifndef NO_FENCE
		|| HAS(rows.dead, stripe)
#endif
	) -> skip
	:: else ->
		if
		:: (rows.present != expected[stripe]
#ifndef NO_RANGE_CHECK
			|| (DROPPED_SPANS(stripe) != 0 && !HAS(adoptions, stripe))
#endif
		) -> rows.dead = rows.dead | BIT(stripe)
		:: else ->
			CHECK(KEEPS_SPANS, DROPPED_SPANS(stripe) == 0 || !IS_PRESENT_STORED);
			CHECK(REACHES_SECOND_ADOPTION, recoveryCount < 2 || IS_PRESENT_STORED);
#ifdef NO_RETIREMENT
			rows.dead = rows.dead | BIT(rows.present);
#else
			rows.retired = rows.retired | BIT(rows.present);
#endif
			rows.present = stripe;
			rows.deathCount = 0
		fi
	fi
}

inline checkInvariants() {
	CHECK(NO_LOSS, isUnconfirmed || deletedSpans == ALL_SPANS ||
		(IS_PRESENT_STORED && (PRESENT_RANGES | deletedSpans) == ALL_SPANS));
	CHECK(RIGHT_BYTES, !HAS(wrong, rows.present));
	CHECK(READER_FINDS, readerSpan == NONE || (HAS(stored, readerStripe) && HAS(ranges[readerStripe], readerSpan)))
}

#define STEP(guard, action) :: d_step { (guard) -> action; candidate = 0; best = 0; foundSpans = 0; checkInvariants() }

#ifdef NO_LEASE
#define IS_LEASED(span) false
#else
#define IS_LEASED(span) (readerSpan == (span))
#endif

#define SPAN_STEPS(span) \
	STEP(HAS(rows.visible, span), rows.visible = rows.visible & ~BIT(span); deletedSpans = deletedSpans | BIT(span)) \
	STEP(HAS(rows.live & ~rows.visible, span) && !IS_LEASED(span), releaseSpan(span)) \
	STEP(readerSpan == NONE && copyCount == 0 && HAS(rows.visible, span), \
		readerSpan = span; readerStripe = rows.present)

#ifdef NO_HOLD
#define MAY_DELETE true
#else
#define MAY_DELETE (!isUnconfirmed)
#endif

/* The collector and the audits abort any stored stripe that is not accepted. A command may be repeated. */
#define STRIPE_STEPS(stripe) \
	STEP(HAS(inTransit, stripe), applyReplaceStripe(stripe)) \
	STEP(HAS(stored & ~rows.dead, stripe) && !IS_ACCEPTED(stripe), rows.dead = rows.dead | BIT(stripe)) \
	STEP(HAS(rows.retired, stripe) && readerStripe != (stripe), \
		rows.retired = rows.retired & ~BIT(stripe); rows.dead = rows.dead | BIT(stripe)) \
	STEP(HAS(stored & rows.dead, stripe) && MAY_DELETE, stored = stored & ~BIT(stripe))

#ifdef NO_RECOVERY_FENCE
#define FENCE_ATTEMPTS skip
#else
/* The shard refuses these commands, so they are forgotten. */
#define FENCE_ATTEMPTS \
	inTransit = 0; adoptions = 0; for (candidate : 0 .. STRIPE_COUNT - 1) { expected[candidate] = 0 }
#endif

#define RECOVERY_STEP(copy) \
	STEP(HAS(usableCopies, copy) && recoveryCount < MAX_RECOVERY_COUNT, \
		copyRows(rows, copies[copy]); recoveryCount++; isUnconfirmed = true; \
		FENCE_ATTEMPTS)

#define MAY_REWRITE (stripeCount < STRIPE_COUNT && !isUnconfirmed && IS_PRESENT_STORED)

#ifdef DROPS_WHILE_SILENT
#define MAY_DROP true
#else
#define MAY_DROP (!IS_PRESENT_STORED)
#endif

/* A stripe that exists may be unreachable, so an adoption can start at any time. */
inline startAdoption() {
	findBestCandidate();
	if
	:: best != 0 && (DROPPED_SPANS(best) == 0 || MAY_DROP) ->
		adoptions = adoptions | ((DROPPED_SPANS(best) != 0) -> BIT(stripeCount) : 0);
		foundSpans = FOUND_SPANS(best);
		stageStripe(best, foundSpans, false)
	:: else
	fi
}

/* The operator waits for the search, and then confirms even if the pack is unreadable. */
inline confirmRecovery() {
	findBestCandidate();
	if
	:: rows.present == NONE || IS_PRESENT_STORED || best == 0 ->
		isUnconfirmed = false;
#ifndef ABANDONED_COPY
		usableCopies = usableCopies & rows.ancestors
#endif
	:: else
	fi
}

active proctype system() {
	d_step { ranges[0] = ALL_SPANS; rows.visible = ALL_SPANS; rows.live = ALL_SPANS }
end:
	do
	SPAN_STEPS(0)
	SPAN_STEPS(1)
	STRIPE_STEPS(0)
	STRIPE_STEPS(1)
	STRIPE_STEPS(2)
#if STRIPE_COUNT > 3
	STRIPE_STEPS(3)
#endif
	RECOVERY_STEP(0)
#if COPY_COUNT > 1
	RECOVERY_STEP(1)
#endif
	STEP(readerSpan != NONE, readerSpan = NONE; readerStripe = NONE)
	/* A renewal returns the present stripe. */
	STEP(readerSpan != NONE, readerStripe = rows.present)
	/* The plan is right; the stager corrupts the bytes; the plan omits spans that are still garbage. */
	STEP(MAY_REWRITE && (rows.live & PRESENT_RANGES) != 0, stageStripe(rows.present, rows.live & PRESENT_RANGES, false))
	STEP(MAY_REWRITE && (rows.live & PRESENT_RANGES) != 0, stageStripe(rows.present, rows.live & PRESENT_RANGES, true))
	STEP(MAY_REWRITE && (rows.visible & PRESENT_RANGES) != 0,
		stageStripe(rows.present, rows.visible & PRESENT_RANGES, false))
	STEP(copyCount < COPY_COUNT && readerSpan == NONE,
		rows.ancestors = rows.ancestors | BIT(copyCount); copyRows(copies[copyCount], rows);
		usableCopies = usableCopies | BIT(copyCount); copyCount++)
	STEP(isUnconfirmed && rows.present != NONE && stripeCount < STRIPE_COUNT, startAdoption())
	STEP(isUnconfirmed, confirmRecovery())
	od
}
