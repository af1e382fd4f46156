package node

import (
	"github.com/curlew-genomics/cpstore/internal/metadata"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/storage"
)

func (n *Node) startStorage() error {
	server, err := storage.Start(n.ctx, storage.Options{
		Node: n.config.ToProto(), DiskPaths: n.config.GetDiskPaths(), MountedPaths: n.config.ListMountedPaths(),
		FS: n.environment.FS, ClusterID: n.config.ClusterID, Router: n.router, Server: n.server, Agent: n.agent,
		WallClock: n.clock.ReadTime, Logger: n.environment.Logger, Registerer: n.registry,
		DiskClasses: n.config.ParseDiskClasses(),
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, server.Close)
	n.isRoleReady = server.IsReady
	return n.serveRPC()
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
		AdminKey:   &protocol.AccessKey{Id: genesis.AdminAccessKey, Secret: genesis.AdminSecretKey, Name: "admin", IsAdmin: true},
		CacheBytes: int64(n.config.CacheSize), Router: n.router, Server: n.server, Agent: n.agent,
		Clock: n.clock, Logger: n.environment.Logger, Registerer: n.registry,
	})
	if err != nil {
		return err
	}
	n.closers = append(n.closers, server.Close)
	n.isRoleReady, n.handOver = server.IsReady, server.HandOver
	n.runInBackground(func() error {
		select {
		case <-server.Done():
			return server.Err()
		case <-n.ctx.Done():
			return nil
		}
	})
	return n.serveRPC()
}
