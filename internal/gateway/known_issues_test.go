//go:build known

package gateway_test

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// requestDelay is the delay from the native client to the metadata servers. DeleteBucket first fetches the map,
// so it sends the deletion after requestDelay, and that arrives after twice requestDelay.
const requestDelay = 200 * time.Millisecond

// delayNativeRequests waits for stable leaders, and then sets requestDelay.
func (f *fixture) delayNativeRequests() {
	time.Sleep(time.Minute)
	// This gives the client the control leader's clock reading, which the next proposal deadline needs.
	require.NoError(f, f.store.CreateBucket(f.Context(), "other", client.BucketOptions{}))
	for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
		f.cluster.Network.SetDelay("native", node.Config.Name, requestDelay)
	}
}

func (f *fixture) requireLateBucketDeletion() {
	time.Sleep(time.Minute)
	status := f.send("HEAD /runs", nil).status
	require.Contains(f, []int{http.StatusOK, http.StatusNotFound}, status)
	testutil.RequireKnownIssue(f.T, status == http.StatusNotFound,
		"a failed DeleteBucket took effect after a later CreateBucket had succeeded")
}

func TestKnownIssueCancelledDeletionFollowsLaterCreation(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.delayNativeRequests()
		ctx, cancel := context.WithCancel(f.Context())
		time.AfterFunc(3*requestDelay/2, cancel)
		require.ErrorIs(f, f.store.DeleteBucket(ctx, bucket), client.ErrOutcomeUnknown)
		f.send("PUT /runs", nil).requireOK()
		f.requireLateBucketDeletion()
	})
}

func TestKnownIssueCreationMissesUncommittedDeletion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.delayNativeRequests()
		leader := f.cluster.GetLeader(protocol.ControlGroupID)
		// The followers confirm reads, but acknowledge no log entry until resumeTime.
		resumeTime := time.Now().Add(4 * requestDelay)
		time.AfterFunc(3*requestDelay/2, func() {
			for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
				if node != leader {
					node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, _ string) error {
						if operation == filesystem.OperationSync {
							time.Sleep(time.Until(resumeTime))
						}
						return nil
					})
				}
			}
		})
		// The call returns at its proposal deadline, so the deletion is already in the leader's log.
		ctx, cancel := context.WithTimeout(f.Context(), 3*requestDelay)
		defer cancel()
		require.ErrorIs(f, f.store.DeleteBucket(ctx, bucket), client.ErrOutcomeUnknown)
		f.send("PUT /runs", nil).requireOK()
		f.requireLateBucketDeletion()
	})
}

func TestKnownIssueRepeatedGetReturnsSmallVersionAfterLostSession(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		reader := f.withUserAgent(awsCopyAgent)
		content := f.overwriteKey()
		reader.send("HEAD /runs/key", nil).requireOK()
		reader.requireContent("/runs/key", content)
		f.restartMetadataServers()
		f.overwriteSmallKey(1)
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
