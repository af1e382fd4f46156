package agent

import (
	"context"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A recovery of lost metadata reads and writes the nodes' cached maps. See docs/recovery.md.

func (a *Agent) handleGetCachedMap(context.Context, *rpc.Call, *protocol.Empty) (rpc.Message, error) {
	response := &protocol.GetCachedMapResponse{NodeName: a.options.NodeName}
	view := a.options.Router.View()
	if view != nil {
		response.Map = view.Delta(0)
	}
	return response, nil
}

func (a *Agent) handleInstallMap(
	_ context.Context, _ *rpc.Call, request *protocol.InstallMapRequest,
) (rpc.Message, error) {
	if (request.Map.GetEpoch() == 0) || (request.Map.Settings == nil) || (request.Map.BaseEpoch != 0) {
		return nil, protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "the cluster map is incomplete")
	}
	view := a.options.Router.View()
	if !view.IsForeign(request.Map) {
		// Two coordinators can derive different maps with one epoch. At most one of them may reach a majority.
		isSameEpoch := view.Epoch() == request.Map.Epoch
		if isSameEpoch && !slices.EqualFunc(view.Groups(), request.Map.Groups, (*protocol.Group).EqualVT) {
			return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
				"node %q has the map of a concurrent recovery", a.options.NodeName)
		}
		a.options.Router.Install(request.Map)
		return nil, a.saveMap()
	}
	isLive := func(bucket *protocol.Bucket) bool { return !bucket.IsDeleted }
	if !request.ReplacesGenesis || slices.ContainsFunc(view.Buckets(), isLive) {
		return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"node %q belongs to a cluster that formed separately", a.options.NodeName)
	}
	return nil, a.replaceGenesis(request.Map)
}

// replaceGenesis restarts the node with clusterMap. A metadata store that this map does not list is then quarantined.
func (a *Agent) replaceGenesis(clusterMap *protocol.ClusterMap) error {
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	err := a.saveFile(mapFileName, clusterMap)
	if err != nil {
		return err
	}
	a.savedEpoch = math.MaxUint64
	a.options.Logger.Warn("leaving an empty cluster for the one that is being restored")
	a.options.RestartNode()
	return nil
}
