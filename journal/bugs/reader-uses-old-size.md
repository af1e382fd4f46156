# A reader kept an old size although it had reopened the key

Found by the tester of S3 tools, a model.

| Tool | Requests | Result |
|---|---|---|
| s3fs for Python | a listing; an overwrite; `cat_file` of 4 bytes; `cat_file` | 60 MiB of a version of 70 or 55 MiB, and no error |
| `mc mv` | HEAD; an overwrite; GET; delete | 100,000 of 150,000 bytes, the source deleted, and exit code 0 |
| Raw requests, as pyarrow | HEAD of A; a put of B; a listing; a put of A; a range with B's size | 206 |

**Cause.** A session held one content, and any open replaced it. But s3fs and mc keep the size of an earlier request, and pyarrow takes one from a listing
that does not reopen the key.

**Fix.** Three requests move the session to the new content with the mark `MayUseOldSize`: a range of s3fs other than its chunk, a GET of mc, and such a listing.
While it is set, the guard refuses the ranges that depend on a size, and mc's delete. An open that shows the size clears it. `mc rm` sends a HEAD or a listing
first, so it is not refused.

**Safety.** The mark is replicated with the session before the reply. A higher version wins as before, and within one version the cleared mark wins, so copies merge
in any order. A continuation in equal bytes keeps it. A leader with the mark asks a majority before it refuses. Moving the session at a listing serves nothing new:
every range of those readers depends on a size, so it is refused in the listed content by the mark, and in any other by the comparison. That move needs revision 3, because older servers
drop the mark. Clearing is deferred like a reopen, so an abandoned HEAD does not clear it. The row is read and confirmed as before.

**Cost.** A lookup for each key that mc deletes. mc's listings start sessions, of small objects too. A delete by mc without a HEAD or a listing is refused
after an `mc get` that found new content.

**Open.** mc [still truncates](mc-truncated-download.md) its copy, also in another store; only the source is now kept. mc prints the refusal, but exits with 0. The check and the delete are not atomic: as on any
S3 store, `mv` deletes a version that is stored after its GET. A HEAD or a whole GET by s3fs clears the mark even if its cached listing stays, which is the sequence of
[a second process](two-processes-mix-ranges.md). If the mark survived a HEAD, a new process that starts with one would be refused.

**Tests.** `TestShortRangeDoesNotValidateCachedSizeOfS3fs`, `TestMoveOfMcKeepsSourceThatChangedBeforeGet`, `TestListedSizeIsNotUsedInRestoredContent`.
The known issue `s3/s3fs_uses_listed_size_after_head` gets 51 of 52 MiB after such a HEAD, and a refusal without it.
