# A failback set only the tags of an unreadable object

Suspected by a tester, and reproduced in a simulation by a reviewer (both models). A restore had left an object without fragments, and the second site had changed the tags of its copy. `mirror --overwrite` set those tags and reported success, and the object stayed unreadable.

**Cause.** The mirror read an object's first byte only if it would otherwise have done nothing.

**Fix.** It also does so before it changes the tags of an original. The tags remain a conflict without `--overwrite`.

**Test.** `TestFailbackRestoresReclaimedContentWithOtherTags`.

A second reviewer (a model) has read the fix, and found no defect.
