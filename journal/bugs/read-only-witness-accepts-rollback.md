# Storage servers that started read-only accepted a rolled-back metadata store

The tester of disks, a model, started every storage server with a read-only `data_directory` and a writable disk, put objects, and restored an old copy of the only metadata server.
The objects were not found. This was a regression of [the read-only start](read-only-data-directory-stops-start.md), and was never released.

**Cause.** Such a server stored fragments and answered as a witness, but could save no sync count.

**Fix.** A server with a disk outside `data_directory` exits, as in v0.3.0. Any other refuses requests for a sync count until it has saved its `witness` file.

**Safety.** The rollback check treats the refusal like a server that is down. A directory that becomes read-only after the start is not detected by this change.

**Cost.** The separate disks of such a server serve no reads. A starting metadata server may have to wait for other witnesses.

**Tests.** `TestReadOnlyDataDirectoryStopsServerWithSeparateDisk`, `TestReadOnlyWitnessReportsNoSyncCount`.
