package client_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/admission"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// stagedSize is just above the inline limit, so that a put stages three fragments.
const stagedSize = 5000

type putResult struct {
	key string
	// The offsets count from the start of the load.
	startOffset, endOffset time.Duration
	err                    error
}

// runOpenLoop starts ratesBySecond[i] puts in second i, from several clients.
func (f *fixture) runOpenLoop(ratesBySecond ...int) (results []*putResult) {
	stores := []*client.Client{f.store, f.newClient("client2"), f.newClient("client3")}
	startTime := time.Now()
	var puts sync.WaitGroup
	for _, rate := range ratesBySecond {
		for index := range rate {
			result := &putResult{key: fmt.Sprint(len(results)), startOffset: time.Since(startTime)}
			results = append(results, result)
			puts.Go(func() {
				source := bytes.NewReader(make([]byte, stagedSize))
				_, result.err = stores[index%len(stores)].Put(f.ctx, bucket, result.key, source, client.PutOptions{})
				result.endOffset = time.Since(startTime)
			})
			time.Sleep(time.Second / time.Duration(rate))
		}
	}
	puts.Wait()
	return results
}

// limitPutRate caps the packet rate of the storage servers.
func (f *fixture) limitPutRate(putsPerSecond int) {
	nodes := f.listStorageNodes()
	for _, node := range nodes {
		f.Network.SetPacketRate(node.Config.Name, 3*putsPerSecond/len(nodes))
	}
}

// exemptLeasePolls counts the polls of the witnesses apart from limitPutRate. Each metadata server may send each
// witness one per second; any further one counts toward the rate.
func (f *fixture) exemptLeasePolls() {
	nextPollTimes := map[[2]string]time.Time{}
	f.Network.ExemptPackets(func(from, to string, packet []byte) bool {
		link := [2]string{from, to}
		if !isWitnessPoll(packet) || time.Now().Before(nextPollTimes[link]) {
			return false
		}
		nextPollTimes[link] = time.Now().Truncate(time.Second).Add(time.Second)
		return true
	})
}

// isWitnessPoll reports whether packet is exactly one request frame of GET_WITNESS.
func isWitnessPoll(packet []byte) bool {
	const prefixBytes, requestKind = 20, 1
	return (len(packet) >= prefixBytes) && (binary.BigEndian.Uint16(packet) == requestKind) &&
		(protocol.Method(binary.BigEndian.Uint16(packet[2:])) == protocol.Method_GET_WITNESS) &&
		(len(packet) == prefixBytes+int(binary.BigEndian.Uint32(packet[4:])))
}

func TestOverloadIsRefusedAndEndsPromptly(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		const capacity = 240
		f.limitPutRate(capacity)
		results := f.runOpenLoop(100, 480, 480, 480, 480, 480, 480, 480, 480, 100, 100, 100)
		var committedKeys []string
		var overloadedSuccessCount, refusalCount int
		for _, result := range results {
			latency := result.endOffset - result.startOffset
			if result.startOffset >= 11*time.Second {
				require.NoError(t, result.err)
				require.Less(t, latency, 200*time.Millisecond)
			}
			if errors.Is(result.err, client.ErrOverloaded) {
				require.ErrorIs(t, result.err, client.ErrUnavailable)
				refusalCount++
				continue
			}
			require.NoError(t, result.err)
			committedKeys = append(committedKeys, result.key)
			if (result.endOffset > 4*time.Second) && (result.endOffset <= 9*time.Second) {
				overloadedSuccessCount++
			}
		}
		require.Greater(t, overloadedSuccessCount, 5*capacity*9/10)
		require.Greater(t, refusalCount, 6*capacity)
		var listedKeys []string
		for entry, err := range f.store.List(f.ctx, bucket, client.ListOptions{}) {
			require.NoError(t, err)
			listedKeys = append(listedKeys, entry.Key)
		}
		slices.Sort(committedKeys)
		require.Equal(t, committedKeys, listedKeys)
	})
}

func TestClosedLoopIsNotRefusedBySaturatedCluster(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.limitPutRate(240)
		var callers sync.WaitGroup
		for index := range 500 {
			callers.Go(func() {
				for range 4 {
					source := bytes.NewReader(make([]byte, stagedSize))
					_, err := f.store.Put(f.ctx, bucket, fmt.Sprint(index), source, client.PutOptions{})
					assert.NoError(t, err)
				}
			})
		}
		callers.Wait()
	})
}

func TestFailoverUnderOpenLoopFailsNoOperation(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.limitPutRate(400)
		for _, node := range f.ListNodes(config.RoleMetadata) {
			f.Network.SetPacketRate(node.Config.Name, 2000)
		}
		time.AfterFunc(2*time.Second, f.getShardLeader("key").PowerOff)
		for _, result := range f.runOpenLoop(300, 300, 300, 300, 300) {
			require.NoError(t, result.err)
			require.Less(t, result.endOffset-result.startOffset, time.Second)
		}
	})
}

func TestStallBelowCapacityFailsNoOperation(t *testing.T) {
	runInCluster(t, func(t *testing.T, f *fixture) {
		f.exemptLeasePolls()
		f.limitPutRate(240)
		time.AfterFunc(5*time.Second, func() { f.limitPutRate(40) })
		time.AfterFunc(8*time.Second, func() { f.limitPutRate(240) })
		var maxLatency time.Duration
		for _, result := range f.runOpenLoop(slices.Repeat([]int{120}, 10)...) {
			require.NoError(t, result.err)
			maxLatency = max(maxLatency, result.endOffset-result.startOffset)
		}
		require.Greater(t, maxLatency, time.Second)
	})
}

func (f *fixture) countLookups() (lookupCount int) {
	for _, node := range f.ListNodes(config.RoleMetadata) {
		lookupCount += int(testutil.ReadMetric(f.t, node.GetRunning().Metrics(), "cpstore_metadata_lookup_seconds"))
	}
	return lookupCount
}

func TestWaitForAdmissionCausesNoLeaseRenewal(t *testing.T) {
	const lease, getCount = 6 * time.Second, 400
	configure := func(options *simcluster.Options) { options.Settings.ReadLease.Duration = lease }
	runInConfiguredCluster(t, configure, func(t *testing.T, f *fixture) {
		f.putData("key", make([]byte, stagedSize))
		f.Network.SetBandwidth(f.getShardLeader("key").Config.Name, "client", 4000)
		initialLookupCount := f.countLookups()
		startTime := time.Now()
		var gets errgroup.Group
		for range getCount {
			gets.Go(func() error {
				reader, err := f.store.Get(admission.WithoutQueueBound(f.ctx), bucket, "key", client.GetOptions{})
				if err != nil {
					return err
				}
				defer reader.Close()
				_, err = reader.WriteTo(io.Discard)
				return err
			})
			time.Sleep(lease / getCount)
		}
		require.NoError(t, gets.Wait())
		require.Greater(t, time.Since(startTime), 2*lease, "the last get must wait for more than a lease")
		require.Equal(t, getCount, f.countLookups()-initialLookupCount)
	})
}

// The callers in the middle of an object fill the links. Each that ends its object then waits for a slot.
func TestFixedCallersOfLargeGetsAreNotRefused(t *testing.T) {
	if testing.Short() {
		t.Skip("transfers about 500 MB")
	}
	runInCluster(t, func(t *testing.T, f *fixture) {
		const callerCount, objectBytes = 64, 6 << 20
		f.putData("key", make([]byte, objectBytes))
		for _, node := range f.listStorageNodes() {
			f.Network.SetBandwidth(node.Config.Name, "client", 1<<20)
		}
		endTime := time.Now().Add(40 * time.Second)
		var callers errgroup.Group
		for index := range callerCount {
			rangeBytes := int64(objectBytes * (3*index + callerCount) / (4 * callerCount))
			options := client.GetOptions{Range: &client.Range{Length: rangeBytes}}
			callers.Go(func() (err error) {
				for (err == nil) && time.Now().Before(endTime) {
					_, err = f.store.GetTo(f.ctx, bucket, "key", io.Discard, options)
				}
				return err
			})
		}
		require.NoError(t, callers.Wait())
	})
}
