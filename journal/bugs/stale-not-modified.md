# If-Modified-Since got 304 for changed content

Found by the tester of the S3 gateway, a model. A poller missed an overwrite in the second of its `Last-Modified`, and the return of an older version.

**Cause.** The date has whole seconds, and a promoted version keeps its time.

**Fix.** From revision 3, a version records an [upper bound](../../docs/internals/formats/shard.md#earlier-contents) of the dates of the key's other
contents. A date up to that bound gets 200. For an absent key the bound is the newest time of any version that the shard has removed.

**Safety.** The bound is at least the time and the bound of the replaced version, so by induction it covers all earlier versions. It is
dropped only if it is before the version's own second, where the ordinary comparison gives 200. It depends only on the log.

**Cost.** Two optional fields in a row, and a write of the shard's state with some deletes. A poller that repeats the `Last-Modified` of such a version
gets 200 until the next write. `If-Unmodified-Since` is unchanged: the same bound would refuse the version's own date for good.

**Rejected.** Never answering 304 for an equal date, which would disable the header. Renewing the time of a promoted version, which would move it in the history.

**Tests.** `TestChangedContentIsNeverNotModified`.
