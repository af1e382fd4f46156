package node_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const descriptorLimit = 64

func runWithDescriptorLimit(t *testing.T, test func(*testing.T, *simcluster.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		test(t, simcluster.Start(t, func(options *simcluster.Options) {
			options.GatewayCount = 1
			options.ConfigureServer = func(server *config.Server) { server.HTTPAddress = server.Name + ":7401" }
			options.ConfigureEnvironment = func(_ string, environment *node.Environment) {
				environment.DescriptorLimit = descriptorLimit
			}
		}))
	})
}

func TestClientsHoldAtMostHalfOfDescriptors(t *testing.T) {
	runWithDescriptorLimit(t, func(t *testing.T, cluster *simcluster.Cluster) {
		connected := cluster.NewClient("connected")
		require.NoError(t, connected.CreateBucket(t.Context(), "runs", client.BucketOptions{}))
		admittedCount := 0
		var err error
		for err == nil {
			require.Less(t, admittedCount, descriptorLimit/2)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			_, err = cluster.NewClient("client-" + strconv.Itoa(admittedCount)).ListBuckets(ctx)
			cancel()
			admittedCount++
		}
		require.Greater(t, admittedCount, descriptorLimit/4)
		require.ErrorContains(t, err, "descriptor limit")
		_, err = connected.Put(t.Context(), "runs", "key", bytes.NewReader(make([]byte, 1<<20)), client.PutOptions{})
		require.NoError(t, err)
	})
}

func TestConnectionsWithoutCredentialsHoldShareOfDescriptors(t *testing.T) {
	runWithDescriptorLimit(t, func(t *testing.T, cluster *simcluster.Cluster) {
		for address, maxCount := range map[string]int64{
			cluster.GetNode("gateway-1").Config.Address:  descriptorLimit * 5 / 8,
			cluster.GetNode("metadata-1").Config.Address: descriptorLimit / 16,
			cluster.GetNode("storage-1").Config.Address:  descriptorLimit / 16,
			"metadata-1:7401": descriptorLimit / 32,
		} {
			var openCount atomic.Int64
			var connections []net.Conn
			for range maxCount + 8 {
				conn, err := cluster.Network.Host("anonymous").Dial(t.Context(), address)
				require.NoError(t, err)
				connections = append(connections, conn)
				openCount.Add(1)
				go func() {
					_, _ = io.Copy(io.Discard, conn)
					openCount.Add(-1)
				}()
			}
			// This is below the timeouts for a handshake and for a header.
			time.Sleep(5 * time.Second)
			actualCount := openCount.Load()
			for _, conn := range connections {
				_ = conn.Close()
			}
			require.LessOrEqual(t, actualCount, maxCount, address)
		}
	})
}
