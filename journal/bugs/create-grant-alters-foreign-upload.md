# A create grant changed another key's upload

Found by the tester of known issues, a model. A key with only a create grant aborted another key's upload, replaced its part,
or completed it with only its first part.

**Cause.** An upload had no owner.

**Fix.** The leader records the creating key in the upload, and marks the commands of a caller without a write grant. The
shard refuses them for another owner's upload, and does not release that upload for a decided write. A resumable put takes
over only its own key's uploads.

**Cost.** Revision 3. Earlier uploads have no owner. After a change of keys, `publish` sends an interrupted file from its
start. Two tests had a create grant complete or abort an administrator's upload; they now use its own, and
`TestPrefixGrantsLimitNativeOperations` also checks the refusal.

**Safety.** The check reads only the entry and the upload's row, whose owner never changes, and only adds refusals that
change nothing. A refused upload still expires by its timer.

**Tests.** `TestCreateGrantChangesOnlyOwnUploads`, `TestUploadOwnerStartsAtRevision3`,
`TestPublishDoesNotResumeUploadOfOtherAccessKey`.
