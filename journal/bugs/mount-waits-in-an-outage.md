# A mount's jobs waited in turn, survived SIGKILL, and lost their directories

Found by testers, which were models. In an outage, the nth job that opened one path or read one page failed after n timeouts. A killed job stayed until a timeout.
On Linux 6.1, a failed lookup made `getcwd` fail with `ENOENT`, and detached the mounts below that directory.

| Cause | Fix |
|---|---|
| `Read` did not check for a fatal signal | It does. The read has its own buffer, since it may outlast the request |
| For an uncached name, the kernel sends one LOOKUP. Other threads sleep uninterruptibly in `d_alloc_parallel`, and each repeats a failure | After 1 s the LOOKUP is deferred, as below. Each thread then waits in a request of its own, with its own timeout |
| Each thread that waits for a page repeats a failed READ | For 0.5 s after the second consecutive timeout of a page, its reads fail at once |
| `fuse_dentry_revalidate` takes each error but `EINTR` and `ENOMEM` for a removal | The reply repeats the cached directory without timeouts, and its next GETATTR gets `EIO`. Linux 7.3 keeps the name by itself, and gets the error directly |

**The deferral.** The mount invalidates the parent's attributes and replies `ESTALE`. `filename_lookup` and `do_filp_open` then repeat the walk once. With `default_permissions`, `fuse_permission` sends a GETATTR
for each directory whose attributes have expired, and returns its error. That request holds no lock, and waits for the thread's lookup. Only `EIO` or `EINTR` is passed on: after any other result the kernel sends a new LOOKUP,
so no answer is older than the guarantees allow. While a directory has such threads, its attributes have no timeout. The invalidation raises `attr_version`, so the kernel discards earlier replies.

A thread is not deferred for 10 s after any `ESTALE`, not counting its time in lookups, since it may be in its only retry. Nor is a name that has a node, whose revalidations are concurrent anyway.
Such a LOOKUP waits as before, so threads behind it can still be delayed by one timeout for each thread in that state.

**Rejected.** Failing a name's next lookups at once would give a late job less than its timeout. That remains so for a page: nothing shows since when a thread has waited for its lock.
A placeholder node would give `O_PATH` and links wrong answers. `EINTR` for a revalidation would make programs loop.

**Why the side effects stay.** v0.5.0 had neither the `ESTALE` of a slow lookup nor the early `EIO` of a page. But the last of 64 jobs then failed after 32 minutes, and could not be killed, which is worse.
No simpler mechanism was found. These options were reasoned, and not built:

| Option | Why not |
|---|---|
| `ECHILD` in place of `ESTALE`, which has a retry of its own | A race in the kernel's lockless walk uses that retry, and a plain `open` would then fail. `mkdir` repeats neither |
| Defer only while another thread waits | Such a thread may have sent no request |
| No deferral for the calls that create a name | Only `/proc/PID/syscall` identifies them, which needs the right to trace the job. On a read-only mount they fail anyway |
| A third attempt for a page | It moves the early failure to the jobs that arrive during that attempt |

**Cost.** A lookup of over 1 s is followed by a second walk of its path. Each READ is copied once more. The [reference](../../docs/reference/mount.md#errors) lists the calls that the kernel does not repeat or check.

**Tests.** `TestWaitingJobsCanBeKilled`, `TestThreadsWaitConcurrentlyForOneName`, `TestRepeatedWalkIsNotDeferredAgain`, `TestWaitingThreadsShareTheLastReadOfAPage`, `TestFailedRevalidationKeepsTheDirectory`.
The testers' scripts pass on Linux 7.3, and that of the working directory on User-Mode Linux 6.1.

**Review.** A reviewer, a model, has read this, and tried 19 kinds of call with slow lookups and in an outage. It found no further bug, and added the remaining ones to the [known issues](../../docs/known-issues.md).
