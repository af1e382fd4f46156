# New pyarrow scans got 412 long after an overwrite

Found by a tester of S3 tools, a model. A process read 40 files by name, and all were overwritten. Then 16 new scans of the directory in a row got 412, with no concurrent writer.

**Cause.** A listing does not reopen a key that a HEAD has opened, since a file may still be open. It marks the session, and only a refusal lets the next listing reopen it. A scan ends at its first error.

**Decision.** The refusal stays, since each rule that serves the scan also serves an open file. A `dataset` of listed paths sends HEADs, and succeeded at its first try.

## The fix that was withdrawn

Commit a1f70f56 let a range open a marked session if it looked like the start of a scan: the whole object, at most its last 256 KiB, or whole blocks of 4 KiB from offset 0.
Another tester, a model, ran pyarrow 25 with default settings. In each row a file is open, another client overwrites it, and the process then lists its directory.
v0.4.0 refused every row, and so did that commit without the listing.

| Use | Next range | Result, without an error |
|---|---|---|
| `read_csv` of an open stream; the file grows | its first MiB | 300,000 of the 400,000 new rows |
| A stream in reads of 1 MiB; equal size | its last 148 KiB | 87,381 old and 12,619 new rows |
| A stream in reads of 64 KiB; equal size | its last 64 KiB, exactly a footer's range | 192 KiB of old and 64 KiB of new bytes |
| A `ParquetFile`, and the listing is that of a scan; equal size | the second row group, after the scan's footer | row groups of both versions |

| Other option | Verdict |
|---|---|
| Only the whole object or its last 64 KiB opens | Not tried: the third and fourth rows remain |
| Only a range that ends at a changed size opens | Not tried: scans of CSV files and of equal sizes still fail, and a served scan still lets an open file continue |
| Every listing reopens its keys, or every listing after one refusal | Not tried: the listing lets an open file continue |

The fourth row refutes any such rule. The scan needs ranges in the middle of the file, and those of the open file are the same requests.
The refusal does not end that case either: a repeated scan reopens the key, as any second process does.

## What remains of the rule

A listing also marks a session [that may have been lost](listing-hides-lost-session.md). A full table presumes that for every new reader of an overwritten key. So the rule still opens a session with that mark alone,
as if the listing had opened it. v0.4.0 served every range there, so this admits no wrong answer that it refused.

| Failed scans of 40 rewritten files, one run each | After reads by name | After a restart of the only metadata server |
|---|---|---|
| v0.4.0 | 16 | 0 |
| The rule for every mark | 0 | 0 |
| No rule | 17 | 19 |
| The rule for a presumed loss, chosen | 19 | 0 |

**Safety.** Only the listing that presumes a loss sets `IsLossPresumed`. An open clears the mark, and the next mark then lacks the flag. A replica of v0.4.0 drops the flag, which adds refusals. It costs no message.

**Tests.** `TestListingLetsNoRangeOfOpenFileContinueInOtherVersion` and `TestScanStartsInListedContentAfterLostSession`, each with a mutant.
For the remaining case, `TestKnownIssueLostSessionLetsLastRangeOfPyarrowContinueInOtherVersion`.
