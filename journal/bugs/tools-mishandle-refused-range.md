# bcftools and pyarrow mishandle a refused range (open)

Found by the tester of S3 tools, a model.

## bcftools omits records

After an overwrite during `bcftools view -r` (1.16), it printed errors and 50 of 150 records, and exited with 0. samtools and tabix fail.

**Cause.** bcftools takes a failed seek for the end of a region.

**Tried.** A relay gave each of these answers from the second range on. Every run exited with 0 and 50 records.

- Status 403, 404, 412, 416, 500 or 503.
- A connection that is closed without a response.
- Status 206 with a body that is cut after 0 bytes or 1 byte, or that holds only zeros.

So no failure reaches the exit code. The only other answers are the new version, which mixes versions, and the old one, which
[gave silent wrong answers with a new index](../range-guard-limits.md#bcftools-omits-records). For a BCF file, bcftools exits with 9.

## pyarrow commits a partial copy

`copy_files` between two S3 file systems raised an error at the 412, but committed 1 of 4 MiB at the destination.

**Cause.** It closes its output stream after a failed read, which commits the upload.

**No fix in the gateway.** The upload names no source, and the destination may be another cluster. A program that catches the error and
writes a report sends the same sequence: a refused range, then the commit of another key, which must succeed.

**Tests.** The known issues `s3/bcftools_loses_records` and `s3/pyarrow_commits_partial_copy`.
