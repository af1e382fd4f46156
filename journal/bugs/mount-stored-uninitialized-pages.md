# A mapped file could show uninitialized memory on an old kernel

Found by a reviewer, a model, in the kernel's source, before the release of [the change](../mount-round-trips.md) that caused it. It was not reproduced, since no such kernel was available.

**Cause.** The mount puts fetched files into the page cache with `FUSE_NOTIFY_STORE`. Until the fix of CVE-2024-44947 in Linux 6.11, that marked the last page as valid without zeroing its bytes after the end of the file.
Unless the kernel zeroes each allocation, a mapping then shows the page's earlier content there, where POSIX promises zeros. A program that relies on the terminating zero misreads the file.

**Fix.** The mount sends the notification only from FUSE protocol 7.41, which is Linux 6.12. Older kernels read each file as before, even if they have the fix.

**Tests.** `TestOldKernelGetsNoStoreNotification`; `TestMount/read-ahead` now checks the zeros.
