# `publish --until` omitted the last files of a share with cached listings

Found by a tester (a model). On sshfs, a run had 24 of its 37 files.

**Cause.** Both scans after the marker got a subdirectory's listing from before it.

**Fix.** The confirming scan of [one rule for all scans](../stable-scans.md) waits for the caches' lifetime. No system call bypasses or reports them, so it follows from the mount's type and options, and from its daemon's command line.

**Limit.** An unknown file system is given 30 s, and a daemon that is not visible, or is configured by a file, its defaults. Only sshfs and rclone were run.

**Cost.** Each `publish` and `verify DIR` on such a share waits: 22 s on sshfs, and 5 minutes on rclone, with their defaults.

**Test.** `TestManifestEqualsTheDirectoryAtOneInstant`, `TestCacheLifetimeFollowsTheMountAndItsDaemon`.

**Review.** A model that had not written the change found that [bindfs was not recognized](bindfs-gets-default-cache-lifetime.md). On sshfs, a publish succeeded after a wait that exceeded `stage_timeout`.
