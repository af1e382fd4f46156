package main

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/bench"
)

const (
	dialRetryDelay = 250 * time.Millisecond
	// startDelay gives every process time to learn the common start time.
	startDelay = time.Second
)

// group is one process's membership among the processes of a run. The first listens at collectorAddress.
type group struct {
	collectorAddress string
	index, count     int
	// timeout bounds each wait for the other processes.
	timeout time.Duration

	// members holds, in the first process, the connections to all others by index. Elsewhere it holds only index 0.
	members map[int]*member
}

type member struct {
	connection net.Conn
	encoder    *gob.Encoder
	decoder    *gob.Decoder
	// greeting is the first message of the connection.
	greeting message
}

// message is a greeting, its answer with StartTime, or a result.
type message struct {
	Index int
	// Failure is the text of the error that prevents the run.
	Failure   string
	StartTime time.Time
	Report    *bench.Report
	Links     []linkResult
	Usage     *machineUsage
}

// newMember closes connection when ctx ends.
func newMember(ctx context.Context, connection net.Conn) *member {
	context.AfterFunc(ctx, func() { connection.Close() })
	return &member{connection: connection, encoder: gob.NewEncoder(connection), decoder: gob.NewDecoder(connection)}
}

func (m *member) receiveMessage(timeout time.Duration) (received message, err error) {
	_ = m.connection.SetReadDeadline(time.Now().Add(timeout)) // It fails only on a closed connection, as does the read.
	err = m.decoder.Decode(&received)
	return received, err
}

// negotiateStartTime waits until every process has called it. If any passed a setupErr, all return that error.
// The connections stay open until ctx ends.
func (g *group) negotiateStartTime(ctx context.Context, setupErr error) (time.Time, error) {
	if (g.index < 0) || (g.index >= g.count) {
		return time.Time{}, fmt.Errorf("index is %d, expected 0 to %d", g.index, g.count-1)
	}
	greeting := message{Index: g.index}
	if setupErr != nil {
		greeting.Failure = fmt.Sprintf("process %d: %v", g.index, setupErr)
	}
	exchangeGreetings := g.answerGreetings
	if g.index > 0 {
		exchangeGreetings = g.sendGreeting
	}
	answer, err := exchangeGreetings(ctx, greeting)
	if answer.Failure != "" {
		return time.Time{}, errors.New(answer.Failure)
	}
	return answer.StartTime, errors.Join(setupErr, err)
}

// sendGreeting retries until the first process listens, and returns its answer.
func (g *group) sendGreeting(ctx context.Context, greeting message) (answer message, err error) {
	dialCtx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	connection, err := new(net.Dialer).DialContext(dialCtx, "tcp", g.collectorAddress)
	for (err != nil) && (async.Sleep(dialCtx, dialRetryDelay) == nil) {
		connection, err = new(net.Dialer).DialContext(dialCtx, "tcp", g.collectorAddress)
	}
	if err == nil {
		g.members = map[int]*member{0: newMember(ctx, connection)}
		err = g.members[0].encoder.Encode(greeting)
	}
	if err == nil {
		// The first process's own timeout expires earlier, so that its answer names the missing processes.
		answer, err = g.members[0].receiveMessage(2 * g.timeout)
	}
	if err != nil {
		return answer, fmt.Errorf("wait for the collector %s: %w", g.collectorAddress, cmp.Or(context.Cause(ctx), err))
	}
	return answer, nil
}

// answerGreetings sends each process the start time or the first failure, and returns that answer.
func (g *group) answerGreetings(ctx context.Context, answer message) (message, error) {
	acceptErr := g.acceptMembers(ctx)
	for _, joined := range g.members {
		answer.Failure = cmp.Or(answer.Failure, joined.greeting.Failure)
	}
	if acceptErr != nil {
		answer.Failure = cmp.Or(answer.Failure, acceptErr.Error())
	}
	answer.StartTime = time.Now().Add(startDelay)
	var err error
	for _, joined := range g.members {
		err = errors.Join(err, joined.encoder.Encode(answer))
	}
	return answer, err
}

// acceptMembers closes its listener before it returns, so a process that is already in the next run cannot join.
func (g *group) acceptMembers(ctx context.Context) error {
	if g.count == 1 {
		return nil
	}
	listener, err := listenForAddress(ctx, g.collectorAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	acceptCtx, cancel := context.WithTimeout(ctx, g.timeout)
	defer cancel()
	context.AfterFunc(acceptCtx, func() { listener.Close() })
	g.members = map[int]*member{}
	for len(g.members) < g.count-1 {
		connection, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("processes %v did not join: %w", g.listMissingIndexes(), cmp.Or(acceptCtx.Err(), err))
		}
		joined := newMember(ctx, connection)
		joined.greeting, err = joined.receiveMessage(callTimeout)
		if err != nil {
			return fmt.Errorf("receive a greeting from %s: %w", connection.RemoteAddr(), err)
		}
		index := joined.greeting.Index
		if (index < 1) || (index >= g.count) {
			return fmt.Errorf("%s has index %d, expected 1 to %d", connection.RemoteAddr(), index, g.count-1)
		}
		g.members[index] = joined
	}
	return nil
}

func (g *group) listMissingIndexes() (indexes []int) {
	for index := 1; index < g.count; index++ {
		if g.members[index] == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// collectResults waits until every process has called it. The first returns all results by index, and the others nil.
func (g *group) collectResults(own message) ([]message, error) {
	if g.index > 0 {
		err := g.members[0].encoder.Encode(own)
		_, _ = g.members[0].receiveMessage(g.timeout) // The first process only closes the connection.
		return nil, err
	}
	results := []message{own}
	for index := 1; index < g.count; index++ {
		result, err := g.members[index].receiveMessage(g.timeout)
		if err != nil {
			return nil, fmt.Errorf("receive the result of process %d: %w", index, err)
		}
		results = append(results, result)
	}
	return results, nil
}
