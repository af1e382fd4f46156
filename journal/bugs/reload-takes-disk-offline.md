# A reload of `disk_classes` took the disk offline for 10 s

Found by the tester of the operator's tools, a model.

**Symptom.** After a class was declared and the servers were reloaded, 8 of 8 disks were offline with "another process may be using it".

**Cause.** Any change of a disk's configuration replaced its slot. The new slot met the old one's lock, and retried after 10 s.

**Fix.** The class changes within the slot, and the store stays open. It adopts the class's I/O schedule within a second, and its index moves as usual. Starting the new slot after the old one was rejected, since the disk would still be offline while it reopens.

**Safety.** The class only selects batch sizes, delays and limits, and a store could already be reopened with another class.

**Tests.** `TestChangeOfClassKeepsDiskOpen`.
