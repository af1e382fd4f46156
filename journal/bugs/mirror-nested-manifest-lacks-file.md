# A failback wrote a nested manifest without its file

Found by a tester (a model). Site A had overwritten a mirrored file, and site B then published its copy in place, inside an enclosing run. The failback kept A's version, and still wrote the nested manifest beside it. No later command reported that key. A delete at the target during the copy had the same result.

**Cause.** A file that the target lacked after its copy counted as lacking at the source. A nested manifest that lacks files there is copied like a file, since the enclosing run needs its bytes.

**Fix.** Such a file is looked up at the source again. If that has it, the run is a conflict in a failback, and is otherwise tried again. This costs a lookup only for a run that fails. A multipart file is not read for it, so its delete at the target in that interval still leaves the manifest of an incomplete copy, until the next comparison copies the file.

**Test.** `TestFailbackWritesNoNestedManifestBesideLaterVersionOfItsFile`, `TestNestedRunWhoseFileIsDeletedAtTargetIsCopiedAgain`.
