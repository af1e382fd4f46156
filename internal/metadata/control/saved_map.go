package control

import (
	"context"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const saveMapTimeout = 5 * time.Second

// saveMapOnStorageServers succeeds once every later recovery of the control group finds the committed map at epoch.
func (s *Service) saveMapOnStorageServers(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, saveMapTimeout)
	defer cancel()
	router := s.options.Router
	saveMap := func(ctx context.Context, node *protocol.Node) bool {
		// Such a server takes part in a recovery only after its upgrade, whose shutdown saves the map.
		if node.Revision < protocol.Revision3 {
			return true
		}
		response := new(protocol.GetWitnessResponse)
		message := &protocol.GetWitnessRequest{KnownEpoch: epoch}
		request := rpc.Request{Method: protocol.Method_SAVE_MAP, Message: message, Response: response}
		payload, err := router.Pool().Call(ctx, router.GetAddress(node), request)
		payload.Release()
		// The map of a later generation has a higher epoch, but may lack the change.
		isRecovered := func(group *protocol.Group) bool {
			return (group.Id == protocol.ControlGroupID) && (group.Recovery.GetEpoch() > epoch)
		}
		return (err == nil) && (response.NodeName == node.Name) &&
			!slices.ContainsFunc(response.Changes.GetGroups(), isRecovered)
	}
	if ballot.PollStorageServers(ctx, router.View(), saveMap) {
		return nil
	}
	return protocol.Errorf(protocol.Code_OUTCOME_UNKNOWN, "the change at epoch %d is in effect, but a recovery "+
		"could undo it, because most storage servers have not saved it; start them, and repeat the request", epoch)
}
