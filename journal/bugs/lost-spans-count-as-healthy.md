# `status` was healthy, and a recovery could be confirmed, while files were unreadable

Found by a model that reviewed the code. After a restore, an adoption left 15 files of a pack without their bytes, since their deletes were lost.
`fsck` named them. But `status` counted no unreadable stripe, and the confirmation needed no `--force`. With a stripe for each file, both report such files.

**Cause.** The counts look only at stripes, and the adopted one is intact.

**Fix.** A pack's stripe counts as degraded and unreadable while it lacks a live span.

**Cost.** In a shard that has ever been recovered, each count reads table `D`, and `P` for each of its rows. That time counts toward the pause between two counts.

**Test.** `TestFilesThatAnAdoptionLostCountAsUnreadable`.

**Review.** A model that had not written the code read the fix, and found no defect.
