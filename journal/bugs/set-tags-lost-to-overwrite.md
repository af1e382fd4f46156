# Acknowledged tags were lost beside an overwrite

- **Found by** the tester of recorded histories, a model.
- **Symptom.** In a bucket that retains versions, `SetTags` beside a put or a delete succeeded, and no version had the tags.
- **Cause.** The client looked the version up, proposed a change of that version, and reported a refusal as success. It assumed that the
  competing write had discarded the tags anyway.
- **Fix.** From revision 3, a change of tags is one log entry with a write ID. The shard selects the version when it applies the entry, and records the outcome.
  Below revision 3 the client keeps the two requests, and reports a refusal as `ErrUnavailable`, or as `ErrOutcomeUnknown` after an unanswered try.
- **Rejected.** Repeating the lookup and the proposal: it can starve on a key that is overwritten continuously, and cannot recognize a retry.
- **Cost.** An outcome row for each change, for `write_id_retention`. The change needs one request instead of two, and no read grant.
  A change whose outcome is unknown is no longer tied to one version: like a put, it can take effect until it is resolved.
  Clients and gateways of v0.3.0 keep the bug.
- **Tests.** `TestTagsSurviveConcurrentOverwrite`, `TestTagsBelowRevision3FailIfKeyChanges`, `TestDuplicateOfTagsWriteDoesNotUndoLaterChange`.

## Safety

- The entry is the only point at which the tags change, and lies within the call, so the change is linearizable.
- `decideWrite` returns a recorded outcome before it reads the key, so a duplicate changes nothing. A missing version is an outcome too.
- The fingerprint hashes the sorted, decoded tags, because two encodings of one map can differ.
- The entry's own revision selects the rule, so replicas agree. A leader whose map is below revision 3 answers `STALE_MAP`.
- The entry raises `tags_revision`, so a delayed change from a client of v0.3.0 still cannot undo it.
- `makes_immutable` needs only a create grant, so an entry that has both it and a write ID is invalid.
