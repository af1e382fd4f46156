# Expiring keys

No release has expiring keys. Commit 3255c2fb has their code, tests and manual.

**Problem.** A job that reads one run held the scheduler's permanent key. A key of its own needed an administrator key in the scheduler, and two changes
of the cluster map, which every node receives and saves. 15,000 jobs would fill half of the map's limit of 32,000 keys.

## Options

| Option | Why not |
|---|---|
| Keys with an expiry in the map | Two changes for each job, sent to every node; none is possible while the control group is down. |
| A token that a server signs, as STS | A new method, a cluster-wide signing secret to rotate, and a third credential field that every tool must carry. |
| **An HMAC chain (macaroon) in the key's ID** | Chosen. No new method, no field in any message, no state. The price is a long ID, and no revocation of one key. |

Only the last was built. `View.Key` returns a synthesized record for a derived ID, so every existing check of grants applies unchanged.

## Decisions

- **A subset check, not an intersection.** A client cannot see its own grants. With an intersection, a mistyped grant would give a key that fails hours later in the job.
  Servers refuse a key whose grant exceeds its parent's, and `DeriveKey` connects once with the new key to learn that. Grants never change, so the result is stable.
- **That refusal follows the proof of the secret.** With the check in `GetSecrets`, anyone who saw a link could probe the parent's prefixes with made-up IDs.
- **A timer on the connection, and a check of each request.** The timer ends long polls and tunnels, and costs nothing for other keys. It is monotonic, so it stops during a suspension,
  and it does not cover a gateway's requests. `Router.Authorize` covers both. A sweep of all connections each second would cost every idle server.
- **No derived key before a node has the cluster's time.** A node that restarts with a slow clock would otherwise accept expired keys. It answers `UNAVAILABLE`. Other keys are not affected.
- **Fair shares go by the root key,** or a loop of derivations would take every slot. Upload ownership, S3 retry identities and read sessions go by the whole ID, so that jobs stay apart.
  The nonce keeps two jobs with equal names apart.
- **The separator `~` is invalid in a stored ID.** So v0.4.0 finds no such key and refuses it, and no stored key can be mistaken for a derived one.
- **A derived key has the highest epoch.** `ExtendRead` hides a deleted bucket's versions from later keys, and no server knows when a key was derived.

## Safety

No log entry changes its meaning: `Caller.key_id` and `owner_key_id` are opaque strings to a shard. Expiry uses a wall clock, but only to refuse a request before it is proposed,
so apply stays deterministic. A connection that closes at the expiry gives its open commit an unknown outcome, as a revocation does.
A child's secret is an HMAC under its parent's, with a label that no handshake proof has. It reveals nothing of the parent's, and any change of the ID changes it.

At 1,000 servers with one down, a derivation costs one handshake and one compact map. It needs any one metadata server, and not the control group.

## Measured

`cpstore dev` with 3 metadata and 8 storage servers, on a 32-core machine with a load average above 100, so these are upper bounds.
One Go client with 8 goroutines, three runs:

| Step | Time |
|---|---|
| Derive 15,000 keys with two grants (IDs of 115 bytes) | 9.8, 7.5, 9.6 s |
| Open a new client with each, and put one byte | 46.9, 13.1, 13.4 s |

On a new cluster, six rounds of 15,000 derivations with one grant took 9 to 18 s each. The metadata servers' resident memory went from 68 MB to 73-77 MB in the first round,
and was 75-77 MB after the sixth.

The AWS CLI, boto3 (also its presigned links of versions 2 and 4), rclone, s5cmd and the v0.4.0 command worked with a derived key.
In a cluster of v0.4.0 that was upgraded role by role, each old server refused a key that had been computed offline.

## Review

A model that had not written the change read it, and tested it on real processes. It found no way to exceed a parent's grants, and confirmed the argument under "Safety".
It found [an outage](bugs/derived-key-needs-control-group.md) and [a cost](bugs/derived-key-check-is-quadratic.md), and two limits of the expiry:

- **A polled time is not the median.** With all three metadata servers 10 minutes behind, and nine right clocks, a gateway served an expired key for 4 to 7 s after each of three
  restarts of the cluster. With two, a metadata server accepted it for about 4 s after one of three restarts.
  Since storage servers poll too, native transfers are affected as well.
  Accepting only the leader's time would make derived keys depend on the control group, so this is a known issue.
- **After a suspension, `Router.Authorize` is right only from the next heartbeat or poll.** Until then the node prefers its stopped monotonic clock to its wall clock. This was read, and not tested.
