# Commit records

**Problem.** The members of a run upload become visible shard by shard, and then accept no other content. Three bugs came from what nothing recorded:
a [killed commit](bugs/killed-commit-blocks-prefix.md) could not be finished after a change, [two publishers](bugs/stalled-publisher-fails-both.md) could commit beside each other,
and the shards [could not tell](bugs/killed-publish-keeps-space.md) an abandoned upload from an unfinished commit.

**Decision.** From revision 5, a publisher stores its verified manifest in the manifest's shard before it commits any member. That is the decision record of a two-phase commit.

| The publisher is killed | Its members stay for | The next publisher with that access key |
|---|---|---|
| Before the record | `stage_timeout`; with `--until`, `multipart_timeout` | Publishes its own directory |
| After it | Until the [cluster finishes the commit](#idle-commits) | Commits the recorded state, before it replaces any member. Then it compares its directory with that run |

If that comparison fails, the exit code is 4. With `--until` and the recorded marker it is 0, with a warning, since the killed command would have published that state too.

## Why it is safe

- **A recorded state is a verified one.** The record follows `scanUntilStable`, and has a checksum. It is finished by the ordinary steps: an intent, `CommitMembers` with the recorded checksums,
  a renewal of every other file, and the manifest on the condition of the intent. A large member must still have the recorded sizes and checksums of its parts. No local file is used.
- **A record whose files are not all stored or members is not finished,** and is [discarded](bugs/removed-commit-is-published-later.md) before the next upload. The listing of the members precedes the lookups, so a concurrent commit hides no file.
- **One state is committed.** A record needs the intent under which its members were staged, and the takeover of an idle claim gives the intent a new index. So either the next publisher finds the record,
  or the stalled one cannot write it. A shard refuses the record of other files while another access key has one.
- **A shorter timeout only aborts.** A commit names its content, and the loss of a member leads to an upload, as after `uploads abort`.
- **Space.** The chunks are inline members under another ID, which end with their run upload. The manifest's commit closes that in the same entry.

## Idle commits

At first only a publisher could finish a record, so [one that never returned](bugs/killed-commit-needed-its-publisher.md) kept its space for a day, and then blocked a write-once prefix.
Now each metadata server runs a `CommitResolver`, a client like expiry. It applies the rule of a two-phase commit with presumed abort to the run uploads of its shards that have been idle for `stage_timeout`:

| The shard's part has | The resolver |
|---|---|
| The record | Claims the manifest's intent, and takes a publisher's steps on behalf of the record's access key |
| A record that can never be finished: a file is gone or differs, the key is revoked, the prefix has a manifest | Discards it |
| A record with a member that needs unreachable disks; another publisher has the claim | Waits |
| Prepared members of a plain publish, and the manifest's shard has no intent and no record | Aborts them |

With the defaults a commit is finished within 6 minutes, and members are aborted within 7.

- **Only a call with an unknown outcome is finished.** After its record, a call reports a definite failure only once it has aborted its run upload, or has finished a record. The history checker lets such a call take effect at any later time.
- **It needs no right of its own.** The reads of members and all writes name the access key, as a gateway's do. So the shards check its grants and its revocation, and the audit log names it, without an address.
- **No manifest follows a discard.** The resolver looks up the record again after it has opened its intent, and the entry that removes a record also removes that intent. Both are in the manifest's shard.
  A resolver that overlaps a removal can leave files, like any publisher.
- **No abort precedes a record.** A record needs the intent under which its members were prepared. So after "no intent" and then "no record", that publisher can write none.
  A later one prepares each shard again, which either fails the abort's condition on the time of the last renewal, or shows the loss before any file is visible.
- **A recovery** closes the run uploads of its shards, which removes the record or leaves it incomplete, and voids the intents of earlier maps.
- **Below revision 5** no record exists, and no shard is prepared.
- **A record is untrusted input.** A server decodes at most 128 MiB of records and manifests at a time, by their declared sizes, and opens no local file.
  It refuses more files than that size permits, and keeps no member that the record [does not list](bugs/commit-record-exceeds-its-budget.md).
- **The publisher may still run.** Its next try finds a manifest with the files that it has verified, and succeeds without its directory. A restarted `--until` finds its marker in the manifest's metadata.
  If the run was removed in between, it publishes the run again, as after a lost reply.

A pass reads each run upload of the led shards: with 3,000 publishers in all 256 shards, 768,000 rows a minute over all servers. It sends no request unless one is idle. A publish that is not interrupted has no further entry or round trip,
except one lookup for an `--until` whose marker exists at its start. These numbers are counted, and not measured on a fleet.

## Rejected

| Option | Why |
|---|---|
| The manifest as an ordinary member | Its versions are unknown before the commits, and no process can read a member to check that its files exist |
| The present directory, if no visible file differs | Its uploads replace members, so a second interruption leaves no complete state |
| `stage_timeout` also after the record | A retry after 5 minutes could not finish the commit |
| No timeout after the record | A publisher that never returns would hold invisible space for good |
| A write-once prefix without a manifest accepts other content | It breaks the bucket's promise, and returns no space |
| The servers finish with their own rights | A revoked key would still publish |

## Cost

Only a publish with a run upload pays: one with `--until`, a create grant or a write-once bucket. These numbers are counted, and not measured on a fleet.

- One entry for each 56 KiB of the compressed manifest, and one read. Without `--until`, also one entry in each shard with members: three instead of two for a shard with one pack.
  They overlap other requests, so a publish still takes 9 round trips in `TestRoundTripsOfAPublishWithACreateGrant`. A record of several chunks adds one for each 16 of them, and `--until` one at its start.
- Without `--until`, renewals are four times as frequent, and begin after 75 s. If 3,000 such publishers each hold members in all 256 shards, that is 40 entries a second in each shard, instead of 10.
- **Resuming:** a plain publish that is repeated after `stage_timeout` uploads all its invisible files again, instead of only after 24 h. `--until` with an existing marker keeps the longer timeout.
- A retry can no longer publish a changed directory once the record exists, even if no file is visible. `rm --recursive` discards the record, and so does `uploads abort` outside a write-once bucket.

## Limits

After the discard of its record, the visible files of a killed commit remain, and the rest must come from a directory that still matches them.
A record above 128 MiB needs a publisher within `multipart_timeout`. Another access key cannot read the record. A client of v0.5.0 neither writes nor reads one, and its run uploads keep `multipart_timeout`.

A reviewer (a model) has read this without the resolver, and found that [a removed commit could be published later](bugs/removed-commit-is-published-later.md).
A second one killed publishers of v0.5.0 and v0.6.0 during their commits before, in and after a rolling upgrade: with a create grant, in a write-once bucket and with `--until`.
In all 27 cases a repetition, by the other release or by v0.6.0, published the whole run.

A third one read the resolver, and ran it with real processes: paused publishers, `rm --recursive` of both releases, aborts, a revoked key, a deleted bucket, killed servers, `recover` and 500,000 files.
It found [a misleading write ID](bugs/resolve-denies-finished-commit.md), [an endless wait](bugs/record-waits-for-drained-disks.md) and [memory beyond the budget](bugs/commit-record-exceeds-its-budget.md).
A fourth one read those fixes, and found no defect.
