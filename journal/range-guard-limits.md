# The limits of the range guard, and why its rules are frozen

The [range guard](read-sessions.md) infers downloads from requests that name none. Each tester found another sequence, and each fix added a rule.
This entry takes every remaining [wrong result of an S3 tool](../docs/s3-consistency.md#cases-that-remain), and asks whether a server could prevent it.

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

The row of delta-rs has a third answer, which is safe in both situations: an error other than 412 if the key already has the request's bytes. It was not built.
Every racer for a lock with equal content, and every repeated `--no-overwrite` of an unchanged file, would then fail instead of learning that the key exists.

### The retry of a small object

The sequence HEAD, GET; W; GET also comes from two downloads, if the program gives the transfer manager the size for the second one, which then sends no HEAD. With
`aws s3`, the sequence is HEAD, HEAD, GET; W; GET: two processes download a manifest, or the second was killed and the first retries. Refusing both
is what the guard does above 256 KiB. Below, it would fail most downloads of a manifest with many writers, and a body of that size is seldom cut. So the threshold is a choice between the two errors.

## Cases with another reason

Here the server can know what happened. It is not true that it cannot tell the situations apart.

**`aws s3 sync` keeps an outdated copy** (`s3/sync_misses_overwrite_during_copy`). The tool compares only the sizes and dates of two listings. A copy B of A reads
at time 1 and commits at time 4. A is overwritten with the same size at time 2, and a mirror C of B's earlier content is written at time 3. Then B is listed:

| The listing is for | The date of B that gives the right result |
|---|---|
| `aws s3 sync A B` | before 2 |
| `aws s3 sync B C` | after 3 |

The two requests are equal, so no date is right. The server could instead refuse the completion if A has changed. That needs A's name in a part, whose attributes have 160 bytes,
and for an exact check a commit across two shards. It would still miss an overwrite just after the commit, since the tool skips equal dates and S3's have whole seconds.
The guard or `If-Match` already refuses each part after the overwrite, so the check would only shorten the window from the last part and the completion to that second. It was not built.

**bcftools omits records** (`s3/bcftools_loses_records`). The guard detects this overwrite, and bcftools prints the error and exits with 0. It did so
[for every status and every cut response](bugs/tools-mishandle-refused-range.md) that was tried. Only the old bytes would give a right result. The server would have to keep each replaced version for an hour, and answer a GET
with a version that an acknowledged write has replaced. That gives up the linearizability of a key, on which pollers and locks depend, for one tool's exit code.

**`mc cp --attr K K` restores the version of its HEAD** (`s3/mc_self_copy_restores_old_version`). Its copy names that version, as a restoration does, and the overwritten put stays a noncurrent version.
In traces, the two differ only in an earlier request: `mc cp --version-id` sends its first HEAD with the ID. So a new kind of session could separate them, until a second mc sends such a HEAD.
Both then send a HEAD of the key, so treating the copy as a continuation would refuse an overwrite after that HEAD, but not one between the two HEADs of `--attr`.
It would also refuse `mc cp --rewind`, which sends no HEAD, for a reader that has opened earlier content.
Neither was built: the request is answered as written, and no data is destroyed. See [the entry](bugs/mc-self-copy-lost-write.md).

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
