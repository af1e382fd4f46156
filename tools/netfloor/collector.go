package main

import (
	"context"
	"encoding/gob"
	"fmt"
	"net"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/bench"
)

const (
	// collectionTimeout exceeds callTimeout, by which the end of the slowest generator may be delayed.
	collectionTimeout = callTimeout + 15*time.Second
	dialRetryDelay    = 100 * time.Millisecond
)

// indexedReport is the message from a generator to the first one.
type indexedReport struct {
	Index  int
	Report *bench.Report
}

// sendReport retries until the first generator has finished its load and listens at address.
// The connection is closed when ctx ends.
func sendReport(ctx context.Context, address string, message indexedReport) error {
	for {
		connection, dialErr := new(net.Dialer).DialContext(ctx, "tcp", address)
		if dialErr == nil {
			context.AfterFunc(ctx, func() { connection.Close() })
			return gob.NewEncoder(connection).Encode(message)
		}
		err := async.Sleep(ctx, dialRetryDelay)
		if err != nil {
			return fmt.Errorf("send the report to the collector: %w", dialErr)
		}
	}
}

// collectReports returns the reports of all generators by index. first is the caller's own.
func collectReports(ctx context.Context, address string, generatorCount int, first *bench.Report,
) ([]*bench.Report, error) {
	reports := make([]*bench.Report, generatorCount)
	reports[0] = first
	if generatorCount == 1 {
		return reports, nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	messages := make(chan indexedReport, generatorCount)
	go acceptConnections(ctx, listener, func(connection net.Conn) error {
		var message indexedReport
		err := gob.NewDecoder(connection).Decode(&message)
		if err != nil {
			return err
		}
		if (message.Index < 1) || (message.Index >= generatorCount) {
			return fmt.Errorf("generator index is %d, expected 1 to %d", message.Index, generatorCount-1)
		}
		messages <- message
		return nil
	})
	for len(listMissingIndexes(reports)) > 0 {
		select {
		case message := <-messages:
			reports[message.Index] = message.Report
		case <-ctx.Done():
			return nil, fmt.Errorf("no report from generators %v: %w", listMissingIndexes(reports), ctx.Err())
		}
	}
	return reports, nil
}

func listMissingIndexes(reports []*bench.Report) (indexes []int) {
	for index, report := range reports {
		if report == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
