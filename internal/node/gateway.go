package node

import (
	"cmp"
	"context"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const gatewayMemoryLimit = 1 << 30

// startGateway serves S3 with the node's credential; the handler checks each caller's grants.
func (n *Node) startGateway() error {
	logger := n.environment.Logger
	proxies, err := n.config.ParseTrustedProxies()
	if err != nil {
		return err
	}
	tlsConfig, err := n.newS3TLSConfig()
	if err != nil {
		return err
	}
	clientConfig := objectio.Config(n.getClientConfig())
	store, err := objectio.New(clientConfig,
		objectio.WithRouter(n.router), objectio.WithMemoryLimit(gatewayMemoryLimit), objectio.WithLogger(logger))
	if err != nil {
		return err
	}
	n.closers = append(n.closers, store.Close)
	registerClientMetrics(n.registry, store)
	listener, err := n.environment.Network.Listen(cmp.Or(n.config.ListenAddress, n.config.Address))
	if err != nil {
		return err
	}
	server := gateway.NewServer(gateway.NewHandler(gateway.Options{
		Client: store, Router: n.router, Domain: n.config.Domain, OwnHosts: n.config.ListOwnHosts(),
		WallClock: n.clock.ReadTime, HasClusterTime: n.clock.HasClusterTime, Logger: logger, Registerer: n.registry,
	}), tlsConfig, proxies, logger)
	shares := n.getDescriptorShares()
	server.LimitConnections(shares.clientCount, shares.s3Count)
	n.closers = append(n.closers, server.Close)
	n.agent.SetS3Server(server)
	n.agent.StartPeerClockPolling()
	n.runInBackground(func() error {
		// Signatures and write IDs depend on the clock.
		n.agent.WaitForClockSample()
		return server.Serve(listener)
	})
	n.handOver = func(ctx context.Context) {
		err := server.Shutdown(ctx)
		if err != nil {
			logger.Warn("closing the S3 requests that are still in progress", "error", err)
		}
	}

	// A gateway with a cached map serves while the control group is down; registration only lists it in the status.
	n.isRoleReady = func() bool { return n.router.View() != nil }
	n.runInBackground(func() error {
		record := n.config.ToProto()
		record.PublicUrl = n.config.GetPublicURL()
		registration, err := n.agent.Register(n.ctx, record, nil)
		if err == nil {
			n.agent.StartHeartbeats(registration.NodeId, func(*protocol.HeartbeatRequest) {})
		}
		return err
	})
	return nil
}
