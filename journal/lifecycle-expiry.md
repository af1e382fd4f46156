# S3 versioning and expiry

## Problem

Retained versions were reachable only natively, and scratch data had to be deleted by hand. Amazon's lifecycle deletes each key on its own.
A run's files are older than its manifest, so that order would leave every run published but incomplete for a while.

## Where expiry runs

These options were weighed, not built.

| Option | Verdict |
|---|---|
| In each shard's tick, like the retention | A run spans all shards, so a shard cannot order a file after its manifest. It also needs an index by time, which costs every put a row. |
| In the gateways | A cluster need not have one, and they have no leader. |
| A pass with a cursor in the control group | Saves a second listing after a crash, for a new format. Deleted keys are not listed again anyway. |
| **A stateless client in each metadata server** | Chosen. Conditional deletes make repeated and concurrent passes harmless, and the audit log, watches and retention apply unchanged. |

The cost is a listing of the rules' prefixes for each pass: 100 million keys take about 3 hours at the rate limit.
In one short run on a loaded machine, `cpstore dev` expired 50 runs of 1,000 objects within 16 s of the new rule; the limit allows 15 s.

## Why no manifest outlives a file

1. A file is deleted only after a lookup or a delete, later than its listing, found `manifest.json` absent in every directory above it.
   Reading manifests would let unlisted files expire earlier, but one can have 256 MiB.
2. A manifest could still be committed after that lookup, by a `publish` that adopts the files of an old, interrupted one. A second check after the
   deletes could only find the damage. So `publish` rewrites each file that is nearly due. Either that put comes first and the conditional delete fails, or the
   delete comes first and `publish` uploads the file. This needed the last check and the commit to be less than the margin apart, and the rule to
   be in the publisher's map. [Intents and renewals](run-fence.md) have replaced it in v0.4.0.

## Clocks

The pass uses confirmed cluster time, which covers a clock that is ahead. That was not enough: a shard leader that starts with a clock far behind
stamps new objects as old until it is corrected. Such a leader now stamps at least the shard's own estimate of the time.

## Versioning

- The shard exempted every read with a version ID from the range guard. The null version can be overwritten, so it is guarded, as a separate reader.
- DeleteObjects derived one write ID for each key. Two versions of a key in one request would conflict, so the ID now includes the version ID.
- `NextVersionIdMarker` is a sequence, which survives the deletion of its entry. Tools delete each page before they ask for the next.
- Version listings have milliseconds, since rclone names versions by their time.
- The first run of ceph/s3-tests passed 30 of 40 versioning cases. It showed that a conditional delete of an absent version failed a whole
  DeleteObjects call with 404.

## Speed through S3 and the command line

These are single short runs against `cpstore dev` on tmpfs, at a load average of 500 to 900 on 32 cores. They show no gap that needs a fix.

| Operation | Result |
|---|---|
| boto3, median of 300 sequential puts of 64 KiB to one key, two rounds | 8.9 and 7.3 ms without versioning; 9.2 and 6.5 ms with it |
| The same for gets of absent keys | 5.9 and 4.2 ms; 6.3 and 4.3 ms |
| ListObjectVersions of 20,600 versions, 10,000 of them of one key, without parsing the XML | 0.29 s |
| `du` of a prefix with 100,000 files, twice | 0.91 and 0.89 s, as long as `ls --recursive` |
