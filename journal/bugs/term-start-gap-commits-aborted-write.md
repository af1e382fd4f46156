# An aborted write appeared after a recovery, if a term start was missing

A model noted three cases with [an earlier fix](truncated-log-hides-term-start.md). Another reproduced them in simulation, and found the fourth.
In each, only a leader logs a put, the others overwrite its entry, and the fence of that survivor applies it.

**Cause.** The fence took an entry for committed unless a [term start](aborted-write-appears.md) excluded it, also if the deciding start was missing.

| The start was missing because | Fix | Test that fails without it |
|---|---|---|
| the storage servers kept 32 terms, and a replica 256 | A replica keeps all, and a storage server 4,096 per shard. | `TestRecoveryCommitsNoAbortedWriteAfterManyElections` |
| the term began before revision 3 | The records do not depend on the revision. | `TestFenceSkipsEntryThatWasOverwrittenAtRevision2` |
| a record did not show that the survivor's last term committed nothing | It names the preceding term. | `TestRecoveryCommitsNoAbortedWriteOfTermWithoutCommits` |
| the map omitted the terms up to the survivor's last, although one of them had overwritten the put | The map gets each start that concerns a survivor's unapplied entries. | `TestRecoveryCommitsNoAbortedWriteBeforeTermWithoutCommits` |

The starts now form a chain, so the fence detects any other gap. It records that, and `recover` refuses the replica as a source unless it has `--accept-unverified-writes`:
`TestFenceReportsUnverifiedWritesWithoutTermStartRecords`, `TestRecoveryRefusesUnverifiedWrites`.

## Safety argument

1. A record (T, j, P) is written when the committed entry j is applied. P is the term of entry j - 1: that of the stored applied state or, if a term has begun
   since, of the latest record. The rule for skipping is unchanged, and holds for any such triple. So no acknowledged write is skipped.
2. Take an entry of term t that is not skipped. It is committed if it is at or below the commit index, or if a start has P <= t < T: then P = t and its index is below j, so it
   precedes a committed entry of the same leader. If no start has a term above t, the leader of t had every reported abort in its log, and the entry is ordered against those.
   That assumes that the recovery has read the latest save. The intersection of a half and a majority gives this only for unchanged storage servers with intact files:
   see [their changes](term-starts-not-saved-again.md) and [lost files](lost-term-starts-count-toward-quorum.md).
   By log matching, each case also covers the earlier entries. Any other command sets the record.
3. The map always has the latest start that the recovery has read, and each bound drops the earliest ones. So an omission can only cause a refusal.
4. The record is written in the batch that applies the entries, so a repeated fence keeps it. The activation deletes it.
5. Earlier releases store the term records of a snapshot unread. No comparison or backup covers them. A recovery by v0.2.0 drops them, and one by v0.3.0 continues above
   their terms and indexes, so they contradict nothing.

## What stays

`recover` refuses in three cases. The survivor's log is the same whether its last entry was acknowledged or overwritten, so skipping that entry could lose an
acknowledged write, as in `TestRecoveryKeepsAcknowledgedWriteAfterManyElections`.

- An earlier release began the first missed term, and its entries are truncated. No server has that index any more.
- The survivor has missed 4,096 elections: `TestKnownIssueRecoveryRefusesAfterTermStartEviction`. Each save sends all starts to every storage server, so without a bound it would
  eventually exceed the message limit. No server knows which term an absent replica needs.
- The survivor returns only after the assignment, and has missed over 32 elections. The map, which every process holds, has only those for unknown replicas.

A leader or a storage server of an earlier release saves nothing, so its aborts are not protected.

**Cost.** One row per election and replica. A save, and a storage server's file per shard, grow by about 20 bytes per election up to the bound. `recover` sends one request per lost shard to each server.
