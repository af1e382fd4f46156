package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestGetObjectRestartsIfLeaseExpiresBeforeStatus(t *testing.T) {
	const readLease = time.Second
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = readLease }
	runWithOptions(t, "http", configure, func(f *fixture) {
		oldData := testutil.GenerateBytes(2 << 20)
		newData := oldData[1:50_000]
		f.put("/runs/key", oldData, "X-Amz-Meta-Old: true")
		guarded := f.withReadWriteKey()
		guarded.send("HEAD /runs/key", nil).requireOK()
		gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			f.cluster.Network.Block(gatewayName, node.Config.Name)
		}
		const line = "GET /runs/key"
		whole := f.dial().sendHeader(line)
		suffix := f.dial().sendHeader(line, "Range: bytes=-10")
		unmodified := f.dial().sendHeader(line, "If-None-Match: "+computeETag(newData))
		pinned := f.dial().sendHeader(line, "If-Match: "+computeETag(oldData))
		continued := guarded.dial().sendHeader(line, "Range: bytes=100-199")

		time.Sleep(100 * time.Millisecond)
		f.cluster.Network.Isolate(gatewayName)
		newVersion := f.viaGateway(1).put("/runs/key", newData).getVersion()
		time.Sleep(15 * readLease)
		f.cluster.Network.Heal()

		response := whole.receive().requireOK()
		require.Equal(f, newData, response.body)
		require.Equal(f, newVersion, response.getVersion())
		require.Equal(f, computeETag(newData), response.header.Get("ETag"))
		require.Empty(f, response.header.Get("X-Amz-Meta-Old"))
		require.NotEmpty(f, response.header.Get("X-Amz-Request-Id"))
		suffix.receive().requireStatus(http.StatusServiceUnavailable)
		unmodified.receive().requireStatus(http.StatusNotModified)
		pinned.receive().requireStatus(http.StatusServiceUnavailable)
		continued.receive().requireStatus(http.StatusPreconditionFailed)
	})
}

// The reader has abandoned a GET at a partitioned gateway, and reads ranges through another one.
func TestRestartOfAbandonedGetReopensNoSession(t *testing.T) {
	const readLease = time.Second
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = readLease }
	runWithOptions(t, "http", configure, func(f *fixture) {
		oldData := testutil.GenerateBytes(2 << 20)
		f.put("/runs/key", oldData)
		guarded := f.withReadWriteKey()
		// The gateway must have cached the new key before its partition.
		guarded.send("HEAD /runs", nil).requireOK()
		gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			f.cluster.Network.Block(gatewayName, node.Config.Name)
		}
		const line = "GET /runs/key"
		abandoned := guarded.dial().sendHeader(line, "Range: bytes=0-99")
		abandonedWhole := guarded.dial().sendHeader(line)
		time.Sleep(100 * time.Millisecond)
		f.cluster.Network.Isolate(gatewayName)

		retrying := guarded.viaGateway(1)
		retrying.send(line, nil, "Range: bytes=0-99").requireStatus(http.StatusPartialContent)
		f.viaGateway(1).put("/runs/key", oldData[1:])
		time.Sleep(15 * readLease)
		f.cluster.Network.Heal()
		abandoned.receive()
		response := abandonedWhole.receive()
		retrying.sendListing()
		retrying.send(line, nil, "Range: bytes=100-199").requireStatus(http.StatusPreconditionFailed)
		require.Equal(f, oldData[1:], response.requireOK().body)
	})
}

// The reader's session stays at the first content, so other content would escape the range guard.
func TestRestartOfWholeGetReturnsNoOtherContent(t *testing.T) {
	const readLease = time.Second
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = readLease }
	retryStatuses := map[string]int{
		boto3Agent + " m/b,G,N": http.StatusPreconditionFailed,
		mcAgent:                 http.StatusOK,
	}
	for userAgent, retryStatus := range retryStatuses {
		t.Run(userAgent, func(t *testing.T) {
			runWithOptions(t, "http", configure, func(f *fixture) {
				data := testutil.GenerateBytes(2 << 20)
				f.put("/runs/key", data[1:])
				reader := f.withUserAgent(userAgent)
				reader.send("HEAD /runs/key", nil).requireOK()
				gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
				for _, node := range f.cluster.ListNodes(config.RoleStorage) {
					f.cluster.Network.Block(gatewayName, node.Config.Name)
				}
				stalled := reader.dial().sendHeader("GET /runs/key")
				time.Sleep(100 * time.Millisecond)
				f.cluster.Network.Isolate(gatewayName)
				f.withUserAgent("writer").viaGateway(1).put("/runs/key", data)
				time.Sleep(15 * readLease)
				f.cluster.Network.Heal()

				require.Equal(f, http.StatusServiceUnavailable, stalled.receive().status)
				reader.send("GET /runs/key", nil).requireStatus(retryStatus)
			})
		})
	}
}

func TestRestartedGetIsNotResumedInRevertedContent(t *testing.T) {
	const readLease = time.Second
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = readLease }
	runWithOptions(t, "http", configure, func(f *fixture) {
		second := testutil.GenerateBytes(2 << 20)
		first := second[1:]
		writer := f.withUserAgent("writer").viaGateway(1)
		writer.put("/runs/key", first)
		f.send("HEAD /runs/key", nil).requireOK()
		gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			f.cluster.Network.Block(gatewayName, node.Config.Name)
		}
		stalled := f.dial().sendHeader("GET /runs/key")
		time.Sleep(100 * time.Millisecond)
		f.cluster.Network.Isolate(gatewayName)
		writer.put("/runs/key", second)
		time.Sleep(15 * readLease)
		f.cluster.Network.Heal()
		restarted := stalled.receive()
		require.Equal(f, http.StatusOK, restarted.status)
		require.Len(f, restarted.body, len(second))

		writer.put("/runs/key", first)
		f.requireRefusal(laterRange)
		f.getLeader("key").PowerOff()
		f.requireRefusal(laterRange)
		f.send("HEAD /runs/key", nil).requireOK()
		f.requireContinuation(first)
	})
}
