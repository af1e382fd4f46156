package metadata

import (
	"cmp"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// admitMembers checks the grant and the shard of each member of a batch, and sets the fields that describe the caller.
// One refused member refuses the batch.
func (s *Server) admitMembers(view *clustermap.View, caller *protocol.Caller, request *protocol.ProposeRequest) error {
	command := request.Command
	if view.Settings().GetEffectiveRevision() < protocol.Revision4 {
		s.options.Router.PromptRefresh()
		return protocol.Errorf(protocol.Code_STALE_MAP, "a batch needs revision %d, and the map at epoch %d has %d",
			protocol.Revision4, view.Epoch(), view.Settings().GetEffectiveRevision())
	}
	packMembers := command.GetPack().GetMembers()
	var auditedCaller *protocol.Caller
	for index := range command.SelectMembers() {
		err := cmp.Or(s.authorizeCommand(view, caller, command), s.checkKeyShard(request), checkCommandSize(command))
		if err != nil {
			return err
		}
		auditedCaller = cmp.Or(auditedCaller, command.Caller)
		if packMembers != nil {
			packMembers[index].IsCreateOnly = command.IsCreateOnly
		}
	}
	command.Caller = auditedCaller
	return nil
}
