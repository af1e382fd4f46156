package stripeio

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/base/buffer"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/stripe/checksum"
	"github.com/curlew-genomics/cpstore/internal/stripe/erasure"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const (
	serverCount    = 8
	metadataNodeID = serverCount + 1
	normalLatency  = time.Millisecond
)

// fixture is a Transfer with 4+2 coding and mock storage servers. Server n holds disk n.
type fixture struct {
	t        *testing.T
	transfer *Transfer
	network  *simnet.Network

	mutex                   sync.Mutex
	fragments               map[copyID]*storedFragment
	latencies               [serverCount + 1]time.Duration
	failures                [serverCount + 1]error
	requestCount, readBytes int
	// stallInterval, if set, makes every request with that spacing slow, on whichever server.
	stallInterval int
	// drawLatency, if set, maps a server's latency to that of one request. It runs under mutex.
	drawLatency func(time.Duration) time.Duration
	// queueLengths holds each server's answer to a read with an alternative, or 0 to serve it.
	queueLengths [serverCount + 1]uint32
	reports      []*protocol.ReportFragmentsRequest
}

type copyID struct {
	diskID     protocol.DiskID
	fragmentID protocol.FragmentID
}

type storedFragment struct {
	table, data []byte
	readCount   int
}

func getHostName(nodeID protocol.NodeID) string { return fmt.Sprint("server", nodeID) }

func runWithServers(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, network: simnet.New(), fragments: map[copyID]*storedFragment{}}
		clusterMap := &protocol.ClusterMap{
			Epoch: 1,
			Settings: &protocol.Settings{
				Epoch: 1, ShardCount: 1, DataFragmentCount: 4, ParityFragmentCount: 2, MinFragmentBytes: 32 << 10,
			},
			Groups: []*protocol.Group{
				{Epoch: 1, Replicas: []*protocol.Replica{{Id: protocol.NewReplicaID(metadataNodeID, 1)}}},
			},
		}
		for id := protocol.NodeID(1); id <= metadataNodeID; id++ {
			clusterMap.Nodes = append(clusterMap.Nodes, &protocol.Node{
				Epoch: 1, Id: id, Name: getHostName(id), Address: getHostName(id) + ":1",
			})
			if id != metadataNodeID {
				clusterMap.Disks = append(clusterMap.Disks, &protocol.Disk{
					Epoch: 1, Id: protocol.DiskID(id), NodeId: id,
				})
				f.latencies[id] = normalLatency
			}
			f.startServer(id)
		}
		router := routing.New(routing.Options{
			ClusterID: "test", MetadataAddresses: []string{"absent:1"},
			Credential: rpc.Credential{KeyID: "key", Secret: "secret"}, Network: f.network.Host("client"),
		})
		t.Cleanup(router.Close)
		router.Install(clusterMap)
		f.transfer = New(router)
		test(f)
	})
}

func (f *fixture) startServer(id protocol.NodeID) {
	server := rpc.NewServer(rpc.ServerOptions{ClusterID: "test",
		GetSecrets: func(context.Context, string) ([]string, error) {
			return []string{"secret"}, nil
		}})
	rpc.Handle(server, protocol.Method_WRITE_FRAGMENT, rpc.AccessKey,
		func(ctx context.Context, call *rpc.Call, request *protocol.WriteFragmentRequest) (rpc.Message, error) {
			return nil, f.serveRequest(ctx, id, func() error {
				stored := &storedFragment{table: request.ChecksumTable, data: slices.Clone(call.Payload().Bytes)}
				f.fragments[copyID{request.DiskId, protocol.FragmentID(request.FragmentId)}] = stored
				return nil
			})
		})
	rpc.HandleAsync(server, protocol.Method_READ_FRAGMENT, rpc.AccessKey,
		func(call *rpc.Call, request *protocol.ReadFragmentRequest) {
			go func() {
				err := f.serveRequest(call.Context(), id, func() error {
					stored := f.fragments[copyID{request.DiskId, protocol.FragmentID(request.FragmentId)}]
					if stored == nil {
						return protocol.Errorf(protocol.Code_NOT_FOUND, "fragment not found")
					}
					if request.HasAlternative && f.queueLengths[id] > 0 {
						call.Reply(&protocol.ReadFragmentResponse{QueueLength: f.queueLengths[id]})
						return nil
					}
					data := stored.data[request.FirstBlock*checksum.BlockSize : min(
						int(request.FirstBlock+request.BlockCount)*checksum.BlockSize, len(stored.data),
					)]
					if request.ByteCount > 0 {
						data = data[request.ByteOffset:][:request.ByteCount]
					}
					f.readBytes += len(data)
					stored.readCount++
					call.ReplyPayload(
						&protocol.ReadFragmentResponse{ChecksumTable: stored.table}, buffer.Wrap(slices.Clone(data)),
					)
					return nil
				})
				if err != nil {
					call.Fail(err)
				}
			}()
		})
	rpc.Handle(server, protocol.Method_REPORT_FRAGMENTS, rpc.AccessKey,
		func(_ context.Context, _ *rpc.Call, request *protocol.ReportFragmentsRequest) (rpc.Message, error) {
			f.update(func() { f.reports = append(f.reports, request) })
			return nil, nil
		})
	listener, err := f.network.Host(getHostName(id)).Listen(getHostName(id) + ":1")
	require.NoError(f.t, err)
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(func() { server.Close() })
}

func (f *fixture) serveRequest(ctx context.Context, id protocol.NodeID, serve func() error) (err error) {
	var latency time.Duration
	f.update(func() {
		f.requestCount++
		latency = f.latencies[id]
		err = f.failures[id]
		if f.drawLatency != nil {
			latency = f.drawLatency(latency)
		}
		if f.stallInterval > 0 && f.requestCount%f.stallInterval == 0 {
			latency = 100 * normalLatency
		}
	})
	select {
	case <-time.After(latency):
	case <-ctx.Done():
		return ctx.Err()
	}
	if err == nil {
		f.update(func() { err = serve() })
	}
	return err
}

func (f *fixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

// countRequests returns the number of fragment requests that run caused.
func (f *fixture) countRequests(run func()) (requestCount int) {
	f.update(func() {
		f.requestCount = 0
		f.readBytes = 0
	})
	run()
	synctest.Wait()
	f.update(func() { requestCount = f.requestCount })
	return requestCount
}

func measureDuration(run func()) time.Duration {
	startedAt := time.Now()
	run()
	return time.Since(startedAt)
}

func (f *fixture) tryStage(size int) (*protocol.Stripe, []byte, error) {
	data := testutil.GenerateBytes(size)
	stripe, err := f.transfer.Stage(f.t.Context(), protocol.NewAttemptID(1, 1, time.Now()), data)
	return stripe, data, err
}

// stageData also checks that every fragment is on the disk that the descriptor names.
func (f *fixture) stageData(size int) (*protocol.Stripe, []byte) {
	stripe, data, err := f.tryStage(size)
	require.NoError(f.t, err)
	require.NoError(f.t, stripe.Validate())
	for index := range stripe.DiskIds {
		require.NotNil(f.t, f.getFragment(stripe, index), "fragment %d", index)
	}
	return stripe, data
}

func (f *fixture) getFragment(stripe *protocol.Stripe, index int) (stored *storedFragment) {
	f.update(func() { stored = f.fragments[copyID{stripe.DiskIds[index], stripe.FragmentID(index)}] })
	return stored
}

func (f *fixture) tryRead(stripe *protocol.Stripe, offset, end int) (data []byte, err error) {
	for offset < end {
		extent := erasure.PlanExtent(stripe, offset, end, 1<<20)
		pieces, err := f.transfer.ReadExtent(f.t.Context(), stripe, extent)
		if err != nil {
			return nil, err
		}
		for _, piece := range pieces {
			data = append(data, piece.Bytes...)
		}
		ReleaseAll(pieces)
		offset += extent.Length
	}
	return data, nil
}

func (f *fixture) requireRange(stripe *protocol.Stripe, data []byte, offset, end int) {
	actual, err := f.tryRead(stripe, offset, end)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(data[offset:end], actual), "bytes %d to %d differ", offset, end)
}
