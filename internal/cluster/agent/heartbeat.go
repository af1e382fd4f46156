package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/buildinfo"
	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	heartbeatInterval = time.Second
	// heartbeatTimeout bounds the age of a heartbeat that is delivered after retries.
	heartbeatTimeout = time.Second
)

type heartbeatSource struct {
	nodeID protocol.NodeID
	fill   func(*protocol.HeartbeatRequest)
}

// Register adds or updates the node in the map. It retries until ctx ends or the control leader refuses the node.
// On success, the router's view and the cached map include the registration. It may be called again with other stores.
func (a *Agent) Register(
	ctx context.Context, node *protocol.Node, disks []*protocol.Disk,
) (*protocol.RegisterNodeResponse, error) {
	if a.options.Started != nil {
		select {
		case <-a.options.Started:
		case <-ctx.Done():
			return nil, fmt.Errorf("register node %q: %w", node.Name, ctx.Err())
		}
	}
	router := a.options.Router
	request := &protocol.RegisterNodeRequest{Node: node.CloneVT(), Disks: disks, StartId: max(rand.Uint64(), 1)}
	request.Node.Revision = a.GetRevision()
	view := router.View()
	if view != nil {
		request.PreviousStartId = view.NodeByName(node.Name).GetStartId()
		request.GenesisId = new(view.GenesisID())
	}
	for {
		response := new(protocol.RegisterNodeResponse)
		err := router.CallGroup(
			ctx, protocol.ControlGroupID,
			rpc.Request{Method: protocol.Method_REGISTER_NODE, Message: request, Response: response},
		)
		if err == nil && response.MissingMountPoint != "" {
			mount := clustermap.MissingMount{NodeName: node.Name, MountPoint: response.MissingMountPoint}
			return nil, protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "%s", mount)
		}
		if err == nil && response.NodeId == 0 {
			request.PreviousStartId = response.StartId
			continue
		}
		if err == nil {
			_, err = router.WaitForView(ctx, response.Epoch)
		}
		if err != nil {
			return nil, fmt.Errorf("register node %q: %w", node.Name, err)
		}
		a.registeredZone.Store(new(node.Zone))
		a.registeredAddress.Store(new(node.Address))
		isNewStorageServer := (node.Role == protocol.Role_ROLE_STORAGE) && (request.PreviousStartId == 0)
		a.saveWithTimeout(func() error {
			if isNewStorageServer {
				return errors.Join(a.saveMap(), a.recordFirstRegistration())
			}
			return a.saveMap()
		})
		return response, nil
	}
}

// StartHeartbeats sends a heartbeat now and about once a second afterwards. fill adds the role's reports;
// it may be nil, and may be called concurrently. A later call replaces nodeID and fill.
func (a *Agent) StartHeartbeats(nodeID protocol.NodeID, fill func(*protocol.HeartbeatRequest)) {
	previousSource := a.heartbeat.Swap(&heartbeatSource{nodeID: nodeID, fill: fill})
	// A metadata server may join its cluster while the node stops.
	if (previousSource == nil) && a.workers.TryEnter() {
		defer a.workers.Done()
		a.workers.Go(a.runHeartbeats)
	}
}

func (a *Agent) runHeartbeats() {
	wasDelivered := true
	for {
		err := a.sendHeartbeat()
		if a.ctx.Err() != nil {
			return
		}
		if err != nil && wasDelivered {
			a.options.Logger.Warn("heartbeats do not reach the control leader", "error", err)
		}
		wasDelivered = err == nil
		// A timeout has already taken an interval, and a new leader is waiting.
		interval := heartbeatInterval
		if err != nil {
			interval /= 4
		}
		hasSlept := a.sleepWithJitter(interval)
		if !hasSlept {
			return
		}
	}
}

// checkAddress fails once another process has registered under this node's name. Requests then go to that
// process, and heartbeats from this one would hide its failure.
func (a *Agent) checkAddress() error {
	address := a.registeredAddress.Load()
	if address == nil {
		return nil
	}
	node := a.options.Router.View().Node(a.heartbeat.Load().nodeID)
	if node != nil && node.Address != *address {
		return fmt.Errorf("another process has registered as node %q at %s", node.Name, node.Address)
	}
	return nil
}

func (a *Agent) sendHeartbeat() error {
	err := a.checkAddress()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(a.ctx, heartbeatTimeout)
	defer cancel()
	response := new(protocol.HeartbeatResponse)
	sentAt := time.Now()
	request := rpc.Request{Method: protocol.Method_HEARTBEAT, Message: a.buildHeartbeat(), Response: response}
	err = a.options.Router.CallGroup(ctx, protocol.ControlGroupID, request)
	if err != nil {
		return err
	}
	a.heardCounts.record(response.SyncCounts)
	a.options.Clock.recordSample(response.ClusterUnixMs, sentAt)
	return nil
}

func (a *Agent) getHeartbeat(context.Context, *rpc.Call, *protocol.Empty) (rpc.Message, error) {
	source := a.heartbeat.Load()
	if source == nil || a.ctx.Err() != nil {
		return nil, protocol.Errorf(
			protocol.Code_UNAVAILABLE, "the node is starting or stopping and sends no heartbeats",
		)
	}
	return a.buildHeartbeat(), nil
}

// GetRevision returns the revision that the node announces.
func (a *Agent) GetRevision() uint32 { return cmp.Or(a.options.Revision, protocol.LatestRevision) }

// buildHeartbeat requires that StartHeartbeats was called.
func (a *Agent) buildHeartbeat() *protocol.HeartbeatRequest {
	source := a.heartbeat.Load()
	request := &protocol.HeartbeatRequest{NodeId: source.nodeID, Revision: a.GetRevision()}
	request.MapEpoch = a.options.Router.View().Epoch()
	if source.fill != nil {
		source.fill(request)
	}
	zone := a.registeredZone.Load()
	if zone != nil {
		request.Zone = *zone
	}
	request.ClockUnixMs = a.options.Clock.readMachineClock().UnixMilli()
	request.EnforcedEpoch = a.getEnforcedEpoch()
	request.WitnessFailure = a.saveHealth.describeFailure()
	request.Version = buildinfo.GetVersion()
	request.RecommendedSysctls = a.recommendSysctls()
	return request
}

// recommendSysctls also logs each recommendation once.
func (a *Agent) recommendSysctls() []string {
	if a.options.SysctlAdvisor == nil {
		return nil
	}
	settings := a.options.SysctlAdvisor.RecommendSysctls()
	for _, setting := range settings {
		_, isLogged := a.loggedSysctls.LoadOrStore(setting, true)
		if !isLogged {
			a.options.Logger.Warn("a kernel setting slows this node's connections", "recommended_sysctl", setting)
		}
	}
	return settings
}
