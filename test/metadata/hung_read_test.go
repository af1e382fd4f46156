package metadata_test

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/filesystem"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const requestedKey = "inline-50"

// blockReads blocks each read of a file whose path contains pathPart, until resume is called.
func blockReads(node *simcluster.Node, pathPart string) (blockedCount *atomic.Int64, resume func()) {
	blockedCount = new(atomic.Int64)
	ctx, resume := context.WithCancel(context.Background())
	node.GetFileSystem().SetFaultHook(func(operation filesystem.Operation, path string) error {
		if (operation == filesystem.OperationRead) && strings.Contains(path, pathPart) {
			blockedCount.Add(1)
			<-ctx.Done()
		}
		return nil
	})
	return blockedCount, resume
}

// checkRequestsOfNewClients sends concurrent requests from clients that have received no announcement.
func (f *fixture) checkRequestsOfNewClients() {
	ctx := f.newContext(8 * time.Second)
	var requests sync.WaitGroup
	requests.Go(func() {
		_, err := f.NewClient("reader").Stat(ctx, bucketName, requestedKey)
		assert.NoError(f.t, err)
	})
	// These fill a server's slots for listings.
	for range runtime.GOMAXPROCS(0) {
		requests.Go(func() {
			_, err := f.NewClient("lister").ListPage(ctx, bucketName, client.ListOptions{})
			assert.NoError(f.t, err)
		})
	}
	requests.Go(func() {
		source := strings.NewReader("new")
		_, err := f.NewClient("writer").Put(ctx, bucketName, requestedKey, source, client.PutOptions{})
		assert.NoError(f.t, err)
	})
	requests.Wait()
}

func TestHungLogReadFailsNoRequest(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		leader := f.GetLeader(f.computeShardID(requestedKey))
		follower := f.listOtherMetadataNodes(leader)[0]
		require.NoError(t, follower.Shutdown())
		f.putDistinctInlineObjects()
		time.Sleep(3 * time.Second)
		blockedCount, resume := blockReads(leader, "/raft/log/")
		defer resume()
		f.startNodes(follower)
		for range 2 {
			time.Sleep(time.Second)
			f.checkRequestsOfNewClients()
			time.Sleep(15 * time.Second)
		}
		require.Positive(t, blockedCount.Load())

		resume()
		f.waitForPreferredLeaders()
		f.checkRequestsOfNewClients()
	})
}

func TestHungTableReadFailsNoPendingRequest(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putDistinctInlineObjects()
		f.waitForPreferredLeaders()
		leader := f.GetLeader(f.computeShardID(requestedKey))
		require.NoError(t, leader.Shutdown())
		f.startNodes(leader)
		time.Sleep(5 * time.Second)
		f.waitForPreferredLeaders()
		blockedCount, resume := blockReads(leader, ".sst")
		defer resume()
		f.checkRequestsOfNewClients()
		require.Positive(t, blockedCount.Load())
		time.Sleep(5 * time.Second)
		f.checkRequestsOfNewClients()
	})
}

func TestHungLogReadFailsNoReadWithoutSuccessor(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		leader := f.GetLeader(f.computeShardID(requestedKey))
		followers := f.listOtherMetadataNodes(leader)
		require.NoError(t, followers[0].Shutdown())
		f.putDistinctInlineObjects()
		time.Sleep(3 * time.Second)
		blockedCount, resume := blockReads(leader, "/raft/log/")
		defer resume()
		f.startNodes(followers[0])
		require.Eventually(t, func() bool { return blockedCount.Load() > 0 }, 10*time.Second, time.Millisecond)
		followers[1].Kill()
		for range 5 {
			time.Sleep(3 * time.Second)
			_, err := f.NewClient("reader").Stat(f.newContext(8*time.Second), bucketName, requestedKey)
			require.NoError(t, err)
		}

		// The first follower can now vote for a successor.
		f.startNodes(followers[1])
		time.Sleep(5 * time.Second)
		f.checkRequestsOfNewClients()
	})
}
