package faults

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/netfault"
	"github.com/curlew-genomics/cpstore/test/faults/workload"
)

// fault is one injected failure. Its plan function chooses the targets and fills in the steps.
type fault struct {
	*nemesis
	kind   string
	random *rand.Rand
	// delay and duration place the fault in its round.
	delay, duration time.Duration
	targets         []*host
	// isExclusive makes the fault the only one of its round. Its plan function must have no side effect.
	isExclusive bool
	// prepare runs before the round. A nil inject means that the fault is not possible now.
	prepare, inject func() error
	// undoSteps run in reverse order.
	undoSteps []func() error
}

func (f *fault) addUndo(step func() error) { f.undoSteps = append(f.undoSteps, step) }

func (f *fault) undo() (err error) {
	for _, step := range slices.Backward(f.undoSteps) {
		err = errors.Join(err, step())
	}
	return err
}

var drawLogUniform = workload.DrawLogUniform

func pickElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// pickHosts chooses up to count hosts of a role as targets.
func (f *fault) pickHosts(role string, count int) []*host {
	hosts := f.listHosts(role)
	f.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	hosts = hosts[:min(count, len(hosts))]
	f.targets = append(f.targets, hosts...)
	return hosts
}

// pickTargets chooses one host of one of the roles, or sometimes more than the cluster can do without.
func (f *fault) pickTargets(roles ...string) []*host {
	return f.pickHosts(pickElement(f.random, roles...), pickElement(f.random, 1, 1, 1, 1, 1, 1, 2, 2, 3))
}

func (f *fault) pickDiskRole() string {
	return pickElement(f.random, config.RoleStorage, config.RoleStorage, config.RoleMetadata)
}

// markImpaired excuses the reads that need the hosts until the fault is undone.
func (f *fault) markImpaired(hosts ...*host) {
	for _, impaired := range hosts {
		impaired.updateState(func() { impaired.impairmentCount++ })
		f.addUndo(func() error {
			impaired.updateState(func() {
				impaired.impairmentCount--
				impaired.impairmentEnd = time.Now()
			})
			return nil
		})
	}
}

// addRules changes the rules of the hosts until the fault is undone.
func (f *fault) addRules(hosts []*host, change func(*rules)) error {
	for _, changed := range hosts {
		remove, err := changed.addRule(change)
		f.addUndo(remove)
		if err != nil {
			return err
		}
	}
	return nil
}

// addLinkRules changes the connections that dialers open to listeners.
func (f *fault) addLinkRules(dialers, listeners []*host, modify func(*netfault.Rule)) error {
	if slices.ContainsFunc(dialers, func(dialer *host) bool {
		return dialer.Role == roleClient || dialer.Role == config.RoleGateway
	}) {
		f.markImpaired(listeners...)
	}
	return f.addRules(dialers, func(changed *rules) {
		for _, listener := range listeners {
			changed.modifyLink(listener.Address, modify)
		}
	})
}

// addTwoWayRules changes each connection between one of targets and one of peers once. The lists may overlap.
func (f *fault) addTwoWayRules(targets, peers []*host, modify func(*netfault.Rule)) error {
	others := filterHosts(peers, func(peer *host) bool { return !slices.Contains(targets, peer) })
	return errors.Join(f.addLinkRules(targets, peers, modify), f.addLinkRules(others, targets, modify))
}

// stopServers stops the hosts in parallel, and starts them when the fault is undone.
func (f *fault) stopServers(hosts []*host, stop func(*host) error) error {
	f.markImpaired(hosts...)
	results := make(chan error, len(hosts))
	for _, stopped := range hosts {
		f.addUndo(func() error { return stopped.runExclusively(stopped.tryStart) })
		go func() { results <- stopped.runExclusively(func() error { return stop(stopped) }, stopped.stopServer) }()
	}
	var err error
	for range hosts {
		err = errors.Join(err, <-results)
	}
	return err
}

// startServers starts the hosts in parallel.
func startServers(hosts []*host) error {
	var starts errgroup.Group
	for _, started := range hosts {
		starts.Go(func() error { return started.runExclusively(started.tryStart) })
	}
	return starts.Wait()
}

// addSendDelay delays the bytes that dialers send to listeners.
func (f *fault) addSendDelay(dialers, listeners []*host, delay time.Duration) error {
	return f.addLinkRules(dialers, listeners, func(rule *netfault.Rule) { rule.SendDelay += delay })
}
