package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/bench"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	// maxConnectionCount applies to each pair of a client and a server.
	maxConnectionCount = 3
	// reservedDescriptorCount covers the standard streams, the runtime and name resolution.
	reservedDescriptorCount = 64
)

// generator is one process's part of a run.
type generator struct {
	options                             bench.Options
	output                              bench.OutputOptions
	metadataAddresses, storageAddresses []string
	dataCount, parityCount              int
	confirmsReads                       bool
	collectorAddress                    string
	startUnixMs                         int64

	clients []clientPools
}

// clientPools holds one client's connections, with one pool for each server.
type clientPools struct{ metadata, storage []*pool }

// runLoad measures this generator's share. The first generator prints the merged result to output.
func (g *generator) runLoad(ctx context.Context, output io.Writer) error {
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
	if err != nil {
		return err
	}
	startTime := time.Now()
	if g.startUnixMs != 0 {
		startTime = time.UnixMilli(g.startUnixMs)
	}
	report, err := bench.MeasureExternal(ctx, g.options, startTime, operations)
	if err != nil {
		return err
	}

	ctx, cancel := context.WithTimeout(ctx, collectionTimeout)
	defer cancel()
	if g.options.GeneratorIndex > 0 {
		return sendReport(ctx, g.collectorAddress, indexedReport{Index: g.options.GeneratorIndex, Report: report})
	}
	reports, err := collectReports(ctx, g.collectorAddress, g.options.GeneratorCount, report)
	if err != nil {
		return err
	}
	result := bench.Summarize(g.options, reports)
	result.Workload = "netfloor"
	return bench.WriteResult(output, *result, g.output)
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

// computeConnectionLimit returns the size of each pool, such that full pools stay within descriptorLimit.
func (g *generator) computeConnectionLimit(descriptorLimit int) (int, error) {
	poolCount := g.options.CountOwnClients() * (len(g.metadataAddresses) + len(g.storageAddresses))
	availableCount := descriptorLimit - reservedDescriptorCount - g.options.GeneratorCount
	if availableCount < poolCount {
		return 0, fmt.Errorf("%d clients need %d connections, but the file descriptor limit is %d: add generators",
			g.options.CountOwnClients(), poolCount, descriptorLimit)
	}
	return min(availableCount/poolCount, maxConnectionCount), nil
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
	var group errgroup.Group
	for remainingBytes := uint32(int(g.options.Size) / g.dataCount); remainingBytes > 0; {
		fragmentBytes := min(remainingBytes, protocol.MaxFragmentBytes)
		remainingBytes -= fragmentBytes
		sent := request{bodyBytes: min(full.bodyBytes, fragmentBytes), replyBytes: min(full.replyBytes, fragmentBytes)}
		group.Go(func() error { return sendToDistinctServers(ctx, client.storage, fragmentCount, sent) })
	}
	return group.Wait()
}

func newMetadataRequest(needsQuorum bool) request {
	return request{bodyBytes: messageBytes, replyBytes: messageBytes, needsQuorum: needsQuorum}
}

func pickElement[Element any](elements []Element) Element { return elements[rand.N(len(elements))] }

func sendToDistinctServers(ctx context.Context, pools []*pool, serverCount int, sent request) error {
	var group errgroup.Group
	for _, index := range rand.Perm(len(pools))[:serverCount] {
		group.Go(func() error { return pools[index].sendRequest(ctx, sent) })
	}
	return group.Wait()
}
