/*
 * Prefix delegation, as journal/object-format.md specifies it. The product does not implement it yet.
 * Each MUTANT_* macro removes one of that entry's rules, D1 to D9.
 *
 * There are three shards. Key 0 has home shard 0, and key 1 has home shard 1. Both keys are below the prefix
 * INNER, whose owner is shard 1, and so below OUTER, whose owner is shard 2.
 *
 * Abstractions:
 * - One d_step applies one log entry.
 * - A sent message is delivered any number of times, in any order. Only the latest epoch of a message is kept,
 *   since a receiver that accepts an earlier one also accepts that.
 * - Clients repeat and resolve their writes at any time, and look keys up at any shard.
 * - A recovery restores a copy from any earlier moment. It loses the later entries of that shard, and no others.
 *
 * Not modelled: Raft, fragments and attempts, the ID horizon, retention, uploads, the removal of a run in one entry,
 * a second recovery from a copy that is later than the first one's, and liveness.
 */

#ifndef RECOVERY_COUNT
#define RECOVERY_COUNT 0
#endif
/* Write 0 puts key 0, write 1 deletes it, and write 2 puts it. */
#ifndef WRITE_COUNT
#define WRITE_COUNT 2
#endif
#define DELETE_WRITE 1
#define KEY_COUNT 2
#define SHARD_COUNT 3
/* Stands for 2^40: more than the entries of one generation. */
#define GENERATION_GAP 10

/* A prefix is named by the shard that owns it. */
#define NO_PREFIX 0
#define INNER 1
#define OUTER 2

#define ALL_PROPERTIES 0
/* Each shard that serves a key has its latest state. */
#define LINEARIZABLE 1
/* No shard has a row that differs from its key's latest state, since a listing merges all shards. */
#define LISTING_CURRENT 2
/* A key's versions grow, also across deletes and recoveries. */
#define VERSIONS_INCREASE 3
/* A write has one outcome, unless a recovery has lost it. */
#define ONE_OUTCOME 4
/* A write that has committed is never reported as aborted, even if a recovery has lost it. */
#define NO_FALSE_ABORT 5
/* False by design. Its counterexample shows that a run can commit over a deleted key, after every recovery. */
#define RUN_NEVER_COMMITS 6
#ifndef PROPERTY
#define PROPERTY ALL_PROPERTIES
#endif
#define is_checked(property) (PROPERTY == property || (PROPERTY == ALL_PROPERTIES && property != RUN_NEVER_COMMITS))
#define check_property(property, condition) assert(!is_checked(property) || (condition))

typedef Shard {
	/* Counts only the entries that assign a version. */
	byte log_index;
	/* The highest floor or version of the prefix that the shard owns. */
	byte last_version;
	/* The prefix that the shard has delegated, for its home key. */
	byte delegation;
	/* Bit sets, of keys and of writes. */
	byte accepted_keys;
	byte decided_writes;
	/* 0 for an absent key. */
	byte version[KEY_COUNT];
	byte route_epoch
}

Shard shards[SHARD_COUNT];
Shard copies[SHARD_COUNT];
byte shards_with_copy;
byte recovered_shards;
/* For a recovered shard, the set of shards that it has yet to fence. */
byte unfenced_shards[SHARD_COUNT];

/* The cluster map. */
byte map_epoch = 1;
byte first_index[SHARD_COUNT];

/* Messages to each owner, by key or write. An epoch of 0 stands for none. */
typedef Inbox {
	byte delegation_epoch[KEY_COUNT];
	byte delegation_floor[KEY_COUNT];
	byte write_epoch[WRITE_COUNT];
	byte resolve_epoch
}
Inbox inboxes[SHARD_COUNT];

/* The specification, which no shard reads. */
byte expected_version[KEY_COUNT];
byte highest_version[KEY_COUNT];
/* A recovery has lost the key's latest write, so the next shard that serves it defines its state. */
byte undefined_keys;
/* The shard that applied the key's latest write, and whether its copy lacks that. */
byte last_writer[KEY_COUNT];
byte uncopied_keys;
byte writes_with_outcome;
byte committed_writes;
bool has_run;

/* Temporary values. A step that uses them ends with clear_temporaries. */
byte key_index, shard_index, next_version;

#define mask(index) (1 << (index))
#define contains(set, index) (((set) & mask(index)) != 0)
#define max(first, second) ((first) > (second) -> (first) : (second))
#define count_shards(set) (contains(set, 0) + contains(set, 1) + contains(set, 2))
#define ALL_KEYS 3
#define ALL_SHARDS 7

#define is_active(shard) (unfenced_shards[shard] == 0)
#define is_undelegated_home(shard, key) ((shard) == (key) && shards[shard].delegation == NO_PREFIX)
#define is_serving(shard, key) \
	(is_active(shard) && (is_undelegated_home(shard, key) || contains(shards[shard].accepted_keys, key)))
#define has_no_rows(shard) (shards[shard].version[0] == 0 && shards[shard].version[1] == 0)

/* D1 */
#ifdef MUTANT_DELEGATES_EXISTING_KEY
#define is_empty(home) true
#else
#define is_empty(home) has_no_rows(home)
#endif

/* D2 */
#if defined(MUTANT_DELEGATES_ABOVE_DELEGATION)
#define has_no_overlap(home, prefix) (shards[home].delegation != OUTER)
#elif defined(MUTANT_DELEGATES_BELOW_DELEGATION)
#define has_no_overlap(home, prefix) (shards[home].delegation != INNER)
#else
#define has_no_overlap(home, prefix) (shards[home].delegation == NO_PREFIX)
#endif

/* D3 */
#ifdef MUTANT_SERVES_BEFORE_ACCEPTANCE
#define may_write(owner) is_active(owner)
#else
#define may_write(owner) is_serving(owner, 0)
#endif

/* D6 */
#ifdef MUTANT_RUN_LACKS_DELEGATION
#define owns_run(owner) (shards[owner].accepted_keys != 0)
#else
#define owns_run(owner) (shards[owner].accepted_keys == ALL_KEYS)
#endif

/* D8 */
#ifdef MUTANT_ACCEPTS_STALE_DELEGATION
#define is_current_delegation(owner, epoch) ((epoch) > 0)
#else
#define is_current_delegation(owner, epoch) ((epoch) >= shards[owner].route_epoch)
#endif
#if defined(MUTANT_WRITE_SKIPS_HOME)
#define is_current_redirect(owner, epoch) true
#elif defined(MUTANT_ACCEPTS_STALE_REDIRECT)
#define is_current_redirect(owner, epoch) ((epoch) > 0)
#else
#define is_current_redirect(owner, epoch) ((epoch) >= shards[owner].route_epoch)
#endif

inline clear_temporaries() {
	key_index = 0;
	shard_index = 0;
	next_version = 0
}

inline check_reads() {
	for (key_index : 0 .. KEY_COUNT - 1) {
		for (shard_index : 0 .. SHARD_COUNT - 1) {
			if
			:: is_serving(shard_index, key_index) && contains(undefined_keys, key_index) ->
				expected_version[key_index] = shards[shard_index].version[key_index];
				undefined_keys = undefined_keys & ~mask(key_index);
				/* If that state follows from an accepted delegation, a recovery that loses the entry undoes it. */
				last_writer[key_index] = shard_index;
				uncopied_keys = (uncopied_keys & ~mask(key_index)) |
					(shards[shard_index].accepted_keys & ~copies[shard_index].accepted_keys & mask(key_index))
			:: else
			fi
		}
		for (shard_index : 0 .. SHARD_COUNT - 1) {
			next_version = shards[shard_index].version[key_index];
			check_property(LINEARIZABLE,
				!is_serving(shard_index, key_index) || next_version == expected_version[key_index]);
			check_property(LISTING_CURRENT,
				!is_active(shard_index) || next_version == 0 || next_version == expected_version[key_index])
		}
	}
	clear_temporaries()
}

/* D4. Sets next_version for an entry that writes key. */
inline assign_version(shard, key) {
	shards[shard].log_index++;
	if
	:: is_undelegated_home(shard, key) -> next_version = shards[shard].log_index
	:: else ->
		next_version = max(shards[shard].log_index, shards[shard].last_version + 1);
		shards[shard].last_version = next_version
	fi
}

inline write_row(shard, key, is_delete) {
	check_property(VERSIONS_INCREASE, next_version > highest_version[key]);
	highest_version[key] = next_version;
	expected_version[key] = (is_delete -> 0 : next_version);
	shards[shard].version[key] = expected_version[key];
	last_writer[key] = shard;
	uncopied_keys = uncopied_keys | mask(key)
}

inline record_outcome(shard, write) {
	check_property(ONE_OUTCOME, !contains(writes_with_outcome, write));
	writes_with_outcome = writes_with_outcome | mask(write);
	shards[shard].decided_writes = shards[shard].decided_writes | mask(write)
}

inline commit_write(shard, write) {
	printf("shard %d commits write %d\n", shard, write);
	record_outcome(shard, write);
	committed_writes = committed_writes | mask(write);
	assign_version(shard, 0);
	write_row(shard, 0, (write == DELETE_WRITE));
	check_reads()
}

inline abort_write(shard) {
	printf("shard %d aborts write 0\n", shard);
	check_property(NO_FALSE_ABORT, !contains(committed_writes, 0));
	record_outcome(shard, 0)
}

/* D5. A shard with the write's outcome returns that, which changes nothing. */
inline apply_write_at_home(write) {
	d_step {
		is_active(0) && !contains(shards[0].decided_writes, write) ->
		if
		:: shards[0].delegation == NO_PREFIX -> commit_write(0, write)
		:: else ->
			printf("shard 0 redirects write %d\n", write);
			inboxes[shards[0].delegation].write_epoch[write] = shards[0].route_epoch
		fi
	}
}

inline apply_write_at_owner(owner, write) {
	d_step {
		may_write(owner) && is_current_redirect(owner, inboxes[owner].write_epoch[write]) &&
			!contains(shards[owner].decided_writes, write) ->
		commit_write(owner, write)
	}
}

/* D5. A recovered shard without the outcome answers "unknown". */
inline apply_resolve_at_home() {
	d_step {
		is_active(0) && !contains(shards[0].decided_writes, 0) &&
#ifdef MUTANT_REDIRECTS_LOST_OUTCOME
			(!contains(recovered_shards, 0) || shards[0].delegation != NO_PREFIX) ->
#else
			!contains(recovered_shards, 0) ->
#endif
		if
#ifndef MUTANT_RESOLVE_ABORTS_AT_HOME
		:: shards[0].delegation != NO_PREFIX ->
			printf("shard 0 redirects the resolve\n");
			inboxes[shards[0].delegation].resolve_epoch = shards[0].route_epoch
#endif
		:: else -> abort_write(0)
		fi
	}
}

inline apply_resolve_at_owner(owner) {
	d_step {
		may_write(owner) && is_current_redirect(owner, inboxes[owner].resolve_epoch) &&
			!contains(shards[owner].decided_writes, 0) && !contains(recovered_shards, owner) ->
		abort_write(owner)
	}
}

inline apply_delegate(home, prefix) {
	d_step {
		is_active(home) && (shards[home].delegation == prefix || (is_empty(home) && has_no_overlap(home, prefix))) ->
		printf("shard %d delegates to shard %d\n", home, prefix);
		shards[home].delegation = prefix;
		inboxes[prefix].delegation_epoch[home] = shards[home].route_epoch;
		inboxes[prefix].delegation_floor[home] = shards[home].log_index;
		check_reads()
	}
}

inline apply_accept(owner, home) {
	d_step {
		is_active(owner) && is_current_delegation(owner, inboxes[owner].delegation_epoch[home]) &&
			!contains(shards[owner].accepted_keys, home) ->
		printf("shard %d accepts the delegation of shard %d\n", owner, home);
		shards[owner].accepted_keys = shards[owner].accepted_keys | mask(home);
#ifndef MUTANT_NO_VERSION_FLOOR
		shards[owner].last_version = max(shards[owner].last_version, inboxes[owner].delegation_floor[home]);
#endif
		check_reads()
	}
}

inline apply_commit_run(owner) {
	d_step {
		!has_run && is_active(owner) && owns_run(owner) && has_no_rows(owner) ->
		printf("shard %d commits the run\n", owner);
		check_property(RUN_NEVER_COMMITS, highest_version[0] == 0 || map_epoch <= RECOVERY_COUNT);
		has_run = true;
		assign_version(owner, 0);
		write_row(owner, 0, false);
		write_row(owner, 1, false);
		check_reads()
	}
}

inline copy_rows(target, source) {
	target.log_index = source.log_index;
	target.last_version = source.last_version;
	target.delegation = source.delegation;
	target.accepted_keys = source.accepted_keys;
	target.decided_writes = source.decided_writes;
	target.version[0] = source.version[0];
	target.version[1] = source.version[1];
	target.route_epoch = source.route_epoch
}

inline back_up_shard(shard) {
	d_step {
		!contains(shards_with_copy, shard) && count_shards(shards_with_copy) < RECOVERY_COUNT &&
			map_epoch <= RECOVERY_COUNT ->
		printf("shard %d is copied\n", shard);
		shards_with_copy = shards_with_copy | mask(shard);
		copy_rows(copies[shard], shards[shard]);
		for (key_index : 0 .. KEY_COUNT - 1) {
			uncopied_keys = (last_writer[key_index] == shard -> uncopied_keys & ~mask(key_index) : uncopied_keys)
		}
		clear_temporaries()
	}
}

inline recover_shard(shard) {
	d_step {
		contains(shards_with_copy, shard) && map_epoch <= RECOVERY_COUNT ->
		printf("shard %d is recovered from its copy\n", shard);
		writes_with_outcome = writes_with_outcome & ~(shards[shard].decided_writes & ~copies[shard].decided_writes);
		for (key_index : 0 .. KEY_COUNT - 1) {
			if
			:: last_writer[key_index] == shard && contains(uncopied_keys, key_index) ->
				undefined_keys = undefined_keys | mask(key_index)
			:: else
			fi
		}
		copy_rows(shards[shard], copies[shard]);
		recovered_shards = recovered_shards | mask(shard);
		map_epoch++;
		/* D9 */
#ifdef MUTANT_GENERATION_IGNORES_OTHER_SHARDS
		first_index[shard] = max(first_index[shard], shards[shard].log_index) + GENERATION_GAP;
#else
		first_index[shard] = max(max(first_index[0], first_index[1]), first_index[2]) + GENERATION_GAP;
#endif
		shards[shard].log_index = first_index[shard];
#ifndef MUTANT_RECOVERY_KEEPS_EPOCH
		shards[shard].route_epoch = map_epoch;
#endif
		/* D7 */
#ifndef MUTANT_SERVES_BEFORE_FENCES
		unfenced_shards[shard] = ALL_SHARDS & ~mask(shard);
#endif
		check_reads()
	}
}

/* D7. It joins the entries of both shards, since the recovered one serves nothing between them. */
inline apply_fence(recovered, other) {
	d_step {
		contains(unfenced_shards[recovered], other) ->
		printf("shard %d fences shard %d\n", recovered, other);
		shards[other].route_epoch = max(shards[other].route_epoch, shards[recovered].route_epoch);
		if
		:: recovered < KEY_COUNT && contains(shards[other].accepted_keys, recovered) ->
			shards[recovered].delegation = other;
#ifndef MUTANT_FENCE_KEEPS_ROWS
			shards[recovered].version[recovered % KEY_COUNT] = 0
#endif
		:: else
		fi;
		unfenced_shards[recovered] = unfenced_shards[recovered] & ~mask(other);
		check_reads()
	}
}

#define WRITE_STEPS(write) \
	:: apply_write_at_home(write) \
	:: apply_write_at_owner(INNER, write) \
	:: apply_write_at_owner(OUTER, write)
#define OWNER_STEPS(owner) \
	:: apply_delegate(0, owner) \
	:: apply_delegate(1, owner) \
	:: apply_accept(owner, 0) \
	:: apply_accept(owner, 1) \
	:: apply_resolve_at_owner(owner) \
	:: apply_commit_run(owner)
#define RECOVERY_STEPS(shard) \
	:: back_up_shard(shard) \
	:: recover_shard(shard) \
	:: apply_fence(shard, ((shard + 1) % SHARD_COUNT)) \
	:: apply_fence(shard, ((shard + 2) % SHARD_COUNT))

init {
	d_step {
		/* Earlier recoveries have put one owner's log behind that of shard 0, and the other's ahead of it. */
		first_index[0] = GENERATION_GAP;
		first_index[OUTER] = 2 * GENERATION_GAP;
		for (shard_index : 0 .. SHARD_COUNT - 1) {
			shards[shard_index].log_index = first_index[shard_index];
			shards[shard_index].route_epoch = map_epoch
		}
		clear_temporaries()
	}
end:
	do
	WRITE_STEPS(0)
#if WRITE_COUNT > 1
	WRITE_STEPS(1)
#endif
#if WRITE_COUNT > 2
	WRITE_STEPS(2)
#endif
	:: apply_resolve_at_home()
	OWNER_STEPS(INNER)
	OWNER_STEPS(OUTER)
	RECOVERY_STEPS(0)
	RECOVERY_STEPS(1)
	RECOVERY_STEPS(2)
	od
}
