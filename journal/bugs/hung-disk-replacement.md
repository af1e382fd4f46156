# A hung disk could not be replaced

Found by the tester of storage, a model.

**Symptom.** After `umount --lazy` of a frozen disk and a new mount at its mount point, the new disk was never formatted, and `status` called it hung.

**Cause.** The slot's only supervisor waited for the old store to close, and its monitor still counted the old calls.

**Fix.** A slot records its mount's ID at each opening. While it is hung, its watchdog compares that with the mount table once a second. After a change the server cancels the slot and starts another. A `stat` of the path was rejected as the check, since it can hang too.

**Safety.** This is the removal and addition of a directory that a reload already performs. The abandoned slot is no longer listed, so it gets no request, and its pending ones were failed when its gates closed; reads that a frozen disk still serves are verified as ever. If its calls return, its pinned directory refuses the new disk's paths, as after any [swap](../disk-identity.md), and the store closes. The pin does not cover a call in progress, so such a call [must resolve its path only once](old-flash-deletes-new-index.md). If the same file system is mounted again, the store's lock excludes the new slot until then.

**Boundary.** If the path is a symbolic link to another mount, and has hung ever since the server started, its mount is unknown. Its replacement needs a new path.

**Tests.** `TestNewMountReplacesHungDisk`, `TestMountIDIsThatOfTheVisibleMount`. The simulated file system now locks files, not paths, as Linux does.
