# Bucket quotas

No release has quotas. Commit 3255c2fb has their code, tests and manual.

A bucket's keys are hashed over all shards, so no log knows its usage. A quota needs a true bound on the overshoot, a
refusal that means "not committed", and no cost for other buckets.

## Options

| Option | Bound | Why not |
|---|---|---|
| Each shard enforces quota / shard count | exact | With 256 shards, a 1 TiB quota refuses every file above 4 GiB. |
| Shards lease allowances from the control group | exact | A new replicated protocol, with revocation, and writes would depend on the control group. |
| Poll the sum each second, or carry it in heartbeats and the map | write rate x staleness | No bound in bytes: a second of one fast client overfills a small quota many times. A put after a delete is refused for a second. Each change of state is a map change for 1,000 nodes. |
| Ask all shards before each write | writes in progress | One round to all metadata servers on every put. |
| **Ask all shards, and keep a small credit** | 1% + writes in progress | chosen |

None of the others was built; the reasons are arithmetic. The chosen one adds no RPC method and no replicated state
besides one counter. It uses `GET_BUCKET_USAGE`, as `du` does.

## Mechanism

1. A shard's bucket row has counted current and retained bytes. It now also counts *staged* bytes: attached stripes and
   the members of run uploads. Otherwise one `CompleteMultipartUpload` could add 5 TiB at once. A commit moves staged
   bytes to current ones in one entry, so it needs no room. Every command that needs room holds at most one stripe and a pack's inline members.
2. Each metadata server has a `quota.Ledger` in memory. A command within the bucket's credit is proposed at once. Any
   other waits for a *round*: a linearizable read of each shard's counters, which begins after its arrival.
3. The round admits it, or finds an excess, or answers `OVERLOADED` if the server's unapplied commands hold the rest of
   the room. It then sets the credit to min(quota / 200, remaining room) / metadata servers.
4. The leader proposes a command with an excess too, and marks it with `quota_excess`. The shard refuses it.

## Safety argument

**Determinism.** The shard reads the verdict from the entry. The leader overwrites the field of every request. Below
revision 4 the shard ignores it, because a leader of v0.4.0 would pass on a client's, and it counts no staged bytes.
A quota can be set only at revision 4.

**A retry keeps its result.** `decideCommit` looks at the verdict after the recorded outcome and the condition.
`AttachAttempt`, `StagePack` with a stripe and `CreateUpload` look at it after their checks for a duplicate.

**A refusal is final.** A refused commit records `aborted` for its write ID, in the same log as its duplicates. So a
delayed duplicate that finds room still gets that outcome. It is an outcome like others, so the term starts are saved
before the reply. If a recovery may have lost an earlier commit of the ID, the abort is marked uncertain, as for the
gateway's refusals, and `Resolve` keeps answering "unknown".

A put of several stripes is refused while it stages, before any shard has seen its write ID. With a generated ID nothing
else can commit it. With the caller's ID, the client resolves the write before it reports the refusal. If that finds a
commit, or fails, it reports an unknown outcome. To give a retry its success, it first reads the outcome. For a committed
ID it only hashes the source, and sends a commit without content, which the shard answers from the record, or with
`WRITE_ID_CONFLICT`. Such a commit can never install a version.

If the creation of its upload is refused and a lookup contradicts its condition, it also hashes the source and sends a
commit without content: the probe of a smaller put. So the log decides the failed condition. Any other answer leaves the
refusal, which is settled as above.

A client of v0.4.0 does none of this, and takes the refusal of a stripe for an outage. That holds for its call, but hides
an earlier commit of the ID. The shard cannot exempt the retry, since no staging command names the write. Sending a code that
v0.4.0 knows would report an expired ID or a missing permission for every refused upload, and the retry would still fail.

**Reclamation.** A refused stripe dies through `abortAttempt`, which does nothing to an accepted attempt, and is released
like that of a failed condition. No deletion depends on the usage.

**The bound.** Let Q be the quota, and X the round that began last among those, on any server, that have admitted a
command or granted a positive credit. X read a usage T < Q, each shard at or after its start. A byte in the bucket that
T lacks was applied after X began, and was admitted in one of two ways:

- By a round. That round began no later than X, and after the command had arrived. So the command was in progress
  when X began.
- Against a credit. Either before X began, so it was in progress too, or afterwards. Then it used the credit that
  its server held when X began, or that of the server's one round in progress. A later round grants nothing, by the
  choice of X. Credits replace each other, so that is at most 2 x Q / 200 / M for each of M servers.

So the usage is at most 1.01 Q plus the commands in progress at one instant. Deletes only lower it, and return no
credit. The argument uses no clock. A restart loses credit, and a change of Q or M voids it. A server whose map is
outdated applies the earlier Q or M, which is why `UpdateBucket` waits for a `SyncBucket` on each shard; a replica that
is elected before it gets that map applies the earlier quota until then.

The exceptions are `Undelete`, which is never refused, since it stores nothing and is needed most when a retaining bucket
is full, parts from before revision 4, and the copies of incomplete manifests that `recover` makes with the node credential.
The first version refused those too, so one full bucket would have kept every manifest of the cluster unavailable.
A recovery to an earlier state can bring back deleted objects.

**No wrong refusal.** An excess needs a sum that was read after the command's arrival, and that leaves no room for this
command alone. A pack is one command, so all its new members are refused together.

## Cost

A bucket without a quota costs one lookup in the map for each command, and one write of its bucket row for each entry that
stages or discards bytes, that is, for each stripe of a large upload.

A round is one request to each of the M metadata servers, and one confirmation of each shard's leader, for up to 1,000
buckets. A server pauses for 5 ms x M between rounds, so it sends, and receives, at most 200 requests a second, and none
while no quota is in use. Storage servers and the control group take no part. With 1,000 servers, of which 30 hold
metadata, a 100 TiB quota gives each a credit of 17 GiB, and a round for each 8.5 GiB that it admits. Writes to a full
bucket wait up to 150 ms for their refusal.

With one storage server down nothing changes. With one metadata server down, rounds wait for the election of its
shards' leaders, and writes spend the rest of their credit, at least about half of it. If a shard stays without a
leader, rounds fail after 2 s, and writes without credit get `OVERLOADED`. At most 4,096 wait for the next round.
Using the shard's last known usage would keep the other shards writable, but it may be accepting writes behind a
partition, so the bound would be false.
