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

// requireLastingCreation repeats CreateBucket until it succeeds, and requires that the bucket then stays.
func (f *fixture) requireLastingCreation() {
	for tryCount := 1; f.send("PUT /runs", nil).status != http.StatusOK; tryCount++ {
		require.Less(f, tryCount, 30)
		time.Sleep(time.Second)
	}
	time.Sleep(time.Minute)
	f.send("HEAD /runs", nil).requireOK()
}

func TestCancelledDeletionLeavesLaterCreation(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.delayNativeRequests()
		ctx, cancel := context.WithCancel(f.Context())
		time.AfterFunc(3*requestDelay/2, cancel)
		startTime := time.Now()
		require.ErrorIs(f, f.store.DeleteBucket(ctx, bucket), client.ErrOutcomeUnknown)
		require.Less(f, time.Since(startTime), 2*time.Second)
		f.requireLastingCreation()
	})
}

func TestCreationFollowsUncommittedDeletion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.leaveUncommittedDeletion(4 * requestDelay)
		f.requireLastingCreation()
	})
}

func TestCreationIsRefusedWhileDeletionStaysUncommitted(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.leaveUncommittedDeletion(4 * time.Second)
		f.send("PUT /runs", nil).requireError(http.StatusConflict, "BucketAlreadyOwnedByYou")
		f.requireLastingCreation()
	})
}

// leaveUncommittedDeletion makes a DeleteBucket fail after its request has entered the leader's log.
// The followers confirm reads, but acknowledge no log entry for stallDuration.
func (f *fixture) leaveUncommittedDeletion(stallDuration time.Duration) {
	f.delayNativeRequests()
	leader := f.cluster.GetLeader(protocol.ControlGroupID)
	resumeTime := time.Now().Add(stallDuration)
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
	ctx, cancel := context.WithTimeout(f.Context(), 3*requestDelay)
	defer cancel()
	require.ErrorIs(f, f.store.DeleteBucket(ctx, bucket), client.ErrOutcomeUnknown)
}

func TestBucketChangeSucceedsOnLinkSlowerThanFirstDeadline(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.delayNativeRequests()
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.SetDelay("native", node.Config.Name, 1500*time.Millisecond)
		}
		require.NoError(f, f.store.DeleteBucket(f.Context(), bucket))
	})
}
