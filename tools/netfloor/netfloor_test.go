package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/tools/internal/group"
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
		group:     group.Group[*bench.Report]{Timeout: time.Minute},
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

// runTwoGenerators returns the error of each. configureSecond may change the second one.
func runTwoGenerators(t *testing.T, output io.Writer, configureSecond func(*generator)) []error {
	addresses := startServers(t, 6, func(listener net.Listener) {
		serveRequests(t.Context(), listener, listener.Addr().String())
	})
	errs := make([]error, 2)
	var generators sync.WaitGroup
	for index := range errs {
		g := newTestGenerator(addresses)
		g.options.Rate = 500
		g.options.GeneratorCount = 2
		g.options.GeneratorIndex = index
		g.group.CollectorAddress = replaceHost(t, addresses[0], "127.0.0.2")
		if index == 1 {
			configureSecond(g)
		}
		generators.Go(func() { errs[index] = g.runLoad(t.Context(), output) })
	}
	generators.Wait()
	return errs
}

// replaceHost returns a free address: a port that is bound on 127.0.0.1 is free on other loopback hosts.
func replaceHost(t *testing.T, address, host string) string {
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	return net.JoinHostPort(host, port)
}

func TestEveryGeneratorReportsTheDeadLinkOfOne(t *testing.T) {
	errs := runTwoGenerators(t, io.Discard, func(g *generator) {
		g.metadataAddresses = []string{replaceHost(t, g.metadataAddresses[0], "127.0.0.3")}
	})
	for _, err := range errs {
		require.ErrorContains(t, err, "process 1: dial tcp 127.0.0.3")
	}
}

func TestInterruptedLoadReportsItsFirstError(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stagedFragments := make(chan struct{}, 5)
	g := newTestGenerator(startServers(t, 6, func(listener net.Listener) {
		// The servers drop the connections of the first put, and interrupt the run during the second.
		acceptConnections(t.Context(), listener, func(connection net.Conn) error {
			received, err := readRequest(connection)
			for ; (err == nil) && (received.bodyBytes == messageBytes); received, err = readRequest(connection) {
				_, _ = connection.Write(zeros[:received.replyBytes]) // The caller detects a failure.
			}
			select {
			case stagedFragments <- struct{}{}:
			default:
				cancel()
			}
			return err
		})
	}))
	g.options = bench.Options{Workload: "peak", Duration: time.Minute, Concurrency: 1, Mix: map[string]int{"put": 1}}
	err := g.runLoad(ctx, io.Discard)
	require.ErrorIs(t, err, io.EOF)
	require.ErrorContains(t, err, "interrupted")
}

func TestProbeExcludesTheMachinesThatCoverTheFailedLinks(t *testing.T) {
	failedLinks := [][2]int{{0, 2}, {2, 1}, {3, 2}, {3, 4}}
	require.Equal(t, []string{"c", "d"}, selectExclusions([]string{"a", "b", "c", "d", "e"}, failedLinks))
}

func TestFirstGeneratorPrintsTheMergedResult(t *testing.T) {
	var output bytes.Buffer
	require.NoError(t, errors.Join(runTwoGenerators(t, &output, func(*generator) {})...))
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

	// Each server has a pool of every client of every generator.
	g.options.ClientCount = 9000
	g.options.GeneratorCount = 500
	connectionLimit, err := g.computeConnectionLimit(20_000)
	require.NoError(t, err)
	require.Equal(t, 2, connectionLimit)
}

func TestOversizedRequestIsRejected(t *testing.T) {
	_, err := readRequest(bytes.NewReader(request{replyBytes: protocol.MaxFragmentBytes + 1}.encodeHeader()))
	require.ErrorContains(t, err, "exceeds the limit")
}
