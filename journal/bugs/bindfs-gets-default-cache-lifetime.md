# `publish` waited 30 s on bindfs, whatever its options

Found by a reviewer (a model), before the release of the [wait for caches](until-omits-files-of-cached-share.md). The manual says 1 s, or a higher `attr_timeout`.

**Cause.** A mount of bindfs 1.14.7 has the type `fuse`, and not `fuse.bindfs`, so it counted as an unknown file system.

**Fix.** Such a mount is bindfs if a process of that name has its source and its mount point as arguments. The lifetime of the source's caches is added, since that may be a share.

**Limit.** For mergerfs and gocryptfs, the caches of the underlying mounts are not added.

**Test.** `TestCacheLifetimeFollowsTheMountAndItsDaemon`. On a real mount, each command took 30 s before the fix, and under 2 s after it.
