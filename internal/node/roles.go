package node

import (
	"errors"
	"reflect"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/client/runs"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/expiry"
	"github.com/curlew-genomics/cpstore/internal/metadata"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage"
)

func (n *Node) startStorage() error {
	server, err := storage.Start(n.ctx, storage.Options{
		Node: n.config.ToProto(), Disks: listDiskConfigs(n.config.Server),
		FS: n.environment.FS, ClusterID: n.config.ClusterID, Router: n.router, Server: n.server, Agent: n.agent,
		WallClock: n.clock.ReadTime, Logger: n.environment.Logger, Registerer: n.registry,
		MaxCachedFileCount:  n.getDescriptorShares().cachedFileCount,
		MeasureStealPercent: metadata.NewHeartbeatStealMeter(n.environment.ReadProcessorTimes),
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, server.Close)
	n.isRoleReady = server.IsReady
	n.storageServer = server
	return n.serveRPC()
}

func listDiskConfigs(server config.Server) (disks []storage.DiskConfig) {
	mountedPaths := server.ListMountedPaths()
	classes := server.ParseDiskClasses()
	for _, path := range server.GetDiskPaths() {
		disk := storage.DiskConfig{Path: path, IsMounted: slices.Contains(mountedPaths, path)}
		disk.Class, disk.HasClass = classes[path]
		disks = append(disks, disk)
	}
	return disks
}

// Reload applies the disks and disk_classes of next to a storage server. Other changes need a restart.
func (n *Node) Reload(next config.Node) error {
	isSameNode := (next.Name == n.config.Name) && (next.Role == n.config.Role) &&
		(next.ClusterID == n.config.ClusterID) && (next.DataDirectory == n.config.DataDirectory)
	if !isSameNode {
		return errors.New("name, role, cluster_id and data_directory cannot change without a restart")
	}
	reloaded := n.config
	reloaded.Disks = next.Disks
	reloaded.DiskClasses = next.DiskClasses
	if !reflect.DeepEqual(reloaded, next) {
		n.environment.Logger.Warn("the changes other than disks and disk_classes take effect at the next restart")
	}
	if n.storageServer == nil {
		return nil
	}
	return n.storageServer.SetDisks(listDiskConfigs(reloaded.Server))
}

func (n *Node) startMetadata() error {
	mountPoint, err := n.environment.FS.FindMountPoint(n.config.DataDirectory)
	if err != nil {
		n.environment.Logger.Warn("cannot check that data_directory is mounted", "error", err)
	}
	record := n.config.ToProto()
	record.MountPoint = mountPoint
	n.agent.StartPeerClockPolling()
	genesis := n.config.Genesis
	server, err := metadata.Start(n.ctx, metadata.Options{
		Node: record, Directory: n.config.DataDirectory, FS: n.environment.FS, ClusterID: n.config.ClusterID,
		InitialAddresses: genesis.MetadataAddresses, Settings: genesis.Settings.ToProto(),
		AdminKey: &protocol.AccessKey{
			Id: genesis.AdminAccessKey, Secret: genesis.AdminSecretKey, Name: "admin", IsAdmin: true,
		},
		RefusesTunnels:     n.environment.RefusesTunnels,
		DelayScan:          n.environment.DelayScan,
		ReadProcessorTimes: n.environment.ReadProcessorTimes,
		AuditLogDirectory:  n.config.AuditLogDirectory, AuditLogBytes: int64(n.config.AuditLogSize),
		CacheBytes: int64(n.config.CacheSize), Router: n.router, Server: n.server, Agent: n.agent,
		Clock: n.clock, Logger: n.environment.Logger, Registerer: n.registry,
		MaxCachedFileCount: n.getDescriptorShares().cachedFileCount,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, server.Close)
	n.isRoleReady = server.IsReady
	n.handOver = server.HandOver
	n.runInBackground(func() error {
		select {
		case <-server.Done():
			return server.Err()
		case <-n.ctx.Done():
			return nil
		}
	})
	err = n.startInternalClients(server)
	if err != nil {
		return err
	}
	return n.serveRPC()
}

// startInternalClients starts the services that use the cluster with the node credential.
func (n *Node) startInternalClients(server *metadata.Server) error {
	store, err := objectio.New(objectio.Config(n.getClientConfig()), objectio.WithRouter(n.router))
	if err != nil {
		return err
	}
	n.closers = append(n.closers, store.Close)
	n.goroutines.Go(func() {
		expiry.Run(n.ctx, expiry.Options{
			Client: store, Router: n.router, IsShardLeader: server.IsShardLeader,
			ReadConfirmedTime: n.clock.ReadConfirmedTime, Logger: n.environment.Logger, Registerer: n.registry,
		})
	})
	resolver := runs.CommitResolver{
		Client: runs.New(store), ListIdleCommits: server.ListIdleCommits, Logger: n.environment.Logger,
	}
	n.goroutines.Go(func() { resolver.RunPasses(n.ctx) })
	return nil
}
