# The limits of the range guard, and why its rules are frozen

The [range guard](read-sessions.md) infers downloads from requests that name none. Each tester found another sequence, and each fix added a rule.
This entry takes every remaining [wrong result of an S3 tool](../docs/reference/s3-consistency.md#cases-that-remain), and asks whether a server could prevent it.

**Decision.** The guard gets no further rule for a tool. A change must fix a violation of its stated rules, or refute an argument below.
The exact protections are a version ID, `If-Match` and immutable content.

## Form of an argument

A server sees requests, their order and their connections. An argument is one request sequence with two situations that produce it. The first needs a refusal of the
last request, and in the second the request is correct and Amazon S3 serves it. Any server answers both alike. It can refuse both, so each row also says what that would break.

All requests of a row have one access key, address and `User-Agent`. `W` is another client's acknowledged overwrite, and R0, R1 are ranges. Connections separate nothing:
tools open new ones in mid-download, and load balancers pool them. Invocation IDs name one request, not a download. "Traced" means that both situations were run
with the real tool, and their requests compared. Otherwise the first was run or replayed, and the second is constructed from the tool's interface.

## Two situations with the same requests

| Case and test | Requests | The last must be refused | The last must be served | Refusing both would fail |
|---|---|---|---|---|
| Two processes. `known/two_processes_mix_ranges`; boto3's `copy` likewise, with UploadPartCopy as its ranges | HEAD, R0; W; HEAD, R0, R1 | A sent the first two and R1. B sent the second HEAD and R0, and is slow | A was killed after R0. B sent the rest | the rerun of any interrupted download |
| rclone without checksums. `s3/rclone_listing_reopens_key` | listing, R0; W; listing, R1 | Job B listed to read another key, and R1 is A's | A was killed. B copies the key, and its R1 overtook its R0 | the same |
| pyarrow's `read_table`. `s3/parquet_read_mixes_versions` | HEAD, footer; W; HEAD, `bytes=4-104` | One call opens the file twice, and keeps the first footer | One process ran `read_metadata`. After W, another calls `open_input_file` and `read_at` | every read by name after an overwrite whose offsets come from elsewhere, such as a dataset's `_metadata` |
| pyarrow after a lost session, traced without the loss. `TestKnownIssueLostSessionLetsLastRangeOfPyarrowContinueInOtherVersion` | HEAD, R0; the loss; W of equal size; listing, the last 64 KiB | The open file reads its last range, and the listing was for another purpose | The first process ended. A new one scans the directory, and reads the footer | [every scan of a rewritten dataset on a cluster that evicts sessions](bugs/dataset-scan-refused-after-overwrite.md), once for each file |
| zarr. `s3/zarr_shard_read_mixes_versions` | `bytes=-68`; W; `bytes=0-20` | The offset is from the old index | One program on s3fs read a trailer. After W, another reads a header | that header read for an hour: it sends no HEAD that would end the refusal |
| An opening request in mid-read, as of htslib; the same test | R0, R1; W; R0 | The reader seeks back to offset 0 | A new process starts | every new process |
| mc, traced. `s3/mc_truncated_download` | HEAD; W; GET | `mc cp` cuts the body to the old size | `mc stat --no-list`, and after W `mc get` | `mc get` for an hour |
| `mc mv`, traced. `s3/mc_listing_lets_move_delete_source` | HEAD; W; GET; listing; DeleteObjects | `mc mv` truncated its copy, and `mc ls --recursive` sent the listing | `mc cp`, and then `mc rm --recursive` | that `mc rm` for an hour |
| Ruby, and s3fs with another chunk size. `s3/polars_and_ruby_truncated_download` | HEAD; W; a range from 0 | `download_file` plans with the old size | `head_object`, and after W `get_object` with that range | that `get_object` for an hour |
| A retry of s5cmd. `s3/retried_get_mixes_versions` | HEAD, R0; W; R0 | A proxy cut the first body after the gateway had sent it, and the retry keeps the old tail | A program on the same SDK downloads twice; its downloader needs no HEAD | that download for an hour |
| A retry of `aws s3` or boto3, up to 256 KiB. `TestKnownIssueRepeatedGetOfSmallObjectReturnsOtherVersion` | HEAD, GET; W; GET | A proxy cut the first body, and the tool repeats the GET into the same file | Two downloads; see [below](#the-retry-of-a-small-object) | most downloads of a manifest with many writers |
| s3fs with a cached listing. `s3/s3fs_uses_listed_size_after_head` | listing; W; HEAD; ranges up to the old size | `info(refresh=True)`, and `cat_file` with the listed size | One process listed. After W, another calls `info`, and `cat_file` with an `end` | every new process that starts with a HEAD, since the first range is the same for a whole read |
| An append through s3fs-fuse, traced. `s3/s3fs_fuse_append_uses_old_size` | HEAD; W; HEAD, HEAD, `bytes=0-999`, `bytes=1002-1499`, PUT | `echo x >> F` writes at the cached size of 1,000 | `dd conv=notrunc` of two bytes at offset 1,000 | writes in place |
| `touch` through s3fs-fuse 1.90, traced. `s3/s3fs_fuse_touch_zeroes_tail` | HEAD, HEAD; W from 26 to 32 MiB; HEAD, a new upload, a copy of 26 MiB, a part of 6 MiB of zeros, the completion | `touch` of the open file | `dd if=/dev/zero bs=1M seek=26 count=6 conv=notrunc` on it | that write |
| A late open. `known/late_open_with_equal_date` | HEAD, R0; W; a HEAD with the first one's signature; R1 | The network delayed a HEAD that the reader abandoned, and its FIN is still in transit | A new read in the same second, or with the same presigned URL | 43 of 50 reads of pyarrow that [each followed an overwrite](bugs/retransmitted-open-reopens-key.md) |
| A pause of an hour. `TestKnownIssueReaderContinuesInOtherVersionAfterIdleTimeout` | HEAD; W; an hour; R1 | The download resumes | A program reads only that range, with a current index | that program for ever. A longer timeout only moves the limit |
| A delayed write. `s3/abandoned_put_replaces_later_put` | PUT B, signed at t + 1; PUT A, signed at t | A's client gave up, then sent B, and A was delayed in a proxy | A was sent after B's response, by a host whose clock is behind, or with a presigned URL | writes of correct clients: S3 allows 15 minutes of skew |
| delta-rs. `s3/delta_append_applied_twice` | PUT with `If-None-Match: *`; the same bytes again | Here the answers are reversed. A retry after a lost response needs 200 | Two processes race for a lock with equal content, and the second needs 412 | Serving both gives a lock two holders. A request without an ID differs in nothing else, within one second not even in its signature |
| pyarrow's `copy_files`. `s3/pyarrow_commits_partial_copy` | a range that gets 412; the commit of another key | It closes its output after the failed read | A program catches the error, and writes a report | that write. The destination may also be another cluster |

The reverse case is a needless refusal, `s3/s3fs_fuse_truncation_is_refused`. [In traces](bugs/s3fs-fuse-chmod-truncates.md), `ftruncate` followed by `fchmod` in s3fs-fuse 1.97 sends
the same self-copy of a prefix as `chmod` with an outdated size. The gateway refuses both, since serving both loses data.
It also refuses both situations of pyarrow's listing if the session is not lost, since serving both [gave wrong rows](bugs/dataset-scan-refused-after-overwrite.md).

### The retry of a small object

The sequence HEAD, GET; W; GET also comes from two downloads, if the program gives the transfer manager the size for the second one, which then sends no HEAD. With
`aws s3`, the sequence is HEAD, HEAD, GET; W; GET: two processes download a manifest, or the second was killed and the first retries. Refusing both
is what the guard does above 256 KiB. Below, it would fail most downloads of a manifest with many writers, and a body of that size is seldom cut. So the threshold is a choice between the two errors.

## Fixes that were tried for four tools

For these, the server has more evidence than in the table. Except for mc, each fix was put into a relay between the real tool and a cluster of processes. For mc, the tool's requests were traced.
None was kept, because each misses the same wrong result, causes another, or fails a correct program.

### delta-rs commits an append twice

deltalake 1.5.0 repeats its `PUT` with `If-None-Match: *` under the same signature, which covers the access key, the second, the key and the body. So the narrowest fix recognizes a request for an entry
of `_delta_log/` that equals the one that committed. But **two racing processes send equal requests too**: an entry has no random ID, and its time has only milliseconds. In each race, two processes commit at the same instant.

| Answer to the equal request | Lost response | Racers that set a table property to one value | Racers that append the same data file |
|---|---|---|---|
| 412, as now | the change feed has the row twice | one gets a conflict, in 40 of 40 | both commit, in 20 of 20 |
| 200 | right | **both succeed** with one entry, in 39 of 40 | both succeed, in 3 of 20 **with one entry for two commits** |
| 400 | an error | not measured | **one fails with `OSError`**, in 9 of 20 |

The races for a property compared only the bodies. With 200, two increments of a counter in a property both succeed and add one. Limiting either answer to entries that add a file leaves the last column.
Both answers also break the documented rule that the loser of a condition gets 412.

### bcftools omits records

The guard detects the overwrite, but bcftools 1.16 exits with 0 for a compressed VCF, [after every status and every cut response](bugs/tools-mishandle-refused-range.md). The one answer left is the version that
the reader has opened, in place of the 412. htslib always opens a key first, so that is no stale read. But it reads the index **after** it has opened the data:

| Requests | Tool | With 412 | With the opened version |
|---|---|---|---|
| GET data, GET index, a range; W of both; a range | bcftools, BCF | exit code 9 | all 150 records |
| | samtools | exit code 1 | all 156 records |
| GET data; W of both; GET index, a range | bcftools, BCF | exit code 9 | **no record, no message, exit code 0** |
| | samtools | exit code 1 | **no record, no message, exit code 0** |

The new index points into the old data. Both tools have htslib's `User-Agent`, so the fix trades a printed error of one for silent wrong answers of both. Pinning the index too would need a snapshot
of keys that the reader has not named yet, and the old index may already be gone or the new one not yet written.

### `aws s3 sync` keeps an outdated copy

The tool compares only the sizes and dates of two listings. The fix refuses the completion of a copy if its source has changed. With AWS CLI 2.36 and an overwrite of equal size:

| The overwrite comes | The first sync fails | A later sync leaves the old content |
|---|---|---|
| between the last part and the check | 5 of 5 | 0 of 5 |
| between the check and the commit | 0 of 5 | **5 of 5** |
| after the sync has exited, in the second of its commit | 0 of 5 | **5 of 5** |

The guard already refuses each part after an overwrite, so the check removes only the time of the last part from a window that stays up to a second long. The second row needs a commit across two shards.
The third needs finer dates than S3's: with milliseconds in listings, `sync --exact-timestamps` downloaded an unchanged file in 3 of 3 runs instead of 1. Two shards' clocks would not order the writes that finely either.

Nor is an earlier date right. A copy B of A reads at time 1 and commits at time 4. A is overwritten at time 2, and a mirror C of B's earlier content is written at time 3.
`aws s3 sync A B` then needs a date of B before 2, and `aws s3 sync B C` one after 3. Their listings of B are equal.

### `mc cp --attr K K` restores the version of its HEAD

These are the requests of mc 2025-08-13. The copy has the same headers in all three rows.

| Command, with `--attr` | Requests | The copy of version V must be |
|---|---|---|
| `mc cp K K` | HEAD, HEAD; W; the copy | refused |
| `mc cp --version-id V K K` | HEAD of V, HEAD, the copy | served |
| `mc cp --rewind 2s K K` | two listings of versions, the copy | served |

| Fix | Sequence that defeats it |
|---|---|
| Treat the copy as a continuation of the last HEAD | It misses HEAD; W; HEAD, the copy. It refuses `mc stat K`; W; `mc cp --rewind` |
| Serve the copy only after a HEAD of V or a listing of versions | HEAD, HEAD; W; HEAD of V, HEAD; the copy. Either two `mc stat --no-list` precede a restoration, or they run, one with `--version-id`, while `mc cp --attr` is between its HEADs and its copy |

The second fix ends the case of a single process, and leaves that of two, like the first row of the first table. Unlike the other fixes of this section, it was [built later](bugs/mc-self-copy-after-overwrite.md).
If its session is lost, the gateway refuses a restoration. The overwritten put stays a noncurrent version, so [no data is destroyed](bugs/mc-self-copy-lost-write.md).

## Review

A model that had not written this has checked each row's two situations, and the four attempts, without running the tools. It found no refuted row. Each shows that a server must either miss the wrong result or refuse
a correct request. The delayed write's second situation needs two clocks behind one address, or a presigned URL. A refusal could therefore narrow that case,
but not for a later write of another client or in the same second.

## Lost sessions were no such cases

Three known issues needed an eviction, a restart of several metadata servers or a recovery. Their entries argued that the reader then looks like a new one. But the
server had known the difference, and it knows that it may have forgotten it. They are fixed by one rule: **a session that may be lost counts as one with other content, if the key has had other content within the hour.**

| Gap | What was missing |
|---|---|
| [A delete and a new put](bugs/lost-session-misses-recreated-key.md) | The shard forgot a deleted key's content |
| [A listing in mid-read](bugs/listing-hides-lost-session.md); the wait of s3fs-fuse; an abandoned open | Listings and opens did not ask whether a session was lost |
| [A repeated GET of an object that has shrunk](bugs/retried-get-after-lost-session.md) | It was exempt if the loss followed the change, or came with a recovery |

The price is needless refusals after a loss. Avoiding those too needs sessions that are never lost: a log entry for each open, 150,000 a second at the fleet's peak, and no reads on a full metadata disk.
One gap needs that as well. The signed date of a reader's latest open is lost with its session, so after a loss every late open is like one with an equal date, and only its connection's close reveals it.

## The package and its messages

The guard was 10 of the 24 fields of a lookup, methods of the metadata server, and a value in the context with two callbacks. It is now package `rangeguard` with one type,
the messages `GuardedLookup` and `GuardedListing`, and explicit arguments and results in the client.

The messages keep the numbers of the fields that they replace. So the form of v0.4.0 is their encoding, appended to the request: a gateway sends that below revision 4,
and a server decodes it from the request's unknown fields. Keeping the old fields beside the message would have needed a conversion of each, in both directions.

**Cost at 1,000 servers with one down.** Nothing depends on the number of storage servers. Exchanges need a majority of one shard's replicas, as before.
