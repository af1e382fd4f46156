# A repeated publish missed a write through a mapping

Found by the tester of publishing, a model, before the release of the fingerprint. On ext4 with `vm.dirty_expire_centisecs` at 60000, a file stayed mapped for 68 s. Another user published it,
the owner changed it through the mapping, and a repeated `publish` exited with 0. v0.4.0 exited with 4, and so did the owner's `publish`.

**Cause.** Only a store to a clean page updates the timestamps, and only the owner can take the lease that detects a writer. For other users, a page was assumed to be clean after one minute.
The fingerprint and the tracker of `--until` rely on that for much longer than one put does.

**Fix.** The delay follows the kernel's settings, and is unlimited without periodic writeback.

**Rejected.** No fingerprint without a lease: `--until` would keep the assumption, and every repeated publish from NFS would read all files.

**Limit.** The settings are read once, and are those of the publisher's host, not of another client of a network file system.

**Test.** `TestWritebackDelayFollowsTheKernelSettings`. The whole scenario needs two users and over a minute, and has no test.

**Since then,** the publisher [writes back its own host's pages](publisher-lease-blocks-instrument.md), so only another host's mapping remains. Reading every file of a share again would cover each store that has reached the server.
`TestKnownIssueMappingOnAnotherHostHidesWrite` models that host with a local mapping; no NFS was run.

**Review.** A model that had not written the code found no defect. The margin of 25 s remains an assumption about a busy disk, which it did not test.
