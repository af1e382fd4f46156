package metadata

import (
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// setUploadOwner overwrites the fields by which a shard restricts a create grant to the caller's own uploads.
func (s *Server) setUploadOwner(view *clustermap.View, keyID string, command *protocol.Command) {
	if keyID == protocol.NodeKeyID {
		keyID = ""
	}
	command.RequiredOwnerKeyId = ""
	upload := command.GetCreateUpload().GetUpload()
	if upload != nil {
		upload.OwnerKeyId = keyID
	}
	if (keyID == "") || !namesUpload(command) {
		return
	}
	_, err := s.authorizeBucket(view, keyID, command.BucketId, clustermap.Write, clustermap.RequireKey(command.Key))
	if err != nil {
		command.RequiredOwnerKeyId = keyID
	}
}

func namesUpload(command *protocol.Command) bool {
	switch command.GetOperation().(type) {
	case *protocol.Command_CreateUpload, *protocol.Command_AttachAttempt, *protocol.Command_FinishPart,
		*protocol.Command_RenewUpload, *protocol.Command_AbortUpload:
		return true
	}
	return len(command.GetCommit().GetUploadId()) > 0
}
