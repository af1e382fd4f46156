# polars and the Ruby SDK truncated an object that had grown

Found by the tester of S3 versioning and grants, a model. Both learn the size with a HEAD, and delivered 12 of the new version's 16 MB.

**Cause.** The range guard took their range from 0 for an opening request.

**Fix for polars.** Its ranges continue. In a trace of scans of CSV, Parquet, IPC and NDJSON, each range from 0 followed a HEAD, except
`bytes=0-0`, which replaces a failed HEAD and so still opens the key. An overwrite between the HEAD and that range now fails the scan.

**Open for Ruby.** `download_file` of `aws-sdk-s3` 1.117 calls the same client as any program, with no product of its own:

| Calls | Requests | Right answer to the last |
|---|---|---|
| `download_file` | HEAD; an overwrite; a range from 0 | 412 |
| `head_object`, and after the overwrite `get_object` with that range | HEAD; an overwrite; a range from 0 | 206 |

**Tests.** `TestOnlyProbeOfPolarsReopensKey`, and the known issue `s3/polars_and_ruby_truncated_download`.
