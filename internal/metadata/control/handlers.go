package control

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

func (s *Service) registerHandlers() {
	server := s.options.Server
	s.options.Router.PreferControlReplicas()
	rpc.Handle(server, protocol.Method_WATCH_MAP, rpc.AccessKey, s.watchMap)
	rpc.Handle(server, protocol.Method_GET_MAP, rpc.AccessKey, s.getMap)
	rpc.Handle(server, protocol.Method_REGISTER_NODE, rpc.AccessNode, s.registerNode)
	rpc.Handle(server, protocol.Method_HEARTBEAT, rpc.AccessNode, s.receiveHeartbeat)
	rpc.Handle(server, protocol.Method_PROBE_SERVER, rpc.AccessNode, s.handleProbeServer)
	rpc.Handle(server, protocol.Method_DELETE_BUCKET, rpc.AccessKey, s.deleteBucket)
	rpc.Handle(server, protocol.Method_GET_STATUS, rpc.AccessAdmin, s.getStatus)
	rpc.Handle(server, protocol.Method_REPORT_ACTIVITY, rpc.AccessKey, s.receiveActivity)
	handleChange(s, protocol.Method_CREATE_BUCKET, rpc.AccessKey,
		func(d *draft, request *protocol.CreateBucketRequest) error {
			return d.createBucket(request, s.options.WallClock().UnixMilli())
		})
	collectReports := func(d *draft) *observation { return s.observer.collectReports(clustermap.New(d.base)) }
	// prepareReports returns collectReports, with the sizes of the buckets if the change may start a re-coding.
	prepareReports := func(ctx context.Context, mayRecode bool) func(*draft) *observation {
		var sizes bucketSizes
		if mayRecode {
			sizes = s.fetchBucketSizes(ctx)
		}
		return func(d *draft) *observation {
			observed := collectReports(d)
			observed.bucketSizes = sizes
			return observed
		}
	}
	handlePreparedChange(s, protocol.Method_UPDATE_BUCKET, rpc.AccessKey,
		func(ctx context.Context, request *protocol.UpdateBucketRequest) func(*draft) error {
			if (request.Recoding == nil) || request.Recoding.StopsRecoding {
				return func(d *draft) error { return d.updateBucket(request, nil, s.options.WallClock()) }
			}
			getReports := prepareReports(ctx, true)
			return func(d *draft) error { return d.updateBucket(request, getReports(d), s.options.WallClock()) }
		})
	handleChange(s, protocol.Method_CREATE_KEY, rpc.AccessAdmin,
		func(d *draft, request *protocol.CreateKeyRequest) error {
			err := d.checkKeyRequestAge(request)
			if err != nil {
				return err
			}
			return d.createKey(request.Key, s.options.WallClock().UnixMilli())
		})
	handleChange(s, protocol.Method_REVOKE_KEY, rpc.AccessAdmin,
		func(d *draft, request *protocol.RevokeKeyRequest) error {
			return d.revokeKey(request.Id)
		})
	handleChange(s, protocol.Method_DRAIN_NODE, rpc.AccessAdmin,
		func(d *draft, request *protocol.DrainNodeRequest) error {
			return d.drainNode(request, collectReports(d))
		})
	handleChange(s, protocol.Method_DRAIN_DISK, rpc.AccessAdmin,
		func(d *draft, request *protocol.DrainDiskRequest) error {
			return d.drainDisk(request, collectReports(d))
		})
	handleChange(s, protocol.Method_CANCEL_DRAIN, rpc.AccessAdmin, (*draft).cancelDrain)
	recoverGroups := func(d *draft, request *protocol.RecoverGroupsRequest) error {
		return d.recoverGroups(request, s.options.WallClock())
	}
	handleChange(s, protocol.Method_RECOVER_GROUPS, rpc.AccessNode, recoverGroups)
	handleChange(s, protocol.Method_CONFIRM_RECOVERY, rpc.AccessAdmin, (*draft).confirmRecovery)
	rpc.Handle(server, protocol.Method_SET_MAINTENANCE, rpc.AccessAdmin, s.handleSetMaintenance)
	handleChange(s, protocol.Method_FORGET_MOUNT, rpc.AccessAdmin, (*draft).forgetMount)
	handlePreparedChange(s, protocol.Method_UPDATE_SETTINGS, rpc.AccessAdmin,
		func(ctx context.Context, request *protocol.UpdateSettingsRequest) func(*draft) error {
			getReports := prepareReports(ctx, request.Settings.GetRecodesAllBuckets())
			return func(d *draft) error { return d.changeSettings(request, getReports(d), s.options.WallClock()) }
		})
}

// handleChange registers a method that is one change to the map and returns MapChange.
func handleChange[Request any, Pointer interface {
	*Request
	rpc.Message
	proto.Message
}](s *Service, method protocol.Method, access rpc.Access, apply func(*draft, *Request) error) {
	handlePreparedChange[Request, Pointer](s, method, access,
		func(_ context.Context, request *Request) func(*draft) error {
			return func(d *draft) error { return apply(d, request) }
		})
}

// handlePreparedChange is handleChange for the change that prepare returns. Unlike that change, prepare may block.
func handlePreparedChange[Request any, Pointer interface {
	*Request
	rpc.Message
	proto.Message
}](s *Service, method protocol.Method, access rpc.Access, prepare func(context.Context, *Request) func(*draft) error) {
	rpc.Handle[Request, Pointer](s.options.Server, method, access,
		func(ctx context.Context, call *rpc.Call, request *Request) (_ rpc.Message, err error) {
			defer func() { s.reportRefusal(call, method, Pointer(request), err) }()
			err = s.authorizeChange(call.KeyID())
			// The other changes must remain possible while most servers are lost.
			if (err == nil) && ((access == rpc.AccessKey) || (method == protocol.Method_CREATE_KEY)) {
				err = s.options.CheckGenerationLease()
			}
			if err != nil {
				return nil, err
			}
			err = cmp.Or(s.authorizeRecoding(call, request), s.authorizeReadAuditChange(call, request))
			if err != nil {
				return nil, err
			}
			s.restrictRetentionChange(call, request)
			epoch, err := s.commit(ctx, &change{
				apply:    prepare(ctx, request),
				audited:  s.newAuditedChange(call, method, Pointer(request)),
				deadline: getProposalDeadline(request),
			})
			// A recovery must restore neither a lifecycle rule that was removed nor an unencrypted object layout.
			// A returning store must find a confirmation even if only this server has applied it.
			needsSave := (method == protocol.Method_UPDATE_BUCKET) || (method == protocol.Method_UPDATE_SETTINGS) ||
				(method == protocol.Method_CONFIRM_RECOVERY)
			if (err == nil) && needsSave {
				err = s.saveMapOnWitnesses(ctx, epoch)
			}
			return &protocol.MapChange{Epoch: epoch}, err
		})
}

func (s *Service) handleSetMaintenance(
	ctx context.Context, call *rpc.Call, request *protocol.SetMaintenanceRequest,
) (rpc.Message, error) {
	// A poll must not delay the proposer, so it precedes the change.
	_, observed, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	apply := func(d *draft) error {
		err := d.checkAvailabilityDuring(request, observed)
		if err != nil {
			return err
		}
		return d.setMaintenance(request, s.options.WallClock())
	}
	audited := s.newAuditedChange(call, protocol.Method_SET_MAINTENANCE, request)
	epoch, err := s.commit(ctx, &change{apply: apply, audited: audited})
	return &protocol.MapChange{Epoch: epoch}, err
}

// authorizeChange requires the least that any change needs: an administrator key, or a write grant on every bucket.
func (s *Service) authorizeChange(keyID string) error {
	view, _, err := s.getLeaderView()
	if err != nil {
		return err
	}
	_, err = view.AuthorizeName(keyID, clustermap.AllBuckets, clustermap.Write, clustermap.RequireAllKeys(""))
	if protocol.GetCode(err) == protocol.Code_PERMISSION_DENIED {
		return protocol.Errorf(protocol.Code_PERMISSION_DENIED,
			"changing buckets requires an administrator key or a write grant on %q, which access key %q lacks",
			clustermap.AllBuckets, keyID)
	}
	return err
}

func (s *Service) registerNode(
	ctx context.Context, _ *rpc.Call, request *protocol.RegisterNodeRequest,
) (rpc.Message, error) {
	// The control group may need this server's answer, at its new address, before it can commit anything.
	s.options.Witnesses.RecordRegistration(request.Node)
	for _, listed := range request.Disks {
		listed.OpenedUnixMs = s.options.WallClock().UnixMilli()
	}
	var response *protocol.RegisterNodeResponse
	register := func(d *draft) (err error) {
		response, err = d.registerNode(request)
		if response.GetNodeId() != 0 {
			s.observer.recordRegistration(response.NodeId, response.DiskIds)
		}
		return err
	}
	epoch, err := s.commit(ctx, &change{isRegistration: true, sizeBytes: request.SizeVT(), apply: register})
	if err != nil {
		return nil, err
	}
	response.Epoch = epoch
	return response, nil
}

func (s *Service) receiveHeartbeat(
	_ context.Context, _ *rpc.Call, request *protocol.HeartbeatRequest,
) (rpc.Message, error) {
	view, _, err := s.getLeaderView()
	if err != nil {
		return nil, err
	}
	if view.Node(request.NodeId) == nil {
		return nil, protocol.Errorf(
			protocol.Code_STALE_MAP, "node %d is not in the cluster map at epoch %d", request.NodeId, view.Epoch(),
		)
	}
	syncCounts := s.observer.recordHeartbeat(view, request)
	return &protocol.HeartbeatResponse{SyncCounts: syncCounts, ClusterUnixMs: s.observer.getClusterUnixMs()}, nil
}

func (s *Service) getMap(ctx context.Context, call *rpc.Call, request *protocol.GetMapRequest) (rpc.Message, error) {
	readView := s.readView
	if request.FollowsBucketChanges {
		readView = s.readViewAfterBucketChanges
	}
	view, err := readView(ctx)
	if err != nil {
		return nil, err
	}
	reply, err := s.publisher.publish(view).encodeDelta(request.KnownEpoch, request.Form, call.KeyID())
	if err != nil {
		return nil, err
	}
	// Nodes and administrators need the map also while most servers are lost.
	reply.IsGenerationUnconfirmed = s.isGenerationUnconfirmed(view)
	s.addClusterTime(reply, call, request.KnownEpoch)
	return reply, nil
}

func (s *Service) watchMap(
	ctx context.Context, call *rpc.Call, request *protocol.WatchMapRequest,
) (rpc.Message, error) {
	reply, err := s.publisher.watch(ctx, request, call.KeyID())
	if err != nil {
		return nil, err
	}
	s.addClusterTime(reply, call, request.KnownEpoch)
	return reply, nil
}

// addClusterTime skips nodes, which get the time from their heartbeats. A client issues IDs as soon as it has a map,
// so its first one waits for the time. The client meanwhile asks other servers.
func (s *Service) addClusterTime(reply *mapMessage, call *rpc.Call, knownEpoch uint64) {
	if (s.options.ReadRecentTime == nil) || (call.KeyID() == protocol.NodeKeyID) {
		return
	}
	if knownEpoch == 0 {
		s.options.RefreshExpiredClock()
	}
	now, isRecent := s.options.ReadRecentTime()
	if isRecent {
		reply.ClusterUnixMs = now.UnixMilli()
	}
}
