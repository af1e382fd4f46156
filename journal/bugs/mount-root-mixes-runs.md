# A job in the mount of one run read files of two

Found by the tester of run histories, a model, before the release of the mount. After `mount runs/42 DIR`, a job with the working directory `DIR` read `R1.fastq`.
The run was removed and published with other content, and the job then read the new `R2.fastq` without an error. In a mount of the bucket, it got `ESTALE`.

**Cause.** A process stays in its run because the node of the run's directory holds the manifest's version. The root node cannot be replaced, so it showed whichever run was current.

**Fix.** The root remembers the key and the checksum of each manifest that lists its directory. While one of them is not current, its lookups and listings fail with `ESTALE`.
The checksum lets a restored run return.

**Rejected.** Giving the root the old run's entries, like any directory of a run: a removed run would then never disappear from that mount.
Following the replacement only for new processes: FUSE does not say whether a lookup came from a path or from a descriptor.

**Open.** Two other directories do not belong to the run that they show: one that an enclosing run lists, such as its empty `Analysis`, and a plain one that was entered before its run existed.
A job inside the first passed to a replacement likewise; the second follows from the code. The root's rule does not suffice there. The kernel caches the first for a day, so a later job would enter
the stale node without a request, and fail. That needs an invalidation, or a lookup of a manifest for every directory of every run.

**Tests.** `TestRootShowsNoReplacementOfItsRun`, `TestRootShowsItsRunAgainAfterAnUndelete`.
