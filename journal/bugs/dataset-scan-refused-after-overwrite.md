# New pyarrow scans got 412 long after an overwrite

Found by a tester of S3 tools, a model. A process read 40 files by name, and all were overwritten. Then 16 new scans of the directory in a row got 412, with no concurrent writer.

**Cause.** A listing does not reopen a key that a HEAD has opened, since a file may still be open. It marks the session, and only a refusal lets the next listing reopen it. A scan ends at its first error.

| Option | Verdict |
|---|---|
| Every listing of the C++ SDK reopens its keys, as for `aws s3` | Not tried: any listing in mid-read would let an open file continue in the new version |
| One refusal lets the next listing reopen all keys | Not tried: it needs state for each reader across shards, and the first scan still fails |
| A range that starts a read opens the listed content | Chosen. The first scan succeeds |

**Fix.** A range opens a marked session if the key still has the listed content, and the range is the whole object, at most its last 256 KiB, or whole blocks of 4 KiB from offset 0.
A range that was planned with another size ends elsewhere, and stays refused. rclone, whose ranges arrive in any order, and s3fs, which caches sizes, are excluded.

**Safety.** The session does not move to other content, so a late request reopens nothing that the reader's listing has not shown.

**Cost.** This admits a wrong answer that v0.4.0 refused: a file is open, it is overwritten, the same reader lists it, and the file's next range has one of those forms.
[A new scan sends the same requests](../range-guard-limits.md).

**Tests.** `TestScanOfPyarrowOpensKeyThatItOnceReadByName`, and for the cost `TestKnownIssueListingLetsLastRangeOfPyarrowContinueInOtherVersion`.
