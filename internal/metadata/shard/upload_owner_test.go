package shard

import (
	"testing"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func TestUploadOwnerStartsAtRevision3(t *testing.T) {
	r := newReplicaAtRevision(t, protocol.Revision2)
	uploadID := r.newUUID()
	creation := newCreateUpload("key", uploadID, false)
	creation.GetCreateUpload().Upload.OwnerKeyId = "owner"
	r.requireSuccess(creation)
	part, _ := r.uploadPart(uploadID, 1, 1)
	sendAsOther := func(command *protocol.Command) *protocol.Command {
		command.RequiredOwnerKeyId = "other"
		return command
	}
	r.requireSuccess(sendAsOther(newCommand("key", &protocol.RenewUpload{UploadId: uploadID})))

	r.revision = protocol.Revision3
	r.requireRefusal(protocol.Code_PERMISSION_DENIED,
		sendAsOther(newCommand("key", &protocol.RenewUpload{UploadId: uploadID})))
	// The commit of a decided write releases its upload, unless that has another owner.
	decided := sendAsOther(r.newCompletion("key", uploadID, part))
	r.requireSuccess(newResolve(decided))
	r.requireOutcome(protocol.OutcomeKind_OUTCOME_KIND_ABORTED, decided)
	r.requireOutcome(kindCommitted, r.newCompletion("key", uploadID, part))

	unownedID := r.createUpload("key", true)
	r.requireSuccess(sendAsOther(newCommand("key", &protocol.AbortUpload{UploadId: unownedID})))
}
