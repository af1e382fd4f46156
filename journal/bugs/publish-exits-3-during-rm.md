# `publish` exited with "object not found" during a removal

**Found by** the tester of [the run fence](../run-fence.md), a model. A resumed `publish` that raced with `rm --recursive` exited with 3.

**Cause.** Its put found the key occupied, and the object was deleted before the lookup that followed. **Fix.** It puts the file again. If a multipart
object disappears before it is read for its checksum, the commit starts again. It costs nothing otherwise.

**Test.** `TestPublishUploadsAFileThatIsDeletedAfterItsPutWasRefused`.
