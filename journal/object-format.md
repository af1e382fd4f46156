# One format for small files, encryption and re-coding

Spans, encryption, byte-range reads and `object_layout` are built as [Layout](#layout), [Encryption](#encryption) and [Upgrade](#upgrade) describe; [their record](#what-building-it-changed)
has the measurements. [Packs](packs.md) and [rewrites](pack-rewrite.md) are built too, and their entries replace the design here where they differ. [Payloads](detached-payloads.md) are still encrypted a second time on the network.
[Prefix delegation](#the-model) was model-checked, [measured and rejected](run-commit.md), and the costs at 1,000 servers are calculated. Paths are below `internal/`, and `shard/` is `metadata/shard/`.

Three problems change the same rows, so they get one format.

- **Small files.** Each pays for a stripe, a log entry and lookups, and its k shrinks (`stripe/erasure/layout.go`). On v0.4.0 with 4+2,
  [`runbench`](../docs/internals/benchmarking.md#whole-runs) stores `Tiles` in 2.41 times its size and `Chunks` in 2.57 times, and one object in 1.50 times.
- **Encryption.** On v0.4.0, storage disks hold plaintext. Storage servers accept any grant in the bucket (`authorizeFragment` in `storage/handlers.go`),
  so files that shared a stripe could read each other.
- **Re-coding.** Rows name a stripe by the attempt ID that also seeds its checksums (`stripe/checksum`), so its coding cannot change.

## Decisions

| Subject | Decision |
|---|---|
| Content | A version is a list of **spans**. A span is a byte range of a **pack**, and a pack is stored as one stripe |
| Addresses | A span's pack ID and offset never change. One row for each pack says where its bytes are now |
| Keys | Each span has a random key, in its row. A key encrypts one buffer, once |
| Encryption | AES-256-GCM in **chunks** of 64 KiB, below the erasure code. The last chunk's tag is in the row |
| Storage servers | They see ciphertext and no key. XXH3 blocks, segments, repair and scrubbing do not change |
| Small reads | Exact byte ranges, verified by their tags |
| Space and re-coding | One operation, the **rewrite**, copies a pack's live ranges into a new stripe |
| Old clients | A cluster setting turns the format on. An old client then gets an error, never ciphertext |
| Runs | Packs per shard first. Delegation is an addition to it, which only selects the shard of a pack |

## Layout

```
file bytes --encrypt--> span --concatenate--> pack --Reed-Solomon--> fragments --XXH3--> 64 KiB blocks
           chunks, key        offsets are permanent      a rewrite replaces everything from here on
```

```proto
message Span {
  bytes pack_id = 1;       // the attempt ID of the pack's first stripe
  uint32 pack_offset = 2;
  uint32 size = 3;         // plaintext bytes
  bytes key = 4;           // 32 bytes; empty for the plaintext of layout 1
  bytes last_tag = 5;      // 16 bytes
}

message LocatedSpan {      // only in replies
  Span span = 1;
  uint64 object_offset = 2;
  Stripe stripe = 3;       // a reply to several lookups holds each stripe once
  uint32 stripe_offset = 4;
}

message Stripe {           // two more fields
  uint32 header_size = 8;  // bytes at the start of each fragment; 0 unless rewritten
  uint32 span_count = 9;   // 0 means 1
}
```

A span takes `size + 16 × (ceil(size / 65,536) − 1)` bytes of its pack, without alignment. It never crosses a pack. `Stripe.size` counts stored
bytes, and `FragmentSize` becomes `header_size + ceil(size / k)`. The shard checks that the spans of a new pack tile it exactly, and that each has a key.
It sets `pack_id` and `span_count` itself, and refuses a client's `header_size`. So no command can reference another pack's bytes.

| Object | Stored as |
|---|---|
| A put up to `inline_limit`; a published file up to 256 bytes | Inline, as today |
| Any other put | One pack with one span for each stripe |
| A published file below 1 MiB | One span of a shared pack, with up to 1,024 **members** |

A pack has at most min(k × 4 MiB, 32 MiB) − 48 KiB, which is 511 chunks at k = 8. So `MaxFragmentBytes` and the segment format stay, and a
rewrite's header fits. The price is a second stripe of 64 KiB for an S3 part of exactly one old stripe. The sizes 256 bytes and 1 MiB are
constants of the client: tune them with `runbench`. The first trades metadata space against a storage round trip for files up to 4 KiB.

`placement.ChooseClass` takes the fragment size divided by `span_count`. Otherwise packing would move small files from flash to hard disks.

### Rows

| Table | Change |
|---|---|
| `v`, `n`, `g` | `Version.span`. A version with a pack of its own still embeds its stripe, so a small get reads one row (`shard/lookup.go`). A member embeds none |
| `c`, section 2 | The value is a `Span`. A value of exactly 24 bytes is the attempt ID of layout 1 |
| `a` | `pack_id` if it differs from the row's key, and `is_retired` |
| `P`, new: pack ID | The present attempt ID, the ranges of the pack that it holds, a rewrite count, `dead_bytes`, and the shard time of the first and the last death |
| `D`, new: pack ID, offset | The stored size of a dead span |
| `s` | The reference count is keyed by the span's pack ID, and for a member its offset too. Today's key is the embedded stripe's ID (`makeReferenceKey` in `shard/references.go`), which a rewrite removes |
| `g`, `x` | Their keys hold a version, which all keys of one batched entry share, inline files and delete markers included. Such a row appends `addKeyDigest`, and so does the expiry cursor (`shard/retention.go`) |

A pack without a row in `P` is whole, in the stripe with its own ID. So **old data needs no migration**: the row decoder turns a stripe
of layout 1 into a span without a key, and no other code sees two forms. To locate a span, read `a[pack_id]`; if that is absent or retired, read
`P` and the stripe that it names. Offsets are permanent, so the cached lookup may read these rows without a snapshot, and takes one if any is missing.
`isCachedTable` (`shard/cache.go`) gains `P`. A span outside the pack's ranges is unreadable.

**One function locates a span, and a rewritten stripe is never embedded.** Today `refreshStripe`, `readStripes`, `collectGarbage` and `processReleases` read `a` directly.
An undelete adds a version that shares the retained one's content, and `refreshStripe` would embed a retired stripe in it, which is deleted one lease later. So for a rewritten pack it
writes the span and no stripe, also when it promotes a version or extends a read. Whether a version has fragments depends on its span, and not on `Version.stripe`.

Rejected:

- *The stripe in each member's row.* One repair would rewrite 1,024 rows, and `updateEmbeddedStripe` (`shard/replace.go`) knows one key.
- *A member list in the pack's row.* Removing a run would rewrite that row once for each member.
- *Members aligned to blocks or pages,* to punch holes. Parity covers the same offset of k fragments, so a hole frees none of it.

## Encryption

Chunk i of a span is AES-256-GCM under the span's key, without associated data. The nonce is i in 11 big-endian bytes, then 1 for the last chunk and
0 for the others. That is the STREAM construction. A key belongs to one span, so a chunk cannot be moved, and the row's size rules out truncation.
Each tag but the last follows its chunk. The order of spans, and their sizes, rest on the rows, which arrive inside TLS.

**Nonces.** The only function that encrypts draws the key itself and returns it: `EncryptSpan(data, plaintextSize) *Span`. So no key meets two
plaintexts, whatever happens to the source.

| Event | Effect |
|---|---|
| A hedge, a replaced server, a new attempt from the same buffer | The same ciphertext. It is not bound to an attempt ID |
| The source is read again, changed or not | A new key |
| A resumed upload (`client/objectio/resumable_upload.go`) | Stored parts keep their keys, and are compared by their plaintext checksums. The writer reads no key |
| An S3 part is sent twice, or through two gateways | Unrelated keys |

Rejected: *a key for each object or upload,* since resumed and replaced parts would need nonces that differ across processes, and a writer
would have to fetch the key. *Keys derived from a pack's secret* save 32 bytes a row, but cost each lookup 1 µs, and a deleted file's key outlives its row.
*Keys derived from the content* reveal equal files. *ChaCha20-Poly1305* is 1.6 to 1.7 times as slow here, and AES-128 is within the noise of AES-256.

**Tags.** They cost 0.024% of large objects, and 48 bytes of each row with the key. The last one is in the row because a segment pads each
fragment to a page ([segment format](../docs/internals/formats/segment.md#segments)). With its tag, a 64 KiB object at 2+3 would take 9 pages a fragment
instead of 8: 12.5% more disk for `peak`. Objects of exactly 128 KiB, 256 KiB and so on still pay that page. Go's `Seal` appends the tag and `Open`
expects it there, so the last chunk passes through a scratch buffer. That copy spares every buffer 16 spare bytes, and lets neighbours be sealed concurrently.

**Chunk size.** A file of up to 64 KiB is one chunk of its own size, so smaller chunks help only short ranges of large files. Those read 64 KiB
today too. 4 KiB chunks cost up to 14% more CPU and 0.39% of the space, and would put tags back into the 64 KiB object.

**An 8 KiB get reads 8 KiB.** An earlier prototype read a whole block for it, 8 times its bytes. `ReadFragmentRequest` gains `byte_offset` and `byte_count`,
and the reply then has no checksum table. The client asks for whole chunks of data fragments, and the tags verify them. After an error or the hedge delay
it decodes the same byte range from k other fragments. After a bad tag it reads whole blocks (`stripe/stripeio/span_read.go`), which names the damaged fragment, reports it and decodes. If the
blocks pass and a tag still fails, it decodes without each fragment in turn, and then fails with `ErrChecksumMismatch`.
A span without a key always takes the block path. So does a fragment that is read whole.
Smaller blocks were rejected: a segment header of 2,048 bytes holds a fragment's whole table, and 4 MiB in blocks of 4 KiB need 8,192.

**XXH3 stays,** over ciphertext, at 1.2 µs a block against 22 for GCM. Scrubbing (`storage/segment/read.go`), rebuilding (`storage/rebuild.go`),
copies, audits and adoption compare those checksums, and so need no key and no change.

**Comparisons use plaintext.** `Object.checksum`, `crc64`, the ETag and the parts' checksums are computed before encryption, and never reach a
storage server. So `computeFingerprint` (`shard/outcome.go`), `HasSameContent` and `ComputeETag` do not change, and a retry with other keys replays
its outcome. `copyStagedSpan` (`client/objectio/comparison.go`) reads staged bytes back, and decrypts them.

**Who gets a key.** A lookup or an `ExtendRead` with a range returns the spans of its own object, and needs a read grant on it. `ListParts` returns
spans to the upload's owner, or with that grant. Keys are not in `Object`, so no listing, watch, outcome, audit record or manifest has one. Logs and traces
must not print a `Span`. Provisional replies, the scans of `fsck` and lists of staged members carry no key.
A reader of one file can fetch its neighbours' ciphertext. It learns the pack's size, its number of members, a 32-bit hash of one name and, from a rewrite's header, the ranges of deleted neighbours.
No command can name an accepted pack, so it cannot hold that space either.

**Not protected.** Metadata disks and backups hold keys, names and inline objects in the clear. Wrapping the keys under a cluster key would put
that key on the same servers, so it adds nothing without an external key service; `Span.key` can take a wrapped form later. Data from before the change stays
plaintext until it is put again. A revoked reader keeps the keys that it has seen.
A deleted key stays in Raft logs and Pebble's files until they are compacted, so a delete is no cryptographic erasure. A storage server's configuration and its cached map
hold credentials that can look up any key. So encryption protects a disk with fragments alone, and not a whole machine while its cluster is reachable.

**TLS.** Encryption adds 22 µs for each 64 KiB to the client, and saves CPU only where it replaces TLS. The payload of a byte-range reply
may leave TLS, but its tags do not suffice. Every past reader of the file has the span's key, and can make other chunks with valid tags, even with the row's `last_tag`.
On the network path, a read grant would then change what others read. So such a payload also needs a GMAC under a key that is exported from the TLS session, with a counter as its nonce.
Equal ciphertext still shows an observer which clients read the same file.
Requests, written fragments, block reads, reads between servers and plaintext spans stay inside TLS: they hold fragment IDs or plaintext, or only XXH3 covers them, and that can be forged.

## Rewrite

[What was built](pack-rewrite.md) is simpler than this section and the next, and has a model.

A rewrite returns dead space, changes the coding, or both. It copies ciphertext, and changes no version, span, ETag or watch.

1. **Plan.** The shard's leader chooses the live ranges, the coding, a new attempt ID and its disks, as `planRepair` does (`metadata/repair/rebuild.go`).
   `ChooseDataFragmentCount` applies, so a last survivor costs about what a small object costs today.
   A second storage server, the checker, reads the ranges and returns their SHA-256 for the [header](#backup-recovery-and-adoption).
2. **Stage.** A storage server reads and verifies the ranges, encodes them, and stages all k+m fragments under that attempt.
3. **Check.** The checker reads all new fragments from their devices, recomputes the parity, and compares the headers and the payload's SHA-256.
   The first server's checksums would not do, because they would cover its own mistakes.
4. **Commit.** `ReplaceStripe{pack_id, expected_attempt_id, stripe, ranges}` passes `fenceAttempt` (`shard/attempt.go`). It requires that the pack is in the
   expected attempt, and that rows in `D` cover every range that it drops. Otherwise it makes its attempt dead; a duplicate changes nothing.
   It writes `a` and `P`, deletes those rows of `D`, and replaces the stripe that the current version embeds by its span.
5. **Retire.** The same entry sets `is_retired` on the old stripe and queues it as garbage, so it stays, and is repaired, for one read lease.
   That garbage row needs a new kind: one with only an attempt ID means a repair's replaced copies.
   It also raises `stale_garbage_ms`, or `collectGarbage` would delete by the outdated stripe in a garbage row. Without that shortcut, a release locates its pack through `P`.

**Why it is safe.** A span that was ever visible dies only when `collectGarbage` (`shard/garbage.go`) releases its last reference, which is after every read lease and
retention, and no command revives it. So a range that step 4 drops has no reader. A reader with the old location has it for at most one lease, and its renewal returns the same
spans in the new stripe. An interrupted rewrite is a pending attempt, which the collector aborts. A concurrent repair changes locations but no bytes, so
step 4 ignores it. Of two rewrites, the second fails its condition.

A reader must plan again whenever it gets another stripe. In v0.4.0, `executeRead` fetches the descriptor after a failure and keeps its extent.
After a rewrite, that extent would select other bytes, with valid block checksums, and a span without a key has no tag to detect it.
So a planned read now holds only a range of a span, and each try derives its extents from the span's present location.

**When.** A pack without live spans is deleted without a rewrite. Otherwise it is rewritten once no span has died for one `read_lease` and
half of it is dead, or 24 h of shard time after its first death, whatever the share. The first rule copies at most one byte for each that it frees,
and skips a run that is being removed. The second returns a single file's space, for at most one copy of a pack a day. A queue ordered by due time drives
both; a nearly full disk makes them due at once. Re-coding scans `a` in order of issue time, with a cursor for each bucket. A pack's age is that of its pack ID.
Both run below repair, within `repair_rate`.

**Limits.** A rewrite keeps one pack in one stripe. So it skips, and counts, a pack that would exceed `MaxFragmentBytes` under the new coding: one for
a smaller k, or a full stripe of layout 1 for the same k. It never merges packs. Inline objects are not re-coded.

Rejected: *new spans in the members' rows,* which needs every reference, and `n` and `g` have no index by stripe. *Copying by a client,* which needs keys and
makes new versions. *Adding parity in place,* since fragments never change.

### Backup, recovery and adoption

Rows are copied as they are, so the backup format stays. It now holds the only copy of the keys besides the shards. A following backup delays garbage
(`limitToBackup`), and so the deletion of a retired stripe.

An older copy is a new danger. It names a stripe that a lost rewrite has deleted, although the object never changed. Today's search finds a moved fragment by
its checksum (`metadata/repair/search.go`), but rewritten fragments have other ones. So **a rewritten stripe describes itself**. Each data fragment begins with the same header:

| Field | Purpose |
|---|---|
| format version, header size | |
| pack ID, rewrite count, ranges | the row in `P` |
| attempt ID, k, m, size, span count | the descriptor, and the seed of its checksums |
| the checker's SHA-256 of the payload | verifies the adopted stripe, which may never have passed step 3. A reader can copy a header, and could forge a payload for an XXH3 |
| HMAC-SHA256 of all that | stops a client from staging a false successor. Its secret is in the nodes' part of the map, and is never rotated |

Each row of the parity matrix sums to 1, so the parity fragments begin with the same header, and a rebuild reproduces it. A test of all 496 codings with
k+m ≤ 32 confirmed that; pin it beside the parity rows. A rewrite keeps the bucket and the key hash of the attempt ID, as a repair does.

While a recovery is unconfirmed, the search reads, for a stripe that stays unreadable, the first block of each unreferenced fragment with that bucket and key hash. Among the valid headers of its pack
with k fragments it prefers the one with the most live bytes, and then the highest rewrite count. It verifies the payload and the parity, and tries the next candidate after a mismatch.
It then proposes `ReplaceStripe` with `is_adoption`. That is exempt from `mayHaveLostAbort` (`shard/recovery.go`) and from the check of dropped ranges, and missing fragments are rebuilt first.
It is not exempt from the rest of `fenceAttempt`, since dead is final. A candidate that is dead, below the ID horizon or misplaced is the source of a rewrite under a new attempt, as in `copyCandidate` today.

A span outside the adopted ranges was deleted by a lost entry. It is unreadable, as such an object is today. Its later death adds nothing to `D` or `dead_bytes`: otherwise the pack
would count as empty while a neighbour lives. The adoption recomputes `dead_bytes`, and records as dead any adopted range that the pack no longer had.
No rewrite starts while a recovery is unconfirmed.

Rejected: *rewriting only while a backup follows,* which leaves out a lagging survivor. *A separate record stripe,* which doubles the rows.

## Runs

Both designs use the same packs and entries. They differ in which shard gets a file.

| Entry | Effect |
|---|---|
| `CommitPack{stripe, write, members}` | Applies `applyCommit` (`shard/commit.go`) to each member, with its own condition and outcome row. Fences and accepts the attempt once. A member that does not commit is dead at once; if none does, the attempt is aborted. Both apply only to a pending attempt: a duplicate replays its outcomes, and no span dies. A member that needs a comparison is staged again |
| `DeleteBatch{write, keys}` | The same for `applyDelete`, with each key's `if_renewal_index`. `RenewVersion` gets a batch too |
| `StagePack`, `DropMembers`, `CommitMembers` | [Invisible members](#publishing-while-the-instrument-writes) |

An entry has at most 1,024 members and 1 MiB. The leader checks each key's shard and grant. The attempt has the key hash of the first member
(`shard/validate.go`). Members share the entry's index as their version, which still grows for each key. An audit record's `id` therefore has the member's ordinal,
and a watch's reply [ends only between entries](packs.md). One outcome row for the whole pack was rejected, since `resolve` of a member would report an abort.

A batched lookup sends one request to each metadata server. The client sorts the spans by pack and offset, and joins neighbours into one read.

The manifest stays one JSON object without spans, so it can be copied. Above today's [limits](../docs/internals/formats/manifest.md#limits) it has `format_version` 3, up to 10 million entries, and both sides stream it.
Up to 256 pairs of a path and a byte offset in its attributes let a glob with a fixed prefix read only its part. [What was built](manifests.md) has the figures.

### Packs per shard

The client sorts its file list by shard and path, and fills one pack after the other. So its memory does not depend on the number of shards. Intents, fences and the
manifest's commit [stay as they are](../docs/internals/formats/manifest.md#commit-and-removal).

Its weakness is the hash. A run of n files has min(n, 256) packs or more, so one of 60 files gains nothing, and a pack reaches the full k only from
256 × k × 32 KiB = 64 MiB of small files at k = 8. Neighbouring paths are in different packs, so a partial download needs one read for each file.
An earlier prototype was 2 to 3 times as fast as v0.4.0 on uniform files, and 1.2 to 1.5 times on realistic ones.

### The run as one commit

A key's **home** is the shard of its hash. The **owner** of a prefix is the home of its `manifest.json`. Each home may **delegate** its own keys below the prefix to the
owner, which then serves them with the ordinary rows and entries. **No row ever moves, and a delegation never ends.** That removes the need for an abort,
a lease or a timer, and a cached route is never wrong.

`publish` asks the owner's leader to begin, before it [claims its prefix](../docs/guide/runs.md) or stages a member, since D1 refuses both rows. That leader sends `Delegate(prefix)` to every shard, in one request for each metadata server, and logs the replies in `AcceptDelegations`.
Both are idempotent, and only nodes may send them. If a request arrives for a key whose delegation is not accepted yet, the owner's leader repeats them for that home.

| Rule | |
|---|---|
| D1 | A home delegates only if it has no row below the prefix: no version, retained version, marker, tombstone, upload, staged member or intent |
| D2 | It refuses if it has delegated a prefix above or below. In the first case it names that owner, which then holds the nested run too |
| D3 | The owner serves a key only after it has accepted the delegation of the key's home. Until then nobody does |
| D4 | The reply carries the home's log index, and the owner raises the prefix's `last_version` to it. A delegated write gets the version max(log index, `last_version` + 1) |
| D5 | Every write and every `resolve` goes to the home first. That returns a recorded outcome, or "expired", or "unknown" after a recovery. Otherwise it redirects, and records nothing. Only lookups may use a cached route |
| D6 | `CommitRun` requires the delegations of all shards, and no row below the prefix besides its own |
| D7 | A recovered shard serves nothing until it has sent `FenceRoutes` to every other. That entry raises the receiver's `route_epoch`, and returns the delegations that it has accepted from the sender. The sender restores those, and purges its rows below them, as `repeatLostDeletion` does. A shard that is itself waiting still answers |
| D8 | Replies to `Delegate` and redirects carry their shard's `route_epoch`, and a shard refuses a lower one than its own. A recovery sets it to the map's epoch |
| D9 | A new generation's log starts 2^40 above the first index of every shard, and not only its own |

The owner's own keys take the same steps. If any shard refuses, each file goes to whichever shard serves its key, by `CommitPack`. So a refusal costs speed only.

**Why it is safe.** One shard serves a key at a time: the home until its `Delegate` entry, and the owner from its `AcceptDelegations` (D2, D3). The key is
absent at that moment (D1), so nothing is transferred but a lower bound of its versions (D4). The home's outcomes are complete once it has delegated, so a write that it
redirects has none there (D5). An owner's acceptance outlives a home's recovery (D7), and a delegation that both have lost cannot take effect late (D8).

**The commit.** `StagePack` entries add members in path order, as rows `M[content ID, path]`. `CommitRun` writes one row, which makes them the prefix's
versions. A lookup reads `v` and then `M`, and a listing or a watch scan merges the two. A write to one member first moves its row to `v`, and then runs today's code.
`RemoveRun` retires the run's row. Its undelete adds a row with a new version that shares the members, as an undelete of one key does, and ticks release them after the last such row. The index is rows and not a blob in a stripe, since apply must read it.
The manifest is staged before its version is known, so it lists version 0, and a flag in its `Object` tells `watch --runs` that it is whole.

**What it costs besides.**

- A version is no longer a log index. `Object.log_index` must take its place in watch cursors and in the comparison with a bucket's `deletion_index`.
- A delegated key's attempts carry the manifest's key hash. A put that is redirected stages again.
- A client's first get below a prefix takes one more round trip, as does every write.
- Each run leaves one row on every shard until its bucket is deleted. So `publish` delegates only from 1,024 files, and small runs gain nothing here either.
- All of a run's lookups and rows, and all later keys below its prefix, go to one shard.
- A v0.4.0 client cannot follow a redirect, so it cannot even stat or delete such a key.

**Open, and not modelled.** Both must be solved before delegation is released, and neither affects its measurement.

- S3 read sessions, and the records of recent removals (`shard/removals.go`), are at the home and are keyed by digest. D1 must also refuse a prefix with a recent removal.
- A second recovery from a better copy can bring back an acceptance whose home has since served the key. The recovered owner should repeat `Delegate` for each one, and drop what is refused.

Rejected:

- *Moving existing rows to the owner.* Their attempts belong to the home (`AttemptID.ShardID`), so references would cross shards. Outcomes are keyed by write ID, and cannot be found by prefix.
- *Delegations in the cluster map.* A stale map would give a key two servers, and every process would hold every run.
- *Rows at their homes, and packs in path order in another shard.* A commit and the abort of its attempt would be in different logs, against the third [invariant](../docs/internals/architecture.md#invariants).
- *Ending a delegation.* It needs floors and outcomes in the other direction, and invalidates cached routes, to save about 60 bytes a shard.

### The model

[`delegation.pml`](../test/model/delegation.pml) has three shards, two keys, nested prefixes with different owners, puts, a delete and a `resolve` that are repeated at any time, a run,
and recoveries from copies of any age. Run it with `go test -tags model -v ./test/model`.

| Recoveries | Writes | States | Violations |
|---|---|---|---|
| 0 | 3 | 3,153 | none |
| 1 | 3 | 1,589,893 | none |
| 2 | 1 | 2,574,003 | none |
| 2 | 2 | 38,892,959 | none; run once by hand, since it needs 7 GB |

| Without | Shortest counterexample |
|---|---|
| D1 | A key is put, and its prefix delegated. The owner reports it absent |
| D2, in either order of the prefixes | Two owners serve a key, and one lacks a write |
| D3; D4 | A key is deleted at its home, and gets a lower version at the owner |
| D5: the owner is asked directly | A write commits at the home, and again at the owner |
| D5: the home records the abort | `resolve` reports as aborted a write that the owner has committed |
| D5: a recovered home redirects `resolve` | The owner aborts a write that the home had committed and lost |
| D6 | The run commits, while a home reports its file absent |
| D7: the fences | A recovered home accepts a put that the owner does not see |
| D7: the purge | A listing shows a deleted key that the owner reports absent |
| D8: for delegations; the recovered shard's epoch | A reply from before the recovery arrives late, and two shards serve the key |
| D8: for redirects | A redirect from before the recovery arrives late, after a retry has committed at the home |
| D9 | A recovered shard repeats a version that a floor had raised |

One more variant must fail: it asserts that no run commits over a deleted key after a recovery, and so shows that the model reaches that state.

The first specification was too strict. With two recoveries, Spin found this: a home loses a delete, the owner's acceptance hides the restored row, and then the owner loses that acceptance too.
The key is absent and later present. That is the lost delete, seen late, which a recovery is allowed to cause. The specification now counts an acceptance as a commit that can be lost.

An earlier draft added a fixed offset to the owner's log index in place of D4. Two recovered shards would then add their gaps of 2^40, and D9 would have to double the start of each generation.

### Choosing

Delegation with `CommitPack` already gives packs in path order, full stripes and one entry for 1,024 files. `CommitRun` adds only atomicity and removal in one entry.
So measure in that order. Keep delegation only if packs per shard, with batched lookups and byte-range reads, miss the targets on `Tiles` or `Chunks` and delegation meets them.
[It did not](run-commit.md#verdict).

## Publishing while the instrument writes

Members of a **run upload** are packs and uploads that no lookup sees until `CommitMembers`. [That entry](publish-until.md) has the design as built, and what was rejected of the first one.

## The extent reader

[It is built](extent-reader.md), and [the mount](mount.md#decisions) caches plaintext instead.

One reader serves the mount, `Read`, `ReadAt` and the gateway. It maps an object range to chunks, those to a stripe range, and that to fragment ranges; `PlanExtent`
takes `header_size` into account. Read-ahead grows in whole chunks, and decryption comes last.

An open file holds its version and spans, which never change, and locations, which it renews as `client/objectio/locations.go` does. The cache is keyed by pack ID, pack offset and chunk index, so it
stays valid across repairs and rewrites. It holds ciphertext, which is verified at each use with the reader's own key, and a bad tag is a cache miss. So jobs with different grants can share it, if only a trusted process writes it: a job with a key could forge a chunk.
A chunk of layout 1 is plaintext, so it is cached, with its XXH3, only for the access key that read it.
A reader that opens a directory's files in order gets a batched lookup of the next ones. Their spans join into one read only if the packs are in path order.

## Upgrade

The new entries need revision 4. But clients of v0.4.0 must keep working at every revision (`protocol/revision.go`), and they cannot decrypt.
So a setting, `object_layout`, selects what writers produce. The leader copies it into each command, since apply reads no map.

| State | Behaviour |
|---|---|
| A new cluster | Layout 2, unless its inventory sets `object_layout = 1` for the sake of v0.4.0 readers |
| An upgraded cluster | Layout 1: no encryption, packs, rewrites or delegations, and the shards refuse them. `status` says so |
| `settings --object-layout 2` | Refused until every node runs the release: a revision counts only metadata servers, and an older storage server ignores `header_size` and `byte_offset`. Older nodes are refused from then on. It cannot be undone. The operator upgrades the clients first, since no server knows them all |
| A v0.4.0 writer afterwards | Still writes layout 1, in plaintext. `cpstore_metadata_plaintext_stripes_total` counts those stripes |
| A v0.4.0 reader afterwards | Reads what is still in layout 1. For a span with a key, or a rewritten pack, it gets an error that says to upgrade |

A request for locations carries `accepts_spans`: lookups, provisional replies, `ExtendRead` and `ListParts`. The refusal is `INVALID_ARGUMENT`. Its code must not mean "unreadable" or "absent" to an old client, whose `publish` would rewrite the file.
A reply with a key or a rewritten pack has its spans in a new field, and `stripes` stays empty. So even without that check, an old client fails with
"no stripe at offset" (`client/objectio/locations.go`). Putting them into `stripes` was rejected: a range read checks no object checksum, and would deliver ciphertext.
Switching automatically with the revision was rejected too, since old consumers would fail on every new run.

## At 1,000 servers, with one down

Calculated for 150 PB in 4.5 billion stripes, 8+3, 256 shards and 32 metadata servers.

| Mechanism | Cost | With one server down |
|---|---|---|
| Encryption | 37 TB of tags before parity. About 60 bytes more for each stripe, beside 269 today | No change: no key service, and repair needs no key |
| Packs | Up to 1,024 times fewer fragments to index, audit and move. One request for a get | 0.1% of member reads decode, from k blocks: 512 KiB for an 8 KiB file. 1.1% of packs are repaired |
| Packs per shard | A run needs at least 256 entries and 2,816 fragment writes, and connects to most servers | The packs of 8 shards wait for an election, and the others proceed |
| Delegation | 32 requests, 257 entries and 256 permanent rows for a run. 10 million files put about 2 GB into one shard | A publish waits for the slowest election. A shard without a majority blocks every large run, as it does today. A recovered shard waits for all others (D7) |
| Returning space | At most one copy of a pack a day, and one entry | The source is decoded, and placement avoids the server |
| Re-coding everything to 20+4 | Frees 26 PB. Reads 480 PB with the check, and writes 180 PB. 26 days if each server re-codes 64 MiB/s, at 2,000 entries a second | The same. It yields to repair. A later repair reads 20 fragments instead of 8, and 2.4% of stripes have one on a given server |

## Measured primitives

Go 1.26.8 on one AMD EPYC core, in µs of thread CPU time. Each is the median of 15 samples, in two runs. The machine was heavily loaded, so use the ratios.

| Operation | Run 1 | Run 2 |
|---|---|---|
| AES-256-GCM seal of 64 KiB, in chunks of 64; 16; 4; 1 KiB | 21.9; 21.7; 23.4; 29.5 | 24.3; 24.9; 27.6; 30.4 |
| Its open, likewise | 23.1; 22.1; 22.0; 29.9 | 24.8; 24.4; 25.8; 31.0 |
| AES-128-GCM; ChaCha20-Poly1305, in chunks of 16 KiB | 20.2; 34.8 | 24.0; 42.5 |
| HMAC-SHA256 of 64 KiB, for a cryptographic block table in place of tags | 42.3 | 42.2 |
| XXH3; CRC-64; a copy of 64 KiB | 1.2; 5.2; 1.3 | 1.2; 5.6; 1.5 |
| A random key; the AES and GCM setup; HKDF-Expand | 0.1; 1.2; 1.3 | 0.1; 0.9; 0.9 |
| A new key and the seal of an 8 KiB file | | 4.1 |
| Reed-Solomon of 32 MiB at 8+3; 20+4 | 2,307; 4,191 | 2,096; 4,366 |

So a key for each file costs about 1 µs, and a rewrite is bound by its I/O.

## What building it changed

| Subject | Design | Built, and why |
|---|---|---|
| Hedges of a byte range | Whole blocks | The same range of k fragments. Reed-Solomon works byte by byte and the tags verify the result, so a hedge of 8 KiB at k = 8 reads 64 KiB, not 512 |
| Large reads | Blocks | Byte ranges too. A stored chunk has 65,552 bytes, so 16 chunks overlap 17 or 18 blocks, and neighbouring reads would fetch the same block twice. `is_streamed` replaces the block alignment by which a hard disk recognized a stream |
| Encryption | Into another buffer | In place, last chunk first. A second buffer would double the memory of a put |
| Decryption | In place | Into a new buffer. The cipher then also removes the gaps of the tags, and a read is one piece. Only the last chunk and one that crosses fragments are copied |
| Thresholds | | Those of 256 KiB, for flash and for bulk connections, include four tags. Otherwise a 1 MiB object at k = 4 would have moved to hard disks |
| `object_layout` | Checked by the control leader | Also by the command, and without effect below revision 4. A control leader of v0.4.0 would store it as an unknown field, and its shards would then take a span of one chunk for plaintext |
| Entries at revision 3 | | A replica drops their span fields, because one of v0.4.0 ignores them and both must apply the same entry |
| Provisional replies | | They have the span without its key. The ciphertext is fetched early, and decrypted with the key of the confirmed reply |

**Why a read is safe.** A byte reaches the caller only after its block checksum, its tag or both have passed, and only an encrypted span may skip the first.
The tag binds a chunk to its span's key and to its index, so a wrong fragment, offset or decoding fails it. A span never changes, so the lookup of a member may
read its pack's location at a later index than its version row: that location is then valid for a lease from an even later time.

**Cost.** `scripts/bench-local.sh /dev/shm` with `DEV_FLAGS='--tls --object-layout N'` and 4+2, for 6 s each, alternately. Other jobs kept the load of the 32 cores near 60,
so only the generator's CPU time means much.

| Workload | Measure | Layout 1 | Layout 2 |
|---|---|---|---|
| `large --size 64MiB --concurrency 2 --keys 4` | Generator CPU, ms an operation | 87, 89, 90 | 120, 116, 116 |
| | Puts, MiB/s | 951, 885, 882 | 872, 885, 986 |
| | Gets, MiB/s | 1,938, 1,937, 2,039 | 1,237, 1,401, 1,469 |
| `peak --rate 3000 --keys 2000` | Generator CPU, µs an operation | 449, 540, 451 | 527, 489, 415 |

That is 28 µs for each 64 KiB, against 22 to 25 for the cipher alone. **Large gets were about 30% slower** on that busy machine, since the client now decrypts twice: TLS, and then the span.
In a profile of `large`, the copies of encryption and decryption were 2% of the client's CPU, and both layers of AES-GCM 45%. So only taking ciphertext out of TLS can return that time.
`peak` is within the noise of these runs. Neither was measured on an idle machine.

**v0.4.0, tried against layout 2.** `get --range`, `download`, `verify` and a repeated `publish` with an encrypted manifest fail with the message to upgrade. `watch --runs` warns and keeps such a manifest pending.
`publish` of a new run and `rm --recursive` work.

**Open.** A recovery of the control group from before the change restores layout 1, so new objects would be plaintext until the operator sets it again; `status` shows that, and no test covers it.

## Build order

Each step lands with its tests, its mutants and its docs, and leaves a working product.

| Step | Content | Done when |
|---|---|---|
| 1 | Batched lookups, deletes and renewals, with watch positions and audit IDs within an entry, and the new keys of `g` and `x`. No change of layout | `runbench` shows it for `rm`, `republish` and `verify` |
| 2 | `Span` at the row decoder and in replies, and the extent reader on it. Nothing writes layout 2 | Every fixture opens, and `peak` is no slower |
| 3 | Encryption, `object_layout`, and the refusal of old readers. It needs an independent review | No storage disk holds a known plaintext. Retries, resumes and comparisons pass. A v0.4.0 range read fails |
| 4 | Byte-range reads and their fallback | A flipped byte is detected, reported and repaired |
| 5 | `P`, `ReplaceStripe`, headers and adoption, with re-coding as their first use | Readers outlive a rewrite under faults, also range reads of layout 1. A version that is undeleted after a rewrite outlives the retired stripe. A restore from before a rewrite reads every object |
| 6 | `CommitPack`, `D` and the return of space, with `fsck`, disk classes and the fault harness. It needs step 5, or deleted members would hold their space | One survivor of a pack takes only its own space. A grant on one file decrypts no neighbour |
| 7 | Run uploads, `publish --until`, and manifests of 10 million entries | Histories with changing sources show no partial run |
| 8 | Delegation, D1 to D5, unreleased. Measure it against step 6 | This entry has both results |
| 9 | If it wins: D6 to D9, the open points, `CommitRun` and `RemoveRun`. Otherwise a commit that removes step 8 | Each variant of the model is a test |

Step 1 is independent of 2 to 5. The mount needs only step 2, and ciphertext outside TLS only step 4.

## Review

A model that did not write this design reviewed it, by reading it and the named code. It ran no test, and did not check the delegation model or the measurements.
It found no reuse of a key and nonce, and no truncation or reordering that is possible without the key. It changed the following, which nobody has reviewed in turn.

| Subject | Defect in the first draft |
|---|---|
| TLS and the cache | Tags were said to authenticate a reply, although every reader of the file can forge them. The shared cache held plaintext of layout 1 |
| Undelete | It could embed a retired stripe, and the reference count was keyed by the stripe that a rewrite removes |
| Readers | A retry kept its extent across a rewrite, and could deliver wrong bytes |
| Batches | A duplicate `CommitPack` could mark live spans dead. The `x` rows of one entry's delete markers collided |
| Adoption | It trusted an XXH3 from the staging server, preferred the stripe with fewer spans, had no path for a fenced attempt, and could miscount `dead_bytes` |
| Runs | A publisher's own claim made D1 refuse. The undelete of a run added no version |
| Upgrade | It used revision 4, and did not exclude older storage servers afterwards |

**Still doubtful.**

- GMAC is a part of the cost of TLS's cipher, so leaving TLS may gain too little. Measure it before building it.
- The rewrite and its adoption have no model, and are the only steps that delete a live object's fragments by a byte count. Model them with two recoveries before step 5.
- The search reads one block of each candidate fragment, and its cost after a restore during a re-coding is not calculated.
- A new cluster starts in layout 2, so it refuses the reads of the previous release's clients, against the rule in `protocol/revision.go`.
- The HMAC's secret is on every node and is never rotated, so a retired machine keeps it.
- D1 and the model know no claims. A publisher that repeats a run while its first claim is open may lose the delegation of the owner's own keys.

### Review of the code

Another model, which wrote none of it, read the encryption, the byte-range reads and every reply with a span. It found no reuse of a key and nonce, no key in a log, listing or provisional reply,
and no unverified byte that reaches a caller. That rests on reading; it ran no v0.4.0 client. [Packs](packs.md#review) and [rewrites](pack-rewrite.md#review) have the rest of its review.
