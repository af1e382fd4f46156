package shard

import (
	"github.com/curlew-genomics/cpstore/internal/metadata/shard/row"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// checkUploadOwner keeps a caller without a write grant from changing, completing or aborting
// the upload of another access key. An upload from before Revision3 has no owner.
func (t *transaction) checkUploadOwner(upload *row.Upload) *protocol.Error {
	owner := upload.Upload.OwnerKeyId
	required := t.command.RequiredOwnerKeyId
	if (t.getRevision() < protocol.Revision3) || (owner == "") || (required == "") || (owner == required) {
		return nil
	}
	return protocol.Errorf(protocol.Code_PERMISSION_DENIED,
		"upload %.16x belongs to another access key, so key %q needs a write grant", upload.Upload.UploadId, required)
}
