package metadata_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/node"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// retention stands for the default of 24 h, to bound the simulated time.
const retention = 20 * time.Minute

func configureOneShard(options *simcluster.Options) {
	options.Settings.ShardCount = 1
	// One of them can be drained.
	options.StorageCount = 7
	options.Settings.WriteIDRetention = config.Duration{Duration: retention}
}

func TestOneServerWithClockBehindRefusesNoWrite(t *testing.T) {
	configure := func(options *simcluster.Options) { options.Settings.ShardCount = 6 }
	runSimulation(t, configure, func(_ *testing.T, f *fixture) {
		time.Sleep(30 * time.Second)
		f.GetLeader(0).SetClockOffset(-61 * time.Minute)
		time.Sleep(10 * time.Minute)
		for keyIndex := range 100 {
			f.putObject(fmt.Sprint("key-", keyIndex), 10)
		}
	})
}

func TestWrongClockOfOneOfTwoMachinesRefusesNoWrite(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.MetadataCount = 1
		options.StorageCount = 2
		options.Settings.ReplicaCount = 1
		options.Settings.DataFragments = 1
		options.Settings.ParityFragments = 1
		options.ConfigureServer = func(server *config.Server) {
			server.Machine = "first"
			if server.Name == "storage-2" {
				server.Machine = "second"
			}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		for _, offset := range []time.Duration{0, -48 * time.Hour, 48 * time.Hour} {
			f.GetNode("storage-2").SetClockOffset(offset)
			time.Sleep(30 * time.Second)
			f.putObjects()
			status, err := f.GetStatus()
			require.NoError(t, err)
			require.InDelta(t, offset.Abs().Milliseconds(), status.MaxClockSkewMs, 100)
		}
	})
}

func TestStatusAndGaugeShowClockSkew(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(30 * time.Second)
		leader := f.GetLeader(protocol.ControlGroupID)
		leader.SetClockOffset(-time.Minute)
		time.Sleep(5 * time.Second)
		status, err := f.GetStatus()
		require.NoError(t, err)
		expectedSkewsMs := map[string]int64{leader.Config.Name: -60_000}
		for _, node := range status.Nodes {
			require.InDelta(t, expectedSkewsMs[node.Name], node.ClockSkewMs, 100, node.Name)
		}
		require.InDelta(t, 60, f.readMetric(leader, "cpstore_cluster_max_clock_skew_seconds"), 0.1)
	})
}

// The only fault is the clock of one metadata server. Its own repair attempts supply the ID that is ahead.
func TestShardAcceptsWritesAfterOneClockAheadIsCorrected(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		for keyIndex := range 10 {
			_, err := f.putContent(fmt.Sprint("key-", keyIndex), testutil.GenerateBytes(200_000), client.PutOptions{})
			require.NoError(t, err)
		}
		time.Sleep(30 * time.Second)
		leader := f.GetLeader(0)
		leader.SetClockOffset(365 * 24 * time.Hour)
		require.NoError(t, admin.DrainNode(t.Context(), f.NewRouter("operator"), "storage-1"))
		time.Sleep(time.Minute)
		for keyIndex := range 10 {
			_, err := f.putContent(fmt.Sprint("key-", keyIndex), []byte("replacement"), client.PutOptions{})
			require.NoError(t, err)
		}
		for _, delay := range []time.Duration{8 * time.Minute, retention} {
			time.Sleep(delay)
			_, err := f.putContent("probe", []byte("content"), client.PutOptions{})
			t.Logf("with the wrong clock, after %s more: %v", delay, err)
		}
		leader.SetClockOffset(0)
		for _, restarted := range f.ListNodes(config.RoleMetadata) {
			restarted.Kill()
			require.NoError(t, restarted.Start())
		}
		time.Sleep(2 * retention)
		_, err := admin.WaitUntilHealthy(f.newContext(time.Minute), f.NewRouter("operator"))
		t.Logf("WaitUntilHealthy: %v", err)
		_, err = f.putContent("probe", []byte("content"), client.PutOptions{})
		assert.NoError(t, err, "put, two retention periods after the clock was corrected")
		_, err = f.store.Delete(t.Context(), bucketName, "key-0", client.DeleteOptions{})
		assert.NoError(t, err, "delete, two retention periods after the clock was corrected")
	})
}

func TestIdempotencyKeyCommitsOnceWithLeaderClockAhead(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		time.Sleep(30 * time.Second)
		f.GetLeader(0).SetClockOffset(retention - time.Minute)
		time.Sleep(retention + time.Minute)
		options := client.PutOptions{Identity: client.Identity{IdempotencyKey: "job-42"}}
		first, err := f.putContent("latest", []byte("first"), options)
		require.NoError(t, err)
		_, err = f.putContent("latest", []byte("second"), client.PutOptions{})
		require.NoError(t, err)
		time.Sleep(150 * time.Second)
		retry, err := f.putContent("latest", []byte("first"), options)
		require.NoError(t, err)
		assert.Equal(t, first.Version, retry.Version, "retry after 150 s with write_id_retention %s", retention)
		content, err := f.readObject(t.Context(), "latest")
		require.NoError(t, err)
		assert.Equal(t, "second", string(content))
	})
}

// putThroughGateway signs with the true time, and returns the status code.
func (f *fixture) putThroughGateway(key string) int {
	clientConfig := f.NewClientConfig("s3-client")
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return clientConfig.Dial(ctx, address)
		},
		DisableKeepAlives: true,
	}
	url := fmt.Sprintf("http://%s/%s/%s", f.GetNode("gateway-1").Config.Address, bucketName, key)
	body := bytes.NewReader(testutil.GenerateBytes(stripedSize))
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPut, url, body)
	require.NoError(f.t, err)
	signer := sigv4.NewSigner(clientConfig.AccessKey, clientConfig.SecretKey, "us-east-1")
	signer.Sign(request, sigv4.UnsignedPayload, time.Now())
	response, err := transport.RoundTrip(request)
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	return response.StatusCode
}

func TestNoSingleServerClockRefusesAPut(t *testing.T) {
	configure := func(options *simcluster.Options) { options.GatewayCount = 1 }
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		const year = 365 * 24 * time.Hour
		requirePuts := func() {
			f.putObjects()
			require.Equal(t, http.StatusOK, f.putThroughGateway("s3"))
		}
		nodes := []*simcluster.Node{f.GetNode("gateway-1"), f.GetNode("storage-1")}
		for _, node := range append(nodes, f.GetLeader(protocol.ControlGroupID), f.GetLeader(0)) {
			for _, offset := range []time.Duration{20 * time.Minute, -2 * time.Hour, year, -year} {
				time.Sleep(10 * time.Second)
				node.SetClockOffset(offset)
				requirePuts()
				node.Kill()
				f.startNodes(node)
				requirePuts()
			}
			node.SetClockOffset(0)
		}
		f.requireContents()
	})
}

func TestServersCheckCertificatesAgainstClusterTime(t *testing.T) {
	runSimulation(t, func(options *simcluster.Options) { options.TLS = true }, func(t *testing.T, f *fixture) {
		const offset = 11 * 365 * 24 * time.Hour
		clientConfig := f.NewClientConfig("skewed")
		clientConfig.WallClock = func() time.Time { return time.Now().Add(offset) }
		router, err := config.Client(clientConfig).NewRouter(nil)
		require.NoError(t, err)
		defer router.Close()
		_, err = router.WaitForView(f.newContext(time.Second), 1)
		require.ErrorContains(t, err, "certificate has expired")

		time.Sleep(10 * time.Second)
		f.GetNode("storage-1").SetClockOffset(offset)
		f.Network.ResetConnections("storage-1")
		time.Sleep(10 * time.Second)
		status, err := f.GetStatus()
		require.NoError(t, err)
		require.Zero(t, status.DownNodeCount)
	})
}

func TestProcessesWithResetClocksConnectOverTLS(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.TLS = true
		options.GatewayCount = 1
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		offset := time.Until(time.Unix(0, 0))
		clientConfig := f.NewClientConfig("skewed")
		clientConfig.WallClock = func() time.Time { return time.Now().Add(offset) }
		router, err := config.Client(clientConfig).NewRouter(nil)
		require.NoError(t, err)
		defer router.Close()
		_, err = router.WaitForView(f.newContext(time.Second), 1)
		require.NoError(t, err)

		for _, name := range []string{"gateway-1", "storage-1", "metadata-1"} {
			node := f.GetNode(name)
			node.Kill()
			node.SetClockOffset(offset)
			f.startNodes(node)
			time.Sleep(10 * time.Second)
			status, err := f.GetStatus()
			require.NoError(t, err)
			require.Zero(t, status.DownNodeCount, name)
			f.putObjects()
			node.SetClockOffset(0)
		}
		f.requireContents()
	})
}

// configureShortRetention adds a gateway, and lets write IDs expire within the skew that a signature may have.
func configureShortRetention(options *simcluster.Options) {
	options.GatewayCount = 1
	options.Settings.ReadLease.Duration = 15 * time.Second
	options.Settings.StageTimeout.Duration = 15 * time.Second
	options.Settings.WriteIDRetention.Duration = 6 * time.Minute
}

// restartIsolatedGateway restarts the gateway with a wrong clock. It reaches no server until the network is healed.
func (f *fixture) restartIsolatedGateway(clockOffset time.Duration) {
	gateway := f.GetNode("gateway-1")
	gateway.Kill()
	gateway.SetClockOffset(clockOffset)
	for _, server := range append(f.ListNodes(config.RoleMetadata), f.ListNodes(config.RoleStorage)...) {
		f.Network.Partition([]string{"gateway-1"}, []string{server.Config.Name})
	}
	f.startNodes(gateway)
}

func TestGatewayWithoutClusterTimeBlamesNoClient(t *testing.T) {
	runSimulation(t, configureShortRetention, func(t *testing.T, f *fixture) {
		time.Sleep(30 * time.Second)
		for _, offset := range []time.Duration{48 * time.Hour, -10 * time.Minute} {
			f.restartIsolatedGateway(offset)
			// A put that was dated by the wrong clock would then reach its shard.
			time.AfterFunc(3*time.Second, f.Network.Heal)
			require.Equal(t, http.StatusServiceUnavailable, f.putThroughGateway("key"), "clock offset %s", offset)
			time.Sleep(10 * time.Second)
			require.Equal(t, http.StatusOK, f.putThroughGateway("key"), "clock offset %s", offset)
		}
	})
}

func TestWrongGatewayClockRefusesNoPutAfterClusterRestart(t *testing.T) {
	runSimulation(t, configureShortRetention, func(t *testing.T, f *fixture) {
		for _, offset := range []time.Duration{-10 * time.Minute, -48 * time.Hour, 48 * time.Hour} {
			time.Sleep(30 * time.Second)
			for _, server := range f.ListNodes("") {
				server.Kill()
			}
			f.GetNode("gateway-1").SetClockOffset(offset)
			for _, server := range f.ListNodes("") {
				require.NoError(t, server.Start())
			}
			require.Equal(t, http.StatusOK, f.putThroughGateway("key"), "clock offset %s", offset)
		}
	})
}

func TestNewClusterExpiresAncientWriteID(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		// Each shard has then had a tick, but the control leader has not yet compared the clocks.
		time.Sleep(1500 * time.Millisecond)
		_, err := f.store.Resolve(t.Context(), bucketName, "key", protocol.NewUUIDv7(time.UnixMilli(1)))
		require.ErrorIs(t, err, client.ErrWriteIDExpired)
	})
}

func TestWrongLeaderClockDelaysNoWriteInNewCluster(t *testing.T) {
	configure := func(options *simcluster.Options) {
		options.Settings.ShardCount = 6
		options.ConfigureEnvironment = func(name string, environment *node.Environment) {
			if name == "metadata-1" {
				environment.WallClock = func() time.Time { return time.Now().Add(-72 * time.Hour) }
			}
		}
	}
	runSimulation(t, configure, func(t *testing.T, f *fixture) {
		for keyIndex := range 50 {
			ctx := f.newContext(500 * time.Millisecond)
			key := fmt.Sprint("key-", keyIndex)
			_, err := f.store.Put(ctx, bucketName, key, bytes.NewReader(nil), client.PutOptions{})
			require.NoError(t, err)
		}
	})
}
