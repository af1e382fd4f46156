package metadata

import (
	"maps"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// scheduleCompletion is scheduleRequest for the commit of an upload, whose parts may be days old. It blocks.
func (s *Server) scheduleCompletion(view *clustermap.View, call *rpc.Call, request *protocol.ProposeRequest) {
	isAdmitted := s.beginQuery()
	if !isAdmitted {
		call.Fail(newStoppingError())
		return
	}
	defer s.workers.Done()
	disks := view.FindUnreadableDisks()
	if len(disks) > 0 {
		_, err := s.queryShard(call.Context(), s.shards[request.ShardId],
			func(machine *shard.Shard) (rpc.Message, error) {
				return nil, s.checkPartReadability(view, machine, request.Command, disks)
			})
		if err != nil {
			call.Fail(err)
			return
		}
	}
	s.scheduler.scheduleRequest(call, request)
}

// checkPartReadability sets command.LostPartNumbers to the parts that the loss of disks has made unreadable. If there
// are none, it fails while an outage makes a part unreadable. It modifies unreadableDisks.
func (s *Server) checkPartReadability(
	view *clustermap.View, machine *shard.Shard, command *protocol.Command, unreadableDisks map[protocol.DiskID]bool,
) error {
	unreadable, err := machine.FindUnreadableParts(s.host.DB(), command, unreadableDisks)
	if (err != nil) || (len(unreadable.Numbers) == 0) {
		return err
	}
	if view.Settings().GetEffectiveRevision() >= protocol.Revision5 {
		// The parts of a multipart upload are acknowledged, so they wait for lost disks. Those of a put must not,
		// since each repetition of the put would resume them.
		maps.DeleteFunc(unreadableDisks, func(id protocol.DiskID, _ bool) bool {
			return !view.IsDiskGone(id, !unreadable.IsMultipart)
		})
		lost, err := machine.FindUnreadableParts(s.host.DB(), command, unreadableDisks)
		if (err != nil) || (len(lost.Numbers) > 0) {
			command.LostPartNumbers = lost.Numbers
			return err
		}
	}
	return protocol.Errorf(protocol.Code_UNAVAILABLE,
		"%d parts, beginning with part %d, have a stripe with too few reachable disks",
		len(unreadable.Numbers), unreadable.Numbers[0])
}
