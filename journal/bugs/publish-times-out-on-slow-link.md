# `publish` timed out on a link of 7 MB/s

Found by the tester of runs, a model.

**Symptom.** A run of large files could not be published over a link on which one `put` of each file succeeded.

**Cause.** Each file started with its own three stripes in flight. The files shared the link, so each stripe exceeded its timeout.

**Fix.** All transfers of one run share a window of stripe bytes. It starts at the 72 MiB of a single put, and grows by the size of each stripe that completes promptly.
A stripe's timeout starts once it has room. Reads of a run use the same window.

**Cost.** A run needs a few round trips to reach its full rate. A [later fix](run-window-never-shrinks.md) lets the window shrink.

**Tests.** `TestPublishOfLargeFilesSucceedsOnASlowLink` fails without the window.
