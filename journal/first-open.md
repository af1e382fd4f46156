# A reader's first request for a key

## Problem

A majority of a shard's replicas holds a [read session](read-sessions.md) before its request is answered. A pipeline reads each file of a run once, so
each of its GETs started a session, and the leader waited for the replicas twice in a row: for the confirmation round, and for the copy.
For `aws s3` and boto3's downloads it first asked a majority for an earlier session, so it waited three times.

## Options

| Option | Verdict |
|---|---|
| No session for a whole small GET | A later range of that reader would continue in other content. The documented rule changes |
| Copy after the reply, and presume a loss after each crash of a leader | Readers without a session get 412 for an hour after an overwrite. [Rejected before](bugs/range-guard-lost-pairs.md) |
| Send the session in the round's message | The row must be known before the round anyway, and `multiraft` would learn about sessions. It saves messages only at low load, where copies are not batched |
| Read the row first, and copy the session during the round | Chosen, for a **first open**: an open of a key that has had one version, by a reader that has no session at the leader |

| Round trips among the metadata servers, in simulated time | Before | After |
|---|---|---|
| A HEAD, or a GET of htslib or mc | 2 | 1 |
| A small GET of `aws s3` or of boto3's `download_file` | 3 | 1 |

Real tools read 304 packed files of 8 KiB, one at a time, with TLS and a round trip of 2 ms on every link. Seconds, in three alternating runs on 7 cores of a loaded machine:

| | Before | After |
|---|---|---|
| `aws s3 cp --recursive` | 8.1; 7.8; 7.8 | 5.5; 5.2; 5.8 |
| `s5cmd cp` | 2.0; 2.0; 2.0 | 1.7; 1.6; 1.5 |
| `rclone lsl`, which sends a HEAD for each | 3.8; 3.8; 3.8 | 3.1; 3.1; 3.0 |

A confirmed native lookup has the same one round. A first open may also have a provisional reply, so the gateway fetches the fragments meanwhile.
Overwritten keys and forwarded lookups keep the earlier order.

## Safety

**The row.** A first open takes the [provisional path](../docs/internals/reads.md#why-every-path-is-linearizable): it reads the row, and then starts a round
within the same leadership. A candidate that turns out to be no first open continues on that path, or discards its row and takes the confirmed one.

**The reply** waits for the round and for a majority's copy, as before.

**The decision** equals that of `CheckLookups`. The row has neither `first_version_unix_ms` nor `content_changed_unix_ms`, so the key has had no other
version for longer than a session lasts, also before a delete. The shard has recorded its deletes, and has had no recovery, for as long. So no replica holds or has lost a session with other
content or parts, and no query can lead to a refusal or a deferred reopen. One query would change the stored flags: a whole GET of `aws s3` continues a
large object's session. That case is no first open. The insertion is atomic, and fails if another request has started the session.

**A copy without a confirmation** is the only new event. A deposed leader may copy a session of version V, and then fail the request. Its rows hold
only committed entries, so V was current once. Suppose that the reader had sent the same open then, to a leader without its session, and abandoned it, and that the network
had delayed the leader's copy. The replicas would receive the same message at the same time. Copies carry no term and their expiry is relative, so that was always possible, and the guard's
rules hold under it. In particular, V is the key's first version, so it replaces no session that has content: the higher version wins.

**Cost at 1,000 servers with one down.** The messages are the same or fewer, and involve only one shard's replicas. A whole GET of `aws s3` that is no first open reads its row twice.

**Tests.** `internal/gateway/first_open_test.go`. Four mutants drop the wait for the copy, the round's result, the condition of one version and that of recorded deletes.

**Review.** A model that had not written the code found that "also before a delete" holds only from revision 4, which gave [a wrong answer during an upgrade](bugs/first-open-misses-unrecorded-delete.md). That is fixed.
It found no other defect in the order of the row, the copy and the round. It ran no real tool.
