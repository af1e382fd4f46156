# `publish` refused an unchanged directory on a share without lasting inode numbers

Found by a tester (a model). On sshfs, while the kernel evicted inodes, `publish` exited with 1, and `--until` never ended.

**Cause.** Each new number counted as a change, and the comparison that followed evicted the inodes again.

**Fix.** Where numbers need not last, a new one has the file compared once, and does not make the scan unstable.

**Rejected.** Ignoring those numbers: with `--trust-mtime`, only they show that another file of the same size and time has taken a path.

**Test.** `TestManifestEqualsTheDirectoryAtOneInstant`, `TestPublishUntilDistinguishesContentsWithOneTimestamp`.

A reviewer (a model) replaced a staged file by one of equal size and time on sshfs, while inodes were evicted. The run had the new content, also with `--trust-mtime`.
