# A mirror to S3 failed on a slow link, or with 1,024 descriptors

Found by a tester (a model). A run of 3,000 files of 20 kB exited with 6 or 4 at 3 to 5 Mbit/s, and with 6 under `ulimit -n 1024`. The command could also list copied keys as not mirrored.

**Cause.** The mirror sent up to 1,024 requests at once, each on its own connection, whatever the link or the limit. And the failure of a file's own batch stayed in the report after its run had copied the file.

**Fix.** The requests use the window that the stripes of a run already had, now `admission.TransferWindow`. It starts at 16, grows while they take under 3 s, and is at most a quarter of the descriptor limit.
Keys that lost a race or met an outage are compared once more before the report.

**Cost.** A mirror needs two or three round trips to reach 1,024 requests. A store that takes over 3 s for every request gets 16 at once.

**Tests.** `TestRequestsToS3StoreFollowItsRate` and `TestFileThatItsRunHasCopiedIsNoProblem` failed without the fix. Both cases of the tester's script pass.
