package main

import (
	"bytes"
	"encoding/json"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// startServers runs serve on each of serverCount loopback listeners, and returns their addresses.
func startServers(t *testing.T, serverCount int, serve func(net.Listener)) (addresses []string) {
	for range serverCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addresses = append(addresses, listener.Addr().String())
		go serve(listener)
	}
	return addresses
}

func newTestGenerator(addresses []string) *generator {
	return &generator{
		options:           bench.Options{Workload: "peak", Duration: time.Second, ClientCount: 2},
		output:            bench.OutputOptions{IsJSON: true},
		metadataAddresses: addresses[:1], storageAddresses: addresses[1:],
		dataCount: 2, parityCount: 3, confirmsReads: true,
	}
}

// startRecordingServers returns a generator, and the requests that its servers receive.
func startRecordingServers(t *testing.T, workload string) (*generator, <-chan request) {
	requests := make(chan request, 100)
	g := newTestGenerator(startServers(t, 6, func(listener net.Listener) {
		acceptConnections(t.Context(), listener, func(connection net.Conn) error {
			for {
				received, err := readRequest(connection)
				if err != nil {
					return err
				}
				requests <- received
				_, _ = connection.Write(zeros[:received.replyBytes]) // The caller detects a failure.
			}
		})
	}))
	g.options.Workload = workload
	require.NoError(t, g.options.Complete())
	require.NoError(t, g.createClients())
	return g, requests
}

func TestOperationsSendTheFragmentsOfLarge(t *testing.T) {
	g, requests := startRecordingServers(t, "large")
	operations, err := g.selectOperations()
	require.NoError(t, err)
	require.NoError(t, operations.Put(t.Context()))
	require.NoError(t, operations.Get(t.Context()))
	counts := map[request]int{}
	for len(requests) > 0 {
		counts[<-requests]++
	}
	// 64 MiB are 8 stripes of 2+3.
	stage := request{bodyBytes: 4 << 20, replyBytes: 200}
	read := request{bodyBytes: 200, replyBytes: 4 << 20}
	require.Equal(t, map[request]int{stage: 40, read: 16}, counts)
}

func TestUnsupportedWorkloadOrMixIsRejected(t *testing.T) {
	_, err := (&generator{options: bench.Options{Workload: "range"}}).selectOperations()
	require.ErrorContains(t, err, "expected peak or large")
	_, err = (&generator{options: bench.Options{Workload: "peak", Mix: map[string]int{"list": 1}}}).selectOperations()
	require.ErrorContains(t, err, "expected only put and get")
}

// Published figures are comparable only as long as these messages do not change.
func TestOperationsSendTheMessagesOfPeak(t *testing.T) {
	g, requests := startRecordingServers(t, "peak")
	require.NoError(t, g.sendPut(t.Context()))
	require.NoError(t, g.sendGet(t.Context()))

	stage := request{bodyBytes: 32768, replyBytes: 200}
	quorum := request{bodyBytes: 200, replyBytes: 200, needsQuorum: true}
	read := request{bodyBytes: 200, replyBytes: 32768}
	expectedRequests := []request{stage, stage, stage, stage, stage, quorum, quorum, read, read}
	require.Len(t, requests, len(expectedRequests))
	for _, expected := range expectedRequests {
		require.Equal(t, expected, <-requests)
	}
	require.Equal(t, []byte{0, 0, 0, 200, 0, 0, 0, 200, 1}, quorum.encodeHeader())
}

func TestFirstGeneratorPrintsTheMergedResult(t *testing.T) {
	addresses := startServers(t, 6, func(listener net.Listener) {
		serveRequests(t.Context(), listener, listener.Addr().String())
	})
	// A port that is bound on 127.0.0.1 is free on 127.0.0.2.
	_, port, err := net.SplitHostPort(addresses[0])
	require.NoError(t, err)
	var output bytes.Buffer
	var group errgroup.Group
	for index := range 2 {
		g := newTestGenerator(addresses)
		g.options.Rate = 500
		g.options.GeneratorCount = 2
		g.options.GeneratorIndex = index
		g.collectorAddress = net.JoinHostPort("127.0.0.2", port)
		group.Go(func() error { return g.runLoad(t.Context(), &output) })
	}
	require.NoError(t, group.Wait())
	var result bench.Result
	require.NoError(t, json.Unmarshal(output.Bytes(), &result))
	require.Empty(t, result.Errors)
	require.Equal(t, 2, result.GeneratorCount)
	require.InEpsilon(t, 500, result.Operations["put"].Count+result.Operations["get"].Count, 0.28)
}

func TestConnectionsStayWithinTheDescriptorLimit(t *testing.T) {
	g := newTestGenerator(make([]string, 272))
	g.options.ClientCount = 19
	require.NoError(t, g.options.Complete())
	for descriptorLimit, expectedLimit := range map[int]int{1 << 20: 3, 12_000: 2, 6000: 1} {
		connectionLimit, err := g.computeConnectionLimit(descriptorLimit)
		require.NoError(t, err)
		require.Equal(t, expectedLimit, connectionLimit)
	}
	_, err := g.computeConnectionLimit(4096)
	require.ErrorContains(t, err, "file descriptor limit is 4096")
}

func TestOversizedRequestIsRejected(t *testing.T) {
	_, err := readRequest(bytes.NewReader(request{replyBytes: protocol.MaxFragmentBytes + 1}.encodeHeader()))
	require.ErrorContains(t, err, "exceeds the limit")
}
