# A mirror to S3 failed on a slow link, or with 1,024 descriptors

Found by a tester (a model). A run of 3,000 files of 20 kB exited with 6 or 4 at 3 to 5 Mbit/s, and with 6 under `ulimit -n 1024`. The command could also list copied keys as not mirrored.

**Cause.** The mirror sent up to 1,024 requests at once, each on its own connection, whatever the link or the limit. And the failure of a file's own batch stayed in the report after its run had copied the file.

**Fix.** The requests use the window that the stripes of a run already had, now `admission.TransferWindow`. It starts at 16, grows while they take under 3 s, and is at most a quarter of the descriptor limit.
Keys that lost a race or met an outage are compared once more before the report.

**Cost.** A mirror needs two or three round trips to reach 1,024 requests. A store that takes over 3 s for every HTTP request gets 16 at once.

**Tests.** `TestRequestsToS3StoreFollowItsRate` and `TestFileThatItsRunHasCopiedIsNoProblem` failed without the fix. Both cases of the tester's script pass.

**Review.** A model that had not written the change found that a whole copy had to take under 3 s. One with several requests or a large body never did on a distant link, so the window stayed at 16.
The 3 s now apply to each HTTP request, after the time of its body at 100 KiB/s. Behind a delaying proxy, on real processes:

| Run | Before the window | With it | After the review |
|---|---|---|---|
| 200 files of 900 kB, 200 ms, 250 kB/s for each connection | 15 s | 41 s | 15 s |
| 400 files of 5 kB, 700 ms, `--delete-after` | 20 s | 54 s | 28 s |

The window's start remains: 6,000 files of 5 kB took equally long on loopback, 9 and 12 s instead of 8 and 10 at 150 ms, and 50 and 53 s instead of 38 and 40 at 1,500 ms.
The model saw `TestRequestsToDistantS3StoreGrowInNumber` fail without that change. The tester's slow link still passes, also with `--delete-after`, and with files of 500 kB at 20 Mbit/s. No second model has read that change.

A second model read that change, and found no defect. It copied 300 files of 900 kB over a simulated shared link of 0.25 to 8 MiB/s. Each copy took equally long with and without the change, and repeated no put.

**Limit.** The window counts requests, not bytes, and a run's prompt lookups widen it before its puts. At 0.25 MiB/s, the slowest of those puts took 12 minutes, and 9 without that change.
Each kept making progress. A link with large buffers could instead exceed the timeout of the response; that was not tested.
