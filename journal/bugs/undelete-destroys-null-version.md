# `undelete --recursive` destroyed the null version that it should restore

Found by the tester of data protection, a model. Under suspended versioning, the restoration of a run that was retained as `null` versions
destroyed them.

**Cause.** An immutable current version is deleted before it is replaced, and that delete's `null` marker replaces the retained `null` version.

**Fix.** The plan refuses such a key and advises enabling versioning. A dry run checks the same, so `--version-id` refuses before it deletes the later
manifest. The client's map may be old, so each replacement also carries `if_history_kept`: the shard fails a `Delete` or `Undelete` that would lose a
version under its own policy. The condition only adds refusals, and replacements already need revision 3.

**Cost.** One protocol field. The user must enable versioning for such a restoration.

**Test.** `TestUndeletePrefixDestroysNoNullVersion`, also with an outdated map.
