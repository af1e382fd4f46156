// Package group lets the processes of a benchmark on several machines start together, and collects their results.
package group

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/spf13/pflag"

	"github.com/curlew-genomics/cpstore/internal/base/async"
)

const (
	dialRetryDelay  = 250 * time.Millisecond
	greetingTimeout = 30 * time.Second
	// StartDelay gives every process time to learn the common start time.
	StartDelay = time.Second
)

// Group is one process's membership among the processes of a run. The first listens at CollectorAddress.
type Group[Result any] struct {
	CollectorAddress string
	Index, Count     int
	// Timeout bounds each wait for the other processes.
	Timeout time.Duration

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

// message is a greeting, or its answer with StartTime.
type message struct {
	Index int
	// Failure is the text of the error that prevents the run.
	Failure   string
	StartTime time.Time
}

// newMember closes connection when ctx ends.
func newMember(ctx context.Context, connection net.Conn) *member {
	context.AfterFunc(ctx, func() { connection.Close() })
	return &member{connection: connection, encoder: gob.NewEncoder(connection), decoder: gob.NewDecoder(connection)}
}

func (m *member) receiveMessage(timeout time.Duration) (received message, err error) {
	err = m.decodeValue(&received, timeout)
	return received, err
}

func (m *member) decodeValue(destination any, timeout time.Duration) error {
	_ = m.connection.SetReadDeadline(time.Now().Add(timeout)) // It fails only on a closed connection, as does the read.
	return m.decoder.Decode(destination)
}

// AddFlags adds --collector and --timeout.
func (g *Group[Result]) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&g.CollectorAddress, "collector", "", "HOST:PORT at which the process of index 0 listens")
	flags.DurationVar(&g.Timeout, "timeout", 10*time.Minute, "how long to wait for the other processes")
}

// ListenForAddress binds the port of address on every interface, unless its host is an IP address.
// The connections send no keep-alive probes, since a large run has a million idle ones.
func ListenForAddress(ctx context.Context, address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if net.ParseIP(host) == nil {
		address = ":" + port
	}
	return (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", address)
}

// NegotiateStartTime waits until every process has called it. If any passed a setupErr, all return that error.
// The connections stay open until ctx ends.
func (g *Group[Result]) NegotiateStartTime(ctx context.Context, setupErr error) (time.Time, error) {
	if (g.Index < 0) || (g.Index >= g.Count) {
		return time.Time{}, fmt.Errorf("index is %d, expected 0 to %d", g.Index, g.Count-1)
	}
	greeting := message{Index: g.Index}
	if setupErr != nil {
		greeting.Failure = fmt.Sprintf("process %d: %v", g.Index, setupErr)
	}
	exchangeGreetings := g.answerGreetings
	if g.Index > 0 {
		exchangeGreetings = g.sendGreeting
	}
	answer, err := exchangeGreetings(ctx, greeting)
	if answer.Failure != "" {
		return time.Time{}, errors.New(answer.Failure)
	}
	return answer.StartTime, errors.Join(setupErr, err)
}

// sendGreeting retries until the first process listens, and returns its answer.
func (g *Group[Result]) sendGreeting(ctx context.Context, greeting message) (answer message, err error) {
	dialCtx, cancel := context.WithTimeout(ctx, g.Timeout)
	defer cancel()
	connection, err := new(net.Dialer).DialContext(dialCtx, "tcp", g.CollectorAddress)
	for (err != nil) && (async.Sleep(dialCtx, dialRetryDelay) == nil) {
		connection, err = new(net.Dialer).DialContext(dialCtx, "tcp", g.CollectorAddress)
	}
	if err == nil {
		g.members = map[int]*member{0: newMember(ctx, connection)}
		err = g.members[0].encoder.Encode(greeting)
	}
	if err == nil {
		// The first process's own timeout expires earlier, so that its answer names the missing processes.
		answer, err = g.members[0].receiveMessage(2 * g.Timeout)
	}
	if err != nil {
		return answer, fmt.Errorf("wait for the collector %s: %w", g.CollectorAddress, cmp.Or(context.Cause(ctx), err))
	}
	return answer, nil
}

// answerGreetings sends each process the start time or the first failure, and returns that answer.
func (g *Group[Result]) answerGreetings(ctx context.Context, answer message) (message, error) {
	acceptErr := g.acceptMembers(ctx)
	for _, joined := range g.members {
		answer.Failure = cmp.Or(answer.Failure, joined.greeting.Failure)
	}
	if acceptErr != nil {
		answer.Failure = cmp.Or(answer.Failure, acceptErr.Error())
	}
	answer.StartTime = time.Now().Add(StartDelay)
	var err error
	for _, joined := range g.members {
		err = errors.Join(err, joined.encoder.Encode(answer))
	}
	return answer, err
}

// acceptMembers closes its listener before it returns, so a process that is already in the next run cannot join.
func (g *Group[Result]) acceptMembers(ctx context.Context) error {
	if g.Count == 1 {
		return nil
	}
	listener, err := ListenForAddress(ctx, g.CollectorAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	acceptCtx, cancel := context.WithTimeout(ctx, g.Timeout)
	defer cancel()
	context.AfterFunc(acceptCtx, func() { listener.Close() })
	g.members = map[int]*member{}
	for len(g.members) < g.Count-1 {
		connection, err := listener.Accept()
		if err != nil {
			return fmt.Errorf("processes %v did not join: %w", g.listMissingIndexes(), cmp.Or(acceptCtx.Err(), err))
		}
		joined := newMember(ctx, connection)
		joined.greeting, err = joined.receiveMessage(greetingTimeout)
		if err != nil {
			return fmt.Errorf("receive a greeting from %s: %w", connection.RemoteAddr(), err)
		}
		index := joined.greeting.Index
		if (index < 1) || (index >= g.Count) {
			return fmt.Errorf("%s has index %d, expected 1 to %d", connection.RemoteAddr(), index, g.Count-1)
		}
		g.members[index] = joined
	}
	return nil
}

func (g *Group[Result]) listMissingIndexes() (indexes []int) {
	for index := 1; index < g.Count; index++ {
		if g.members[index] == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// CollectResults waits until every process has called it. The first returns all results by index, and the others nil.
func (g *Group[Result]) CollectResults(own Result) ([]Result, error) {
	if g.Index > 0 {
		err := g.members[0].encoder.Encode(own)
		_, _ = g.members[0].receiveMessage(g.Timeout) // The first process only closes the connection.
		return nil, err
	}
	results := []Result{own}
	for index := 1; index < g.Count; index++ {
		var result Result
		err := g.members[index].decodeValue(&result, g.Timeout)
		if err != nil {
			return nil, fmt.Errorf("receive the result of process %d: %w", index, err)
		}
		results = append(results, result)
	}
	return results, nil
}
