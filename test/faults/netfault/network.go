// Package netfault injects faults into the connections that a process dials. Most are those of
// TCP: a connection delivers its bytes in order, late or not at all. Raft batches are also dropped and reordered.
package netfault

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

// Rule describes the faults between this process and one address.
type Rule struct {
	// A blocked direction holds its bytes back until the rule ends, also after Close.
	IsSendBlocked    bool `json:",omitempty"`
	IsReceiveBlocked bool `json:",omitempty"`
	// SendDelay is added to the bytes that the process sends.
	SendDelay time.Duration `json:",omitempty"`
	// PacketLossProbability delays sent bytes, and those behind them, by TCP's retransmissions.
	PacketLossProbability float64 `json:",omitempty"`
	// SendInterval releases the sent bytes in bursts, at its multiples, so that several messages arrive at once.
	SendInterval time.Duration `json:",omitempty"`
	// ReceiveInterval passes the received bytes only in the first quarter of each such interval, so that a reply
	// arrives long after its content was read.
	ReceiveInterval time.Duration `json:",omitempty"`
	// LossProbability is the chance that received bytes are dropped, which breaks the connection.
	LossProbability float64 `json:",omitempty"`
	// SendLossProbability is the same for sent bytes.
	SendLossProbability float64 `json:",omitempty"`
	// DuplicateProbability is the chance that a request is sent again, up to MaxDuplicateDelay later.
	// It has no effect on TLS and HTTP connections.
	DuplicateProbability float64       `json:",omitempty"`
	MaxDuplicateDelay    time.Duration `json:",omitempty"`

	Batches BatchRule `json:",omitzero"`
}

// ruleSet is immutable. replaced is closed when another takes its place.
type ruleSet struct {
	byAddress map[string]Rule
	replaced  chan struct{}
}

// Links holds the rules of one process.
type Links struct {
	rules   atomic.Pointer[ruleSet]
	outages *stepOutages
	random  simnet.Random
}

// NewLinks returns links without faults. While a rule has a StepOutageProbability, onStep
// receives the name of each step of a configuration change that the process starts to replicate.
func NewLinks(onStep func(name string)) *Links {
	random := simnet.NewRandom(0)
	links := &Links{outages: newStepOutages(onStep, random), random: random}
	links.SetRules(nil)
	return links
}

// SetSeed selects the sequence of losses, duplicates and delays, unless seed is the current one.
func (l *Links) SetSeed(seed uint64) { l.random.SetSeed(seed) }

// SetRules replaces every rule, for open connections too.
func (l *Links) SetRules(byAddress map[string]Rule) {
	previous := l.rules.Swap(&ruleSet{byAddress, make(chan struct{})})
	if previous != nil {
		close(previous.replaced)
	}
}

// waitForRule returns the rule of an address once isPassable accepts it, or false when done is closed.
func (l *Links) waitForRule(address string, done <-chan struct{}, isPassable func(Rule) bool) (Rule, bool) {
	for {
		rules := l.rules.Load()
		rule := rules.byAddress[address]
		if isPassable(rule) {
			return rule, true
		}
		select {
		case <-rules.replaced:
		case <-done:
			return Rule{}, false
		}
	}
}

// Wrap returns a network whose outgoing connections obey the rules.
func (l *Links) Wrap(inner rpc.Network) rpc.Network { return network{inner, l} }

type network struct {
	rpc.Network
	links *Links
}

func (n network) Dial(ctx context.Context, address string) (net.Conn, error) {
	_, isOpen := n.links.waitForRule(address, ctx.Done(), func(rule Rule) bool {
		return !rule.IsSendBlocked && !rule.IsReceiveBlocked
	})
	if !isOpen {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	}
	inner, err := n.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	return &connection{
		Conn: inner, links: n.links, address: address, closed: make(chan struct{}), dequeued: make(chan struct{}, 1),
	}, nil
}
