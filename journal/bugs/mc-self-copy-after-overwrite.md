# `mc cp --attr K K` restored the version of its HEAD

Found by a tester (a model). A put between mc's HEAD and its copy became a noncurrent version.

**Cause.** The copy names the version that the HEAD has returned, and [equals that of a restoration](../range-guard-limits.md#mc-cp---attr-k-k-restores-the-version-of-its-head).

**Fix.** mc may copy a noncurrent version to its own key only after it has selected it, by a HEAD of its ID or a listing of versions. A read session of the key holds the highest version that was selected while noncurrent,
so a listing needs one session for each key, not for each version. The new step `READ_STEP_CHECK_OPENED` compares it.

**Tried.** One selection for every copy. From 64 MiB, the real tool still restored the old content, since its multipart copy begins with a HEAD of the version. Such a copy now needs two.

**Safety.** The version that a plain HEAD returns is current, and so above every version that was selected before, unless a permanent delete has made it current again. The rule only adds refusals, and a lost session causes one.
These sessions have readers of their own, so they change no download. A metadata server of v0.5.0 ignores the step.

**Cost.** Only for mc: three more lookups for a HEAD of a noncurrent version, one for its copy, and one for each key with such a version in a listing of versions. Other clients send none.
A restoration gets 412 if a gateway of v0.5.0 has served its selection.

**Limit.** A second mc of the same reader can select the version meanwhile: `TestKnownIssueSecondMcProcessLetsSelfCopyRestoreOldVersion`.

**Tests.** `TestSelfCopyOfMcKeepsWriteAfterItsHead`, `TestMultipartSelfCopyOfMcNeedsSecondSelection`, `TestMcRestoresSelectedVersion`.

**Review.** A model that had not written the change ran the former known-issue scenario, which passes, and ten restorations by the real mc, of 3 bytes and 65 MiB, which succeed.
