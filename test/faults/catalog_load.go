package faults

import (
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/netfault"
)

// surgeLeadTime lets the servers measure a surge before its fault starts.
const surgeLeadTime = 700 * time.Millisecond

// planHotKey injects a failure while lookups follow routes and fragments come from caches.
func (f *fault) planHotKey() {
	switch f.random.IntN(6) {
	case 0:
		f.planStop(f.pickTargets(diskRoles...), (*host).stopServer)
	case 1:
		f.planPause()
	case 2:
		f.planPartition(f.random.IntN(2) == 0)
	case 3:
		f.planDelay()
	case 4:
		f.planDelayedReplies()
	default:
		f.planLeaderIsolation()
	}
	f.addSurge(4000, 2500*time.Millisecond)
}

// planDelayedReplies delays the replies between metadata servers, but neither their Raft batches nor the replies to
// clients. So a write can complete while the result of an earlier forwarded lookup is in transit.
func (f *fault) planDelayedReplies() {
	interval := drawLogUniform(f.random, 20*time.Millisecond, 500*time.Millisecond)
	f.inject = func() error {
		servers := f.listHosts(config.RoleMetadata)
		return f.addLinkRules(servers, servers, func(rule *netfault.Rule) { rule.ReceiveInterval = interval })
	}
}

// planOverload slows the clients' requests during a surge, so that a client queues and then refuses calls.
func (f *fault) planOverload() {
	delay := drawLogUniform(f.random, 200*time.Millisecond, 400*time.Millisecond)
	addDelay := func(rule *netfault.Rule) { rule.SendDelay += delay }
	f.inject = func() error {
		return f.addLinkRules(f.listHosts(roleClient), f.listHosts(config.RoleMetadata), addDelay)
	}
	f.duration = 0
	// The open calls must keep growing past the queue bound, and so stay below the limit of a surge.
	f.addSurge(700, 7*time.Second)
}

// addSurge makes the planned injection happen during a surge, and last at least until the surge ends.
func (f *fault) addSurge(callsPerSecond int, duration time.Duration) {
	injectFailure := f.inject
	f.inject = func() error {
		var surge sync.WaitGroup
		defer surge.Wait()
		surge.Go(func() { f.workload.RunSurge(f.random, callsPerSecond, duration) })
		time.Sleep(surgeLeadTime)
		return injectFailure()
	}
}
