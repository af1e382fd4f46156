# Commit records

**Problem.** The members of a run upload become visible shard by shard, and then accept no other content. Three bugs came from what nothing recorded:
a [killed commit](bugs/killed-commit-blocks-prefix.md) could not be finished after a change, [two publishers](bugs/stalled-publisher-fails-both.md) could commit beside each other,
and the shards [could not tell](bugs/killed-publish-keeps-space.md) an abandoned upload from an unfinished commit.

**Decision.** From revision 5, a publisher stores its verified manifest in the manifest's shard before it commits any member. That is the decision record of a two-phase commit.

| The publisher is killed | Its members stay for | The next publisher with that access key |
|---|---|---|
| Before the record | `stage_timeout`; with `--until`, `multipart_timeout` | Publishes its own directory |
| After it | `multipart_timeout` | Commits the recorded state, before it replaces any member. Then it compares its directory with that run |

If that comparison fails, the exit code is 4. With `--until` and the recorded marker it is 0, with a warning, since the killed command would have published that state too.

## Why it is safe

- **A recorded state is a verified one.** The record follows `scanUntilStable`, and has a checksum. It is finished by the ordinary steps: an intent, `CommitMembers` with the recorded checksums,
  a renewal of every other file, and the manifest on the condition of the intent. A large member must still have the recorded sizes and checksums of its parts. No local file is used.
- **A record whose files are not all stored or members is not finished,** and is [discarded](bugs/removed-commit-is-published-later.md) before the next upload. The listing of the members precedes the lookups, so a concurrent commit hides no file.
- **One state is committed.** A record needs the intent under which its members were staged, and the takeover of an idle claim gives the intent a new index. So either the next publisher finds the record,
  or the stalled one cannot write it. A shard refuses the record of other files while another access key has one.
- **A shorter timeout only aborts.** A commit names its content, and the loss of a member leads to an upload, as after `uploads abort`.
- **Space.** The chunks are inline members under another ID, which end with their run upload. The manifest's commit closes that in the same entry.

## Rejected

| Option | Why |
|---|---|
| The manifest as an ordinary member | Its versions are unknown before the commits, and no process can read a member to check that its files exist |
| The present directory, if no visible file differs | Its uploads replace members, so a second interruption leaves no complete state |
| `stage_timeout` also after the record | A retry after 5 minutes could not finish the commit |
| No timeout after the record | A publisher that never returns would hold invisible space for good |
| The servers finish the commit | They would have to act with the publisher's grants, and read its manifest |

## Cost

Only a publish with a run upload pays: one with `--until`, a create grant or a write-once bucket. These numbers are counted, and not measured on a fleet.

- One entry for each 56 KiB of the compressed manifest, and one read. Without `--until`, also one entry in each shard with members: three instead of two for a shard with one pack.
  They overlap other requests, so a publish still takes 9 round trips in `TestRoundTripsOfAPublishWithACreateGrant`. A record of several chunks adds one for each 16 of them, and `--until` one at its start.
- Without `--until`, renewals are four times as frequent, and begin after 75 s. If 3,000 such publishers each hold members in all 256 shards, that is 40 entries a second in each shard, instead of 10.
- **Resuming:** a plain publish that is repeated after `stage_timeout` uploads all its invisible files again, instead of only after 24 h. `--until` with an existing marker keeps the longer timeout.
- A retry can no longer publish a changed directory once the record exists, even if no file is visible. `uploads abort` and `rm --recursive` discard the record.

## Limits

After `multipart_timeout` or `uploads abort`, the visible files of a killed commit remain, and the rest must come from a directory that still matches them.
Another access key cannot read the record. A client of v0.5.0 neither writes nor reads one, and its run uploads keep `multipart_timeout`.

A reviewer (a model) has read this, and found that [a removed commit could be published later](bugs/removed-commit-is-published-later.md).
A second one killed publishers of v0.5.0 and v0.6.0 during their commits before, in and after a rolling upgrade: with a create grant, in a write-once bucket and with `--until`.
In all 27 cases a repetition, by the other release or by v0.6.0, published the whole run.
