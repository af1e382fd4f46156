//go:build known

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

func TestKnownIssueRepeatedGetReturnsSmallVersionAfterLostSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		content := f.overwriteKey()
		reader.send("HEAD /runs/key", nil).requireOK()
		reader.requireContent("/runs/key", content)
		f.overwriteSmallKey(1)
		time.Sleep(2 * time.Second)
		f.restartMetadataServers()
		status := reader.send("GET /runs/key", nil).status
		require.Contains(f, []int{http.StatusOK, http.StatusPreconditionFailed}, status)
		testutil.RequireKnownIssue(f.T, status == http.StatusOK,
			"a repeated GET of a large object returned a small version after the loss of its read session")
	})
}

func TestKnownIssueRestartedGetResumesInRevertedContent(t *testing.T) {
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
		resumed := f.send("GET /runs/key", nil, "Range: bytes=1000000-")
		require.Contains(f, []int{http.StatusPartialContent, http.StatusPreconditionFailed}, resumed.status)
		testutil.RequireKnownIssue(f.T, resumed.status == http.StatusPartialContent, "the range has the first content")
	})
}
