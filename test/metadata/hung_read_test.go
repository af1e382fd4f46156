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
func (f *fixture) checkRequestsOfNewClients(key string) {
	ctx := f.newContext(8 * time.Second)
	var requests sync.WaitGroup
	requests.Go(func() {
		_, err := f.NewClient("reader").Stat(ctx, bucketName, key)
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
		_, err := f.NewClient("writer").Put(ctx, bucketName, key, strings.NewReader("new"), client.PutOptions{})
		assert.NoError(f.t, err)
	})
	requests.Wait()
}

func TestHungLogReadFailsNoRequest(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const key = "inline-50"
		f.waitForPreferredLeaders()
		leader := f.GetLeader(f.computeShardID(key))
		follower := f.listOtherMetadataNodes(leader)[0]
		require.NoError(t, follower.Shutdown())
		f.putDistinctInlineObjects()
		time.Sleep(3 * time.Second)
		blockedCount, resume := blockReads(leader, "/raft/log/")
		defer resume()
		f.startNodes(follower)
		for range 2 {
			time.Sleep(time.Second)
			f.checkRequestsOfNewClients(key)
			time.Sleep(15 * time.Second)
		}
		require.Positive(t, blockedCount.Load())

		resume()
		f.waitForPreferredLeaders()
		f.checkRequestsOfNewClients(key)
	})
}

func TestHungTableReadFailsNoPendingRequest(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		const key = "inline-50"
		f.putDistinctInlineObjects()
		f.waitForPreferredLeaders()
		leader := f.GetLeader(f.computeShardID(key))
		require.NoError(t, leader.Shutdown())
		f.startNodes(leader)
		time.Sleep(5 * time.Second)
		f.waitForPreferredLeaders()
		blockedCount, resume := blockReads(leader, ".sst")
		defer resume()
		f.checkRequestsOfNewClients(key)
		require.Positive(t, blockedCount.Load())
		time.Sleep(5 * time.Second)
		f.checkRequestsOfNewClients(key)
	})
}
