package agent

import (
	"context"
	"math"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// A recovery of lost metadata reads and writes the nodes' cached maps. See docs/internals/recovery.md.

func (a *Agent) handleGetCachedMap(
	_ context.Context, _ *rpc.Call, request *protocol.SurveyRequest,
) (rpc.Message, error) {
	response := &protocol.GetCachedMapResponse{NodeName: a.options.NodeName, Revision: protocol.LatestRevision}
	response.StoreActivities = a.activeStores.listActivities()
	view := a.options.Router.View()
	if view == nil {
		return response, nil
	}
	// A metadata server refuses GET_REPLICAS instead: without any map, v0.3.0 would report that all are lost.
	if view.NodeByName(a.options.NodeName).GetRole() == protocol.Role_ROLE_STORAGE {
		err := request.CheckCallerRevision(a.options.NodeName, view.Settings())
		if err != nil {
			return nil, err
		}
	}
	response.Map = view.Delta(0)
	return response, nil
}

func (a *Agent) handleSaveMap(
	ctx context.Context, call *rpc.Call, request *protocol.GetWitnessRequest,
) (rpc.Message, error) {
	_, err := a.options.Router.WaitForView(ctx, request.KnownEpoch)
	if err == nil {
		err = a.saveMap()
	}
	if err != nil {
		return nil, err
	}
	return a.handleGetWitness(ctx, call, request)
}

func checkMapIsComplete(clusterMap *protocol.ClusterMap) error {
	if (clusterMap.GetEpoch() == 0) || (clusterMap.Settings == nil) || (clusterMap.BaseEpoch != 0) {
		return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, "the cluster map is incomplete")
	}
	return nil
}

func (a *Agent) newForeignGenesisError() error {
	return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
		"node %q belongs to a cluster that formed separately", a.options.NodeName)
}

func (a *Agent) handleInstallMap(
	_ context.Context, _ *rpc.Call, request *protocol.InstallMapRequest,
) (rpc.Message, error) {
	err := checkMapIsComplete(request.Map)
	if err != nil {
		return nil, err
	}
	if !request.ReplacesGenesis {
		return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"node %q installs a recovered map only by a ballot; run recover of v0.4.0 or later", a.options.NodeName)
	}
	view := a.options.Router.View()
	if !view.IsForeign(request.Map) {
		a.options.Router.Install(request.Map)
		return nil, a.saveMap()
	}
	isLive := func(bucket *protocol.Bucket) bool { return !bucket.IsDeleted }
	if slices.ContainsFunc(view.Buckets(), isLive) {
		return nil, a.newForeignGenesisError()
	}
	return nil, a.replaceGenesis(request.Map)
}

// replaceGenesis restarts the node with clusterMap. A metadata store that this map does not list is then quarantined.
func (a *Agent) replaceGenesis(clusterMap *protocol.ClusterMap) error {
	a.saveMutex.Lock()
	defer a.saveMutex.Unlock()
	err := a.writeCompleteMapLocked(clusterMap)
	if err != nil {
		return err
	}
	a.savedEpoch = math.MaxUint64
	a.options.Logger.Warn("leaving an empty cluster for the one that is being restored")
	a.options.RestartNode()
	return nil
}
