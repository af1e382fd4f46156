# A transient read error during recovery destroyed intact data

Suspected by a model from the code, and reproduced with injected errors on a simulated file system.

**Cause.** A storage server took a page with `EIO` for zeros if `FORMAT` was readable afterwards. Recovery then took the page's fragments for torn or deleted, and punched them.
A metadata salvage whose read failed after a replica's scan excised the rows that it had copied, although it had emptied their source tables.

**Fix.** No count of retries proves that an error is permanent, so both keep the bytes.

- The index records each unreadable page that no indexed fragment uses. Each opening reads these again, and rebuilds the index if one is readable.
- The salvage links the copied tables into the directory that it [retains](salvage-destroys-every-replica.md).

**Safety.** No unverified fragment or partial replica is served, as before. In a segment with a recorded page, only the locations of deleted or moved fragments are punched.
It is not unlinked, and gets no summary, which would hide the fragments from a rebuild. The record is in the checkpoint that passes the segment; without that checkpoint, the segment is
replayed again. A fragment that was deleted while it was absent returns unconfirmed, as after any rebuild. The salvage's links are durable before the excision.

**Cost.** The fragments are absent until repair or the next opening, which costs a rebuild. A permanent bad sector keeps its segment's file, and all of that file's space where holes
free none. Earlier releases ignore the record.

**Tests.** `TestTransientReadErrorDuringRecoveryDestroysNoFragment`, `TestPermanentBadSectorCausesNoRebuild`, `TestTransientReadErrorDuringCopyDestroysNoRow`.
