# `--follow-links` omitted the files of a linked directory

Found by a tester (a model). A workflow's results were links into its work directory. `publish` and `verify` exited with 0, the work directory was deleted, and the run held a dangling link.

**Cause.** The scan followed only links to regular files.

**Fix.** A link to a directory is listed as that directory, unless the run holds the target anyway. That is decided before the globs apply, so `--include` and `--exclude` see a directory.
A link to a directory that contains it is refused, as by `cp -rL`. `verify --follow-links` of an earlier run now reports the link.

**Cost.** With the flag, one more `stat` for each link, and a resolution of each ancestor of a followed directory.

**Test.** `TestFollowedLinksToDirectoriesKeepTheirFiles`.

A reviewer (a model) has read this. The scan also examined the targets of excluded links, which blocks while their file server is down. It no longer does (`TestTargetOfAnExcludedLinkIsNotExamined`).
