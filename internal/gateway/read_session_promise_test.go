package gateway_test

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// A listing must reopen only the keys in its response.
func TestPromiseListingReopensOnlyReturnedKeys(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f = f.withUserAgent(cppSDKAgent)
		// firstKey sorts before "key", and its shard has another leader.
		firstKey := "a"
		for f.getLeader(firstKey) == f.getLeader("key") {
			firstKey += "a"
		}
		f.put("/runs/"+firstKey, []byte("content"))
		openedContent := f.overwriteKey()
		f.send("HEAD /runs/key", nil).requireOK()
		f.requireContinuation(openedContent)
		f.overwriteKey()
		f.requireRefusal(laterRange)

		listing := f.send("GET /runs?list-type=2&max-keys=1", nil).requireOK()
		require.Equal(f, []string{firstKey}, listing.findElements("Key"))
		status := f.send("GET /runs/key", nil, laterRange).status
		require.Equal(f, http.StatusPreconditionFailed, status, "the listing omitted the key, but reopened it")
	})
}

// A leadership transfer without any crash must not let an opened download continue in another version.
func TestPromiseReadSessionSurvivesLeadershipTransfer(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		// 1,700 sessions fill a fifth of the simulated table, so none is evicted.
		const readerCount, backgroundReaderCount = 1200, 500
		f.cluster.Network.SetDefaultDelay(250 * time.Microsecond)
		getReader := func(index int) *fixture {
			return f.withUserAgent(fmt.Sprintf("%s exec-env/job-%d", awsCopyAgent, index))
		}
		time.Sleep(10 * time.Second)
		f.overwriteKey()
		source := bytes.NewReader(testutil.GenerateBytes(300 << 10))
		_, err := f.store.Put(f.Context(), bucket, "other", source, client.PutOptions{})
		require.NoError(f, err)
		for index := range readerCount {
			getReader(index).send("HEAD /runs/key", nil).requireOK()
		}
		f.overwriteKey()
		time.Sleep(time.Second)
		leader := f.getLeader("key")
		require.NoError(f, leader.Shutdown())
		require.NoError(f, leader.Start())

		// Each reader sends its next range at another time, while the leadership returns to the restarted server.
		restartTime := time.Now()
		time.Sleep(2 * time.Second)
		var splicedCount atomic.Int64
		var requests sync.WaitGroup
		for index := range readerCount {
			time.Sleep(2 * time.Millisecond)
			requests.Go(func() { getReader(readerCount+index%backgroundReaderCount).send("HEAD /runs/key", nil) })
			requests.Go(func() {
				if getReader(index).send("GET /runs/key", nil, laterRange).status == http.StatusPartialContent {
					splicedCount.Add(1)
					f.Logf("reader %d continued in the new version after %v", index, time.Since(restartTime))
				}
			})
		}
		requests.Wait()
		require.Same(f, leader, f.getLeader("key"))
		require.Zero(f, splicedCount.Load(), "number of spliced downloads")
	})
}

// A session must survive a leader's crash although the followers' connections were reset a minute earlier.
func TestPromiseReadSessionSurvivesEarlierPartition(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		time.Sleep(10 * time.Second)
		f.overwriteKey()
		leader := f.getLeader("key")
		var readers []*fixture
		for _, follower := range f.cluster.ListNodes(config.RoleMetadata) {
			if follower == leader {
				continue
			}
			f.cluster.Network.Isolate(follower.Config.Name)
			time.Sleep(time.Second)
			reader := f.withUserAgent(cppSDKAgent + " exec-env/" + follower.Config.Name)
			reader.send("HEAD /runs/key", nil).requireOK()
			readers = append(readers, reader)
			time.Sleep(10 * time.Second)
			f.cluster.Network.Heal()
			time.Sleep(30 * time.Second)
		}
		f.overwriteKey()
		require.Same(f, leader, f.getLeader("key"))
		leader.Kill()
		for _, reader := range readers {
			require.Equal(f, http.StatusPreconditionFailed, reader.send("GET /runs/key", nil, laterRange).status)
		}
	})
}

// A HEAD that its client has abandoned and repeated must not reopen the key during the download.
func TestPromiseAbandonedHeadReopensNoSession(t *testing.T) {
	// Through a tunnel, the first HEAD would be answered before its client abandons it.
	runWithOptions(t, "http", simcluster.RefuseTunnels, func(f *fixture) {
		f = f.withUserAgent(awsCopyAgent)
		openedContent := f.overwriteKey()
		f.withUserAgent("other").send("HEAD /runs/key", nil).requireOK()
		f.cluster.Network.Block("gateway-1", f.getLeader("key").Config.Name)
		abandoned := f.dial().sendHeader("HEAD /runs/key")
		time.Sleep(2 * time.Second)
		abandoned.Close()

		f.viaGateway(1).send("HEAD /runs/key", nil).requireOK()
		f.requireContinuation(openedContent)
		f.overwriteKey()
		f.requireRefusal(laterRange)
		time.Sleep(time.Second)
		f.cluster.Network.Heal()
		time.Sleep(time.Second)
		require.Equal(f, http.StatusPreconditionFailed, f.viaGateway(1).send("GET /runs/key", nil, laterRange).status)
	})
}
