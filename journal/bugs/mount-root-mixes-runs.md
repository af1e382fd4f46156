# A job in the mount of one run read files of two

Found by the tester of run histories, a model, before the release of the mount. After `mount runs/42 DIR`, a job with the working directory `DIR` read `R1.fastq`.
The run was removed and published with other content, and the job then read the new `R2.fastq` without an error. In a mount of the bucket, it got `ESTALE`.

**Cause.** A process stays in its run because the node of the run's directory holds the manifest's version. The root node cannot be replaced, so it showed whichever run was current.

**Fix.** The root remembers the key and the checksum of each manifest that lists its directory. While one of them is not current, its lookups and listings fail with `ESTALE`.
The checksum lets a restored run return.

**Rejected.** Giving the root the old run's entries, like any directory of a run: a removed run would then never disappear from that mount.
Following the replacement only for new processes: FUSE does not say whether a lookup came from a path or from a descriptor.

## Other directories

Four more cases gave the same mixture. The first three were shown with a real mount; the last follows from the code.

- The job is in a nested run whose directory the enclosing run lists, such as its empty `Analysis`. That node belongs to the enclosing run.
- The job is in a replaced run, and reads a nested run that was published below the replacement.
- The job is in a replaced run or its plain subdirectory, and the replacement lists that subdirectory.
- The job entered a plain directory before it became a run.

**Rule.** A directory's node shows at most one run of each prefix, also through its descendants. This replaces the root's own table.

**Mechanism and safety.** Each directory has a **view**, which it inherits from its parent, and whose number is part of its ID. A name outside the manifest of the directory's own run
is returned only after that run, and each other run that lists the directory, has been **pinned** in the view. Once a pinned run is not current, such names fail with `ESTALE`.
A pin never changes, so no node passes to a replacement. A lookup of a prefix whose pin is outdated yields a new view, and so new nodes for that directory and all below it.
The kernel therefore caches a run's directories for 0.1 s instead of a day, and a listing does not give it their nodes.

**Cost.** The mount answers one more lookup for each active directory every 0.1 s. That needs no request if the manifest is in memory and the prefix has no pin; before that, it counts toward
the lookups after which the whole manifest is read. A name outside the manifest costs one more lookup of the manifest's key, at any cluster size. A pin stays in memory until the mount ends or its view is replaced.
The speed was not measured again.

**Rejected.** A pin for each node: a subdirectory that both runs list would show the replacement. Invalidating the kernel's entry: the mount does not learn of a replacement before a request.
Relying on the kernel's retry after `ESTALE`: `chdir` into a cached directory sends no request. Looking up a manifest for every directory of every run: most have none.

**Tests.** `TestRootShowsNoReplacementOfItsRun`, `TestRootShowsItsRunAgainAfterAnUndelete`, `TestDirectoryShowsNoReplacementOfAnotherRun`, `TestReplacedRunShowsNoLaterKeys`, `TestMount/nested-run`.

**Review.** A model that had not written the code traced the pins and views through replacements of a directory's own, enclosing and nested runs, and found no mixture. It used no real mount, and did not check the kernel's caching.
