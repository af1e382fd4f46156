# A transient read error of a summary destroyed intact fragments

Suspected by a model from the code, and reproduced with injected errors on a simulated file system. It needs a replay or a rebuild of the index,
a read error of the segment's summary, and a damaged header without a copy. Repair could restore the fragments from other disks.

**Cause.** Recovery removed a summary after any read error, and used the headers. It then punched the fragments that only the summary located.

**Fix.** If the headers leave allocated pages unexplained, the summary is recorded as an [unreadable page](transient-read-error-destroys-data.md). It and those pages are kept,
and an opening that can read it rebuilds the index. The scrubber keeps the summary of a segment with such a record.

**Safety.** That of unreadable pages. An unreadable summary is removed only if the index has every fragment of its segment, and is written again from the index.
A removal resurrects nothing: a summary records no deletes, so holes and the delete log decide with and without it.

**Cost.** If the error is permanent, that segment's file stays.

**Test.** `TestTransientSummaryErrorDuringRebuildDestroysNoFragment`.
