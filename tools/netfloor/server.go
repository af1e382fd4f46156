package main

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"time"
)

const (
	maxQuorumRoundCount  = 64
	maxQuorumWaiterCount = 1 << 16
	quorumRoundInterval  = 500 * time.Microsecond
	acceptRetryDelay     = 100 * time.Millisecond
)

// serveRequests answers requests until ctx ends, and then closes listener.
func serveRequests(ctx context.Context, listener net.Listener, peerAddress string) {
	quorumWaiters := make(chan chan error, maxQuorumWaiterCount)
	go runQuorumRounds(ctx, newPool(peerAddress, maxQuorumRoundCount), quorumWaiters)
	acceptConnections(ctx, listener, func(connection net.Conn) error {
		return serveConnection(connection, quorumWaiters)
	})
}

// acceptConnections runs handle for each connection until ctx ends, and then closes listener.
// It retries after an error, such as the file descriptor limit.
func acceptConnections(ctx context.Context, listener net.Listener, handle func(net.Conn) error) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			slog.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		go func() {
			defer connection.Close()
			err := handle(connection)
			if (err != nil) && !errors.Is(err, io.EOF) {
				slog.Warn("connection failed", "peer", connection.RemoteAddr(), "error", err)
			}
		}()
	}
}

func serveConnection(connection net.Conn, quorumWaiters chan<- chan error) error {
	quorumResult := make(chan error, 1)
	for {
		received, err := readRequest(connection)
		if (err == nil) && received.needsQuorum {
			quorumWaiters <- quorumResult
			err = <-quorumResult
		}
		if err != nil {
			return err
		}
		_, err = connection.Write(zeros[:received.replyBytes])
		if err != nil {
			return err
		}
	}
}

// runQuorumRounds serves all waiting requests with one round trip to peer, as batched Raft does.
func runQuorumRounds(ctx context.Context, peer *pool, waiters <-chan chan error) {
	for {
		var batch []chan error
		select {
		case first := <-waiters:
			batch = append(batch, first)
		case <-ctx.Done():
			return
		}
		for len(waiters) > 0 {
			batch = append(batch, <-waiters)
		}
		go func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			err := peer.sendRequest(ctx, newMetadataRequest(false))
			for _, waiter := range batch {
				waiter <- err
			}
		}()
		time.Sleep(quorumRoundInterval)
	}
}
