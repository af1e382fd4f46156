package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/tools/internal/group"
)

const (
	// maxConnectionCount applies to each pair of a client and a server.
	maxConnectionCount = 3
	// reservedDescriptorCount covers the standard streams, the runtime and name resolution.
	reservedDescriptorCount = 64
	dialConcurrency         = 32
)

// generator is one process's part of a run.
type generator struct {
	options                             bench.Options
	output                              bench.OutputOptions
	metadataAddresses, storageAddresses []string
	dataCount, parityCount              int
	confirmsReads                       bool
	group                               group.Group[*bench.Report]

	clients      []clientPools
	firstErr     error
	firstErrOnce sync.Once
}

// clientPools holds one client's connections, with one pool for each server.
type clientPools struct{ metadata, storage []*pool }

// runLoad measures this generator's share. The first generator prints the merged result to output.
func (g *generator) runLoad(ctx context.Context, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	g.options.Bucket = "unused" // Complete requires a name if there are several generators.
	operations, err := g.selectOperations()
	if err != nil {
		return err
	}
	err = errors.Join(g.options.Complete(), g.validateTopology())
	if err != nil {
		return err
	}
	err = g.createClients()
	if err == nil {
		err = g.connectClients(ctx)
	}
	g.group.Index = g.options.GeneratorIndex
	g.group.Count = g.options.GeneratorCount
	startTime, err := g.group.NegotiateStartTime(ctx, err)
	if err != nil {
		return fmt.Errorf("before the load: %w", err)
	}
	if g.group.Index == 0 {
		fmt.Fprintln(os.Stderr, "measuring") // bench-fleet.sh waits for this line, as from cpstore bench.
	}
	report, err := bench.MeasureExternal(ctx, g.options, startTime, bench.ExternalOperations{
		Put: g.recordFirstError(operations.Put), Get: g.recordFirstError(operations.Get),
	})
	if err != nil {
		return errors.Join(g.firstErr, fmt.Errorf("the load was interrupted after %s of %s: %w",
			time.Since(startTime).Round(time.Second), g.options.Warmup+g.options.Duration, context.Cause(ctx)))
	}
	reports, err := g.group.CollectResults(report)
	if reports == nil {
		return err
	}
	result := bench.Summarize(g.options, reports)
	result.Workload = "netfloor"
	return bench.WriteResult(output, *result, g.output)
}

// recordFirstError wraps operation. It logs the load's first error at once, and keeps it for an interrupted run.
func (g *generator) recordFirstError(operation func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		err := operation(ctx)
		if (err != nil) && (ctx.Err() == nil) {
			g.firstErrOnce.Do(func() {
				g.firstErr = err
				slog.Error("the first operation failed", "error", err)
			})
		}
		return err
	}
}

func (g *generator) selectOperations() (bench.ExternalOperations, error) {
	for name := range g.options.Mix {
		if (name != "put") && (name != "get") {
			return bench.ExternalOperations{}, fmt.Errorf("--mix has %q, expected only put and get", name)
		}
	}
	switch g.options.Workload {
	case "peak":
		return bench.ExternalOperations{Put: g.sendPut, Get: g.sendGet}, nil
	case "large":
		return bench.ExternalOperations{Put: g.sendLargePut, Get: g.sendLargeGet}, nil
	}
	return bench.ExternalOperations{}, fmt.Errorf("--workload is %q, expected peak or large", g.options.Workload)
}

func (g *generator) validateTopology() error {
	if len(g.metadataAddresses) == 0 {
		return errors.New("--metadata is empty, expected at least one address")
	}
	if (g.dataCount < 1) || (g.parityCount < 0) || (g.dataCount > len(g.storageAddresses)-g.parityCount) {
		return fmt.Errorf("coding is %d+%d with %d storage addresses, expected k >= 1, m >= 0 and k+m addresses",
			g.dataCount, g.parityCount, len(g.storageAddresses))
	}
	return nil
}

func (g *generator) createClients() error {
	var descriptors syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors)
	if err != nil {
		return fmt.Errorf("read the file descriptor limit: %w", err)
	}
	connectionLimit, err := g.computeConnectionLimit(int(min(descriptors.Cur, 1<<30)))
	if err != nil {
		return err
	}
	if connectionLimit < maxConnectionCount {
		slog.Warn("the file descriptor limit reduces the connections per client and server", "count", connectionLimit)
	}
	createPools := func(addresses []string) (pools []*pool) {
		for _, address := range addresses {
			pools = append(pools, newPool(address, connectionLimit))
		}
		return pools
	}
	for range g.options.CountOwnClients() {
		created := clientPools{metadata: createPools(g.metadataAddresses), storage: createPools(g.storageAddresses)}
		g.clients = append(g.clients, created)
	}
	return nil
}

// connectClients opens one connection from each client to each server, and returns the first error.
// Under load, slow handshakes would make every pool dial up to its limit, and a dead link would only cause timeouts.
func (g *generator) connectClients(ctx context.Context) error {
	dials, ctx := errgroup.WithContext(ctx)
	dials.SetLimit(dialConcurrency)
	for _, client := range g.clients {
		pools := slices.Concat(client.metadata, client.storage)
		for _, index := range rand.Perm(len(pools)) {
			dials.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, callTimeout)
				defer cancel()
				return pools[index].sendRequest(ctx, newMetadataRequest(index < len(client.metadata)))
			})
		}
	}
	return dials.Wait()
}

// computeConnectionLimit returns the size of each pool, such that full pools stay within descriptorLimit,
// both here and on a server with the same limit.
func (g *generator) computeConnectionLimit(descriptorLimit int) (int, error) {
	poolCount := g.options.CountOwnClients() * (len(g.metadataAddresses) + len(g.storageAddresses))
	availableCount := descriptorLimit - reservedDescriptorCount - g.options.GeneratorCount
	if availableCount < poolCount {
		return 0, fmt.Errorf("%d clients need %d connections, but the file descriptor limit is %d: add generators",
			g.options.CountOwnClients(), poolCount, descriptorLimit)
	}
	if availableCount < g.options.ClientCount {
		return 0, fmt.Errorf("a server needs %d connections, but the file descriptor limit is %d: use fewer clients",
			g.options.ClientCount, descriptorLimit)
	}
	return min(availableCount/max(poolCount, g.options.ClientCount), maxConnectionCount), nil
}

// sendPut stages k+m fragments and then commits.
func (g *generator) sendPut(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client := pickElement(g.clients)
	stage := request{bodyBytes: uint32(objectBytes / g.dataCount), replyBytes: messageBytes}
	err := sendToDistinctServers(ctx, client.storage, g.dataCount+g.parityCount, stage)
	if err != nil {
		return err
	}
	return pickElement(client.metadata).sendRequest(ctx, newMetadataRequest(true))
}

// sendGet looks up a key and then reads k fragments.
func (g *generator) sendGet(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client := pickElement(g.clients)
	err := pickElement(client.metadata).sendRequest(ctx, newMetadataRequest(g.confirmsReads))
	if err != nil {
		return err
	}
	read := request{bodyBytes: messageBytes, replyBytes: uint32(objectBytes / g.dataCount)}
	return sendToDistinctServers(ctx, client.storage, g.dataCount, read)
}

func (g *generator) sendLargePut(ctx context.Context) error {
	stage := request{bodyBytes: protocol.MaxFragmentBytes, replyBytes: messageBytes}
	return g.sendStripes(ctx, g.dataCount+g.parityCount, stage)
}

func (g *generator) sendLargeGet(ctx context.Context) error {
	return g.sendStripes(ctx, g.dataCount, request{bodyBytes: messageBytes, replyBytes: protocol.MaxFragmentBytes})
}

// sendStripes transfers all stripes of a large object concurrently, without metadata requests.
// full is the request for a fragment of a full stripe.
func (g *generator) sendStripes(ctx context.Context, fragmentCount int, full request) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	client := pickElement(g.clients)
	var requests errgroup.Group
	for remainingBytes := uint32(int(g.options.Size) / g.dataCount); remainingBytes > 0; {
		fragmentBytes := min(remainingBytes, protocol.MaxFragmentBytes)
		remainingBytes -= fragmentBytes
		sent := request{bodyBytes: min(full.bodyBytes, fragmentBytes), replyBytes: min(full.replyBytes, fragmentBytes)}
		requests.Go(func() error { return sendToDistinctServers(ctx, client.storage, fragmentCount, sent) })
	}
	return requests.Wait()
}

func newMetadataRequest(needsQuorum bool) request {
	return request{bodyBytes: messageBytes, replyBytes: messageBytes, needsQuorum: needsQuorum}
}

func pickElement[Element any](elements []Element) Element { return elements[rand.N(len(elements))] }

func sendToDistinctServers(ctx context.Context, pools []*pool, serverCount int, sent request) error {
	var requests errgroup.Group
	for _, index := range rand.Perm(len(pools))[:serverCount] {
		requests.Go(func() error { return pools[index].sendRequest(ctx, sent) })
	}
	return requests.Wait()
}
