# One hung disk kept its server's hard disks from opening

Found by the tester of storage, a model.

**Symptom.** A server started while `stat` blocked on one disk. Its healthy hard disks stayed at "opening" and became lost.

**Cause.** A hard disk waits for flash before it opens. To find the flash it detected the class of every other disk, with a `stat` that had no timeout and no monitor.

**Fix.** Each slot detects only its own class, through its monitored file system. The others wait for that result within the existing 5 s.

**Cost.** While a disk has been hung since the start, each opening of a hard disk beside it takes 5 s longer.

**Tests.** `TestHardDiskOpensBesideDiskThatHangsInClassDetection`.
