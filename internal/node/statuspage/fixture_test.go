package statuspage

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/metadata/control"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	testSecret     = "secret-that-must-not-be-shown"
	markupKeyName  = `<script>document.title="injected"</script>`
	markupNodeName = `"><img src=x id=injected>`
	tebibyte       = 1 << 40
)

// newTestStatus describes a cluster with one lost, one down and one draining storage server, and one failed disk.
func newTestStatus(storageCount, metadataCount int, shardCount uint32) *protocol.ClusterStatus {
	var metadataNodes []*protocol.Node
	for index := range metadataCount {
		metadataNodes = append(metadataNodes, &protocol.Node{
			Name: fmt.Sprint("metadata-", index+1), Rack: fmt.Sprint("rack-", index+1),
		})
	}
	settings := &protocol.Settings{
		ShardCount: shardCount, ReplicaCount: 3, DataFragmentCount: 4, ParityFragmentCount: 2,
	}
	status := &protocol.ClusterStatus{
		Map: control.NewGenesis(settings, metadataNodes, &protocol.AccessKey{Id: "admin", Secret: testSecret}),
	}
	for _, node := range status.Map.Nodes {
		status.Nodes = append(status.Nodes, &protocol.NodeStatus{NodeId: node.Id})
	}
	const disksPerServer = 3
	for index := range storageCount {
		name := fmt.Sprint("storage-", index+1)
		node := &protocol.Node{
			Id: protocol.NodeID(len(status.Map.Nodes) + 1), Name: name, Machine: name, Role: protocol.Role_ROLE_STORAGE,
			Address: name + ":7400", Rack: fmt.Sprint("rack-", index/20+1),
		}
		status.Map.Nodes, status.Nodes = append(status.Map.Nodes, node), append(status.Nodes, &protocol.NodeStatus{
			NodeId: node.Id, HeartbeatAgeMs: 700_000,
		})
		for diskIndex := range disksPerServer {
			storedBytes := uint64(6+index%7) * tebibyte
			status.Map.Disks = append(status.Map.Disks, &protocol.Disk{
				Id: protocol.DiskID(len(status.Map.Disks) + 1), NodeId: node.Id,
				Path: fmt.Sprint("/mnt/disk", diskIndex), CapacityBytes: 16 * tebibyte,
				FreeBytes: 16*tebibyte - storedBytes, StoredBytes: storedBytes,
			})
		}
	}
	nodes := status.Map.Nodes[metadataCount:]
	nodeStatuses := status.Nodes[metadataCount:]
	disks := status.Map.Disks
	nodes[0].State = protocol.State_STATE_LOST
	nodeStatuses[0].IsDown = true
	nodes[1].State = protocol.State_STATE_DRAINING
	for _, disk := range disks[:2*disksPerServer] {
		disk.State = status.Map.Nodes[disk.NodeId-1].State
	}
	nodes[2].Name = markupNodeName
	nodeStatuses[2].IsDown = true
	disks[len(disks)-1].IsOffline = true

	for _, group := range status.Map.Groups {
		repair := &protocol.RepairReport{DegradedStripeCount: 410, RepairedFragmentCount: 900, RepairedBytes: 900 << 20}
		if group.Id%3 == 0 {
			repair.DrainedDiskIds = []protocol.DiskID{disksPerServer + 1}
		}
		status.Groups = append(status.Groups, &protocol.GroupStatus{
			GroupId: group.Id, LeaderNodeId: group.PreferredLeaderNodeId,
			Report: &protocol.GroupReport{
				ObjectCount: 1_000_000, ObjectBytes: 3 * tebibyte, QueuedDeleteCount: 17, Repair: repair,
			},
		})
	}
	status.Groups[1], status.Groups[2].IsUnderReplicated, status.UnderReplicatedShardCount = &protocol.GroupStatus{
		GroupId: 1, IsUnderReplicated: true,
	}, true, 2
	for index := range 180 {
		load := float64(storageCount) * (1 + math.Sin(float64(index)/9)/5)
		status.History = append(status.History, &protocol.ActivitySample{
			UnixMs: int64(index) * 5000, CommitsPerSecond: 160 * load, LookupsPerSecond: 600 * load, CommitP50Us: 2048,
			CommitP99Us: 8192 << (index / 60 % 2), LookupP50Us: 256, LookupP99Us: 1024,
			Clients: &protocol.ClientSample{
				OperationsPerSecond: 760 * load, WrittenBytesPerSecond: 1e7 * load, ReadBytesPerSecond: 4e7 * load,
				PutP50Us: 3100, PutP99Us: 9000, GetP50Us: 900, GetP99Us: 2500,
			},
			RepairedBytesPerSecond: float64(min(index/60, 1)) * 5e7 * load, ReclaimedBytesPerSecond: 1e7 * load,
			DegradedStripeCount: uint64(min(index/60, 1) * (590 - index) * int(shardCount)),
		})
	}
	return status
}

// startPage serves the page on loopback, in front of a control leader that replies with status and statusErr.
func startPage(t *testing.T, status *protocol.ClusterStatus, statusErr error) *httptest.Server {
	logger := slog.New(slog.DiscardHandler)
	listener, err := rpc.TCP{}.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.NewServer(rpc.ServerOptions{ClusterID: "test", Logger: logger,
		GetSecrets: func(context.Context, string) ([]string, error) {
			return []string{testSecret}, nil
		}})
	rpc.Handle(server, protocol.Method_GET_STATUS, rpc.AccessAdmin,
		func(context.Context, *rpc.Call, *protocol.Empty) (rpc.Message, error) {
			return status, statusErr
		})

	address := listener.Addr().String()
	for _, node := range status.Map.Nodes {
		if node.Role == protocol.Role_ROLE_METADATA {
			node.Address = address
		}
	}
	// The race detector sees no ordering through a socket, so the server starts after the last write to status.
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)

	router := routing.New(routing.Options{
		ClusterID: "test", MetadataAddresses: []string{address},
		Credential: rpc.Credential{KeyID: protocol.NodeKeyID, Secret: testSecret}, Logger: logger,
	})
	t.Cleanup(router.Close)
	cachedMap := status.Map.CloneVT()
	cachedMap.Keys = append(cachedMap.Keys,
		&protocol.AccessKey{
			Id: "reader", Secret: testSecret, Name: markupKeyName,
			Grants: []*protocol.Grant{
				{Bucket: "runs", CanRead: true}, {Bucket: "results", CanRead: true, CanWrite: true},
			},
		},
		&protocol.AccessKey{Id: "revoked", IsAdmin: true, IsRevoked: true})
	router.Install(cachedMap)

	page := httptest.NewServer(NewHandler(router))
	t.Cleanup(page.Close)
	return page
}
