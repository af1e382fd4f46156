package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

const (
	readinessTimeout      = 3 * time.Minute
	readinessProbeTimeout = time.Second
	readinessInterval     = 25 * time.Millisecond
)

// WaitUntilReady returns once every node is ready and every shard has a leader.
// It fails as soon as a node exits.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	router, err := config.Client(c.ClientConfig).NewRouter(slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer router.Close()
	tlsConfig, err := config.Client(c.ClientConfig).NewTLSConfig()
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: tlsConfig}
	defer transport.CloseIdleConnections()
	for {
		probeErr := c.probeNodes(ctx, transport)
		if probeErr == nil {
			probeErr = c.probeCluster(ctx, router)
		}
		for _, node := range c.Nodes {
			if node.Process.HasExited() {
				return errors.New(node.Process.DescribeExit())
			}
		}
		if probeErr == nil {
			return nil
		}
		if async.Sleep(ctx, readinessInterval) != nil {
			return fmt.Errorf("the cluster did not become ready: %w: %w", ctx.Err(), probeErr)
		}
	}
}

// GetHTTPURL returns the base URL of a node's metrics, health checks and status page.
func (c *Cluster) GetHTTPURL(node *Node) string {
	if c.ClientConfig.CACertificate != "" {
		return "https://" + node.HTTPAddress
	}
	return "http://" + node.HTTPAddress
}

func (c *Cluster) probeNodes(ctx context.Context, transport *http.Transport) error {
	httpClient := http.Client{Transport: transport, Timeout: readinessProbeTimeout}
	for _, node := range c.Nodes {
		if node.HTTPAddress == "" {
			continue
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.GetHTTPURL(node)+"/readyz", nil)
		if err != nil {
			return err
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return fmt.Errorf("node %s: %w", node.Name, err)
		}
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("node %s is not ready", node.Name)
		}
	}
	return nil
}

func (c *Cluster) probeCluster(ctx context.Context, router *routing.Router) error {
	ctx, cancel := context.WithTimeout(ctx, readinessProbeTimeout)
	defer cancel()
	status := new(protocol.ClusterStatus)
	err := router.CallGroup(
		ctx, protocol.ControlGroupID,
		rpc.Request{Method: protocol.Method_GET_STATUS, Message: &protocol.Empty{}, Response: status},
	)
	if err != nil {
		return err
	}
	upNodeNames := map[string]bool{}
	for _, node := range status.GetMap().GetNodes() {
		upNodeNames[node.Name] = !node.IsDown
	}
	for _, node := range c.Nodes {
		if !upNodeNames[node.Name] {
			return fmt.Errorf("node %s has not registered", node.Name)
		}
	}
	if status.IsWitnessGroupChanging {
		return errors.New("the witness group is changing")
	}
	if status.UnderReplicatedShardCount > 0 {
		return fmt.Errorf("%d shards are under-replicated", status.UnderReplicatedShardCount)
	}
	return nil
}

// updateSettings stores only the settings that differ from previous, to keep the changes of `cpstore settings`.
func (c *Cluster) updateSettings(ctx context.Context, previous, next config.Settings) error {
	router, err := config.Client(c.ClientConfig).NewRouter(slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	defer router.Close()
	previousValues := previous.ToProto().ProtoReflect()
	nextValues := next.ToProto().ProtoReflect()
	fields := nextValues.Descriptor().Fields()
	_, err = admin.UpdateSettings(ctx, router, func(settings *protocol.Settings) {
		for index := range fields.Len() {
			field := fields.Get(index)
			if !nextValues.Get(field).Equal(previousValues.Get(field)) {
				settings.ProtoReflect().Set(field, nextValues.Get(field))
			}
		}
	})
	return err
}
