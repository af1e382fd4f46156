# Ordering a manifest's commit against the deletes of its files

Up to v0.3.0, `publish` and `undelete --recursive` checked the files and then committed the manifest, and deleters checked the manifest and then
deleted the files. Every key may be on another shard, so a pause or a late request between the two steps left a manifest without its files.
[The protocol and its safety argument](../docs/internals/formats/manifest.md#commit-and-removal) are in the format documents. This page has the reasons.

## The rest of the argument

- **A failed condition stays failed.** An intent is named by the log index that created it, versions never repeat, and a renewal index only grows.
  So a late or repeated request can only do what it could have done on time. A late fence or a timeout aborts an intent, which costs a retry.
  A late `OpenIntent` or renewal keeps objects for longer. No step depends on a clock, or on a sender that resolves its writes.
- **Committers share one intent.** The row existed without a gap from its creation to the commit, and so during each joiner's renewals.
  It has [the directories of them all](bugs/unrelated-rm-fails-publish.md).
- **A repeated `publish` needs no intent.** It renews the files and then the manifest's version. That version was current throughout, so no
  deleter has passed it, and a deleter that has observed it earlier fails. If it is gone, the call starts again as a committer.
- **A manifest that another deleter has just deleted counts as deleted.** The fence has already excluded every intent from before the observation.
- **A manifest that lists none of the objects is ignored.** A manifest that replaces it needs a new intent, and so renews its files.
- **Expiry.** A pass stamps each command with the epoch of a map in which the control group has confirmed its rules. A change of the rules has a
  higher epoch, which `UpdateBucket` logs on every shard before it returns. The map's epoch is used instead of the bucket's, because it also
  exceeds every earlier one after a recovery. For older clients and gateways, which log nothing, the leader compares the stamp with its own map.
- **Revision 3.** New deleters do nothing below it. A committer with an older map sends an intent index that no row has. The manifest's shard
  accepts that only while it has applied no entry of revision 3, and so no fence.

## Choices

| Choice | Rejected | Why |
|---|---|---|
| A renewal index beside the version | A new version | It would wake watches, fail readers with `IfVersion`, outdate the manifest's versions, and need a write grant. |
| One intent row per key | An upload per committer | A fence would have to abort any number of rows in one entry. |
| Intents | A row per fence | Every directory that a removal visits would leave a row. |
| Expiry keeps the files below an intent | Aborting it | A publish that outlasts the rule's age could never finish. |
| `rm --recursive` deletes only the manifests of its first listing | Any manifest that a fence finds | It would delete a run that was confirmed meanwhile, but not its renewed files. |
| `rm --recursive` refuses a part of a published run | Deleting the enclosing manifest | That is outside the prefix that the user has named. |
| A narrow key may see an enclosing manifest's existence | Skipping that fence | Its removal could break a run unnoticed. It cannot abort the intent. |
| `undelete` renews a run's files in a step of its own | Intents during its listing | It would have to keep the intents of all runs open at once. |
| Refusing deleters below revision 3 | Refusing `publish` | Instruments must keep publishing during an upgrade. |

## Costs

`cpstore dev` on tmpfs, 32 cores, three alternating runs of v0.3.0 and of 46b8bcbb, which has this round's other fixes too.
The host was busy during the first two pairs. The commands start a new client each time.

| Measurement | v0.3.0 | With the fixes |
|---|---|---|
| `publish` of 5,000 files of 64 KiB in 50 directories, ms | 503; 452; 412 | 598; 489; 463 |
| The same again, with every file stored, ms | 273; 232; 238 | 467; 401; 359 |
| `rm --recursive` of that run, ms | 174; 165; 158 | 241; 193; 203 |
| `publish` of 16 files of 128 MiB, ms | 844; 761; 737 | 1,045; 938; 980 |
| `peak` with 8 processes for 15 s, not in a steady state, ops/s | 21,519; 25,535; 39,003 | 23,281; 34,070; 40,072 |

With the later fixes too (038f59ee), `peak` made 28,835, 34,692 and 39,581 ops/s, against 23,355, 30,972 and 38,606 for v0.3.0.
The host's load fell during these runs, so they resolve no difference.

The large files probably pay for the start of the [transfer window](bugs/publish-times-out-on-slow-link.md); no run isolated it. In log entries:

| Command | Additional entries |
|---|---|
| `publish` | One, and one for each file that it finds already stored. A repeated publish was read-only, and now fails on full metadata disks. |
| `rm --recursive`, expiry | One for each enclosing directory of each page of 1,000 keys. The fences of one depth wait for the deeper ones. |
| `undelete --recursive` | One for each current object, one for each restored manifest and each of its files, and a fence per directory above each replaced object. |
| A change of lifecycle rules | One on every shard, so it needs them all to be available. |

## Not covered

- Clients before v0.4.0, S3 requests, and `put`, `rm` and `undelete` of one key neither fence nor open intents.
- A `manifest.json` that `publish` uploads as a file of an enclosing run is an ordinary file, without a content type.
- While the cluster is below revision 3, a server of v0.3.0 expires as before. `publish` then still rewrites the files that are nearly due.

## Tests

`TestRunsSurviveRacingCommands` stops the connections of racing commands before random proposals, and delivers them later, also after the
command has ended. Each of the mutants of `TestRunFenceMutantsAreDetected` lacks one rule, and fails it. The rarest, the order of nested fences, once
needed about 900 rounds of each of 4 seeds, so `TestDeleterFencesInnermostFirstAndDeletesOutermostFirst` checks that order directly.
