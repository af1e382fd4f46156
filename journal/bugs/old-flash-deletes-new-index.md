# A replaced flash disk deleted the live index on its replacement

Found by the tester of recorded histories with disk faults, a model. A frozen flash disk was [replaced](hung-disk-replacement.md)
at its mount point, and thawed later. The index of a hard disk vanished from the new flash, and was rebuilt. No data was lost.

## Cause

`os.RemoveAll` first tries a plain removal, which blocked on the frozen disk, and then resolves the path again. The pin was
checked before both. `RemoveAbandonedIndexes` had no pin, so it could take the lock on one disk and delete on the other.

## Fix

`RemoveAll` opens the parent directory once, and removes relative to it. `RemoveAbandonedIndexes` pins its directory.

## Safety argument

A call that blocks has already resolved its path, and stays on the old disk. A later one is refused by the pin. Between the pin's
check and the resolution no call writes, and the check reads only an open directory, which a local file system keeps in memory.

## Tests

`TestIndexCleanupSparesDiskThatReplacesItsOwn`. The single resolution was checked only with the tester's script, since a test
cannot block a system call without root.
