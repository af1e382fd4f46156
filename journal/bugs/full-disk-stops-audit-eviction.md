# A full disk stopped the eviction of audit records, and so the audited reads

Found by a reviewer (a model) in the code, before the change was released. Once the log's disk was full, the server refused audited reads until an operator freed space. v0.5.0 reused the space of its oldest file.

**Cause.** A [fair eviction](reader-evicts-audit-records.md) copies the protected records before it deletes their file, so it needed space in order to free any.

**Fix.** A stream above half of its limit keeps a reserve file of the size of one full file, and no copy is larger than that. When a write finds the disk full, the writer deletes the reserve,
evicts one file's worth, creates the reserve again and repeats the write. Each copy is still synced before its source is deleted, so no crash loses a protected record.
The early eviction stops at the protected half, so a program that takes all freed space cannot empty the log.

| Rejected | Why |
|---|---|
| Delete without a copy on a full disk | A busy key could again evict the records of the others. |
| Keep the records in memory, delete, and then write them | A crash or another writer in between loses them. |
| Delete only files without protected records | One quiet reader has a record in every file. |

**Cost.** An eighth of `audit_log_size` for each such stream, 128 MiB at most by default. The temporary space falls from five eighths to two. On a full disk, audited reads wait for each eviction, and a batch's first lines can be logged twice.

**Limit.** A disk that fills before the stream has five eighths of its limit still refuses audited reads. v0.5.0 needed seven eighths.

**Tests.** `TestEvictionOnFullDiskRefusesNoReadAndKeepsTheShares` and `TestFullDiskKeepsHalfOfTheStream`; both were seen to fail without the fix.
On a full tmpfs, a log of 16 MiB also took 55 MiB of records without a refusal, and kept all 1,500 records of its quiet keys.

**Review.** A model that had not written the change read it, and found no defect. The manual's `*.jsonl` does not match a reserve file.
