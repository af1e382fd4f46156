# Ranges with `versionId=null` mixed two versions after a plain HEAD

A lead of a model, reproduced in a bucket with suspended versioning: HEAD returns the ID `null`, and a later range with that ID got 206 after an overwrite.

**Cause.** Requests that name the null version have a session of their own, which a plain HEAD does not open.

**Fix.** A continuation without that session uses the reader's session of the key, unless that holds a later version, or none.

**Rejected, not built.** A copy of the session would go on refusing after the client's next plain HEAD.

**Safety.** A reader that has opened the null version by name is treated as before. A continuation never moves a session to other content,
so sharing one cannot reopen the key. A reader that has opened a later version still reads a noncurrent null version.

**Cost.** As for plain ranges, a reader that opened an earlier content and sends only a later range gets 412 until it sends a HEAD.

**Test.** `TestRangeOfNullVersionContinuesPlainHead`.
