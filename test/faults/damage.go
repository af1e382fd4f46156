package faults

import (
	"cmp"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func filterHosts(hosts []*host, isKept func(*host) bool) []*host {
	return slices.DeleteFunc(slices.Clone(hosts), func(listed *host) bool { return !isKept(listed) })
}

// countFragments returns the most fragments of one stripe that the storage servers among hosts can hold.
func (n *nemesis) countFragments(hosts []*host) (fragmentCount uint32) {
	rackLimit := cmp.Or(n.settings.MaxFragmentsPerRack, uint32(len(hosts)))
	countsByRack := map[string]uint32{}
	for _, counted := range hosts {
		if counted.Role == config.RoleStorage && countsByRack[counted.Rack] < rackLimit {
			countsByRack[counted.Rack]++
			fragmentCount++
		}
	}
	return fragmentCount
}

// mayBeUnreadable reports whether over m fragments of a stripe may have failed a read that began at start.
func (n *nemesis) mayBeUnreadable(start time.Time) bool {
	n.hostsMutex.Lock()
	defer n.hostsMutex.Unlock()
	impaired := filterHosts(slices.Concat(n.hosts, n.removedHosts), func(listed *host) bool {
		return listed.wasImpairedSince(start)
	})
	return n.countFragments(impaired) > n.settings.ParityFragments
}

// mayDamage reports whether targets may lose their durable data. The promises cover m
// fragments of each stripe and a minority of each group, until the cluster has healed.
func (n *nemesis) mayDamage(targets ...*host) bool {
	isTarget := func(listed *host) bool { return slices.Contains(targets, listed) }
	if slices.ContainsFunc(n.roundDamageTargets, isTarget) {
		return false
	}
	damaged := filterHosts(n.hosts, func(listed *host) bool { return listed.isDamaged() || isTarget(listed) })
	metadataCount := countMatches(damaged, func(listed *host) bool { return listed.Role == config.RoleMetadata })
	return metadataCount <= int(n.settings.ReplicaCount/2) && n.countFragments(damaged) <= n.settings.ParityFragments
}

// hasCorruptedHost reports whether a server may exit or lose a disk at any time. No fault may be planned meanwhile.
func (n *nemesis) hasCorruptedHost() bool {
	return slices.ContainsFunc(n.hosts, func(listed *host) bool { return listed.isCorrupted })
}

// markDamaged requires mayDamage(target).
func (f *fault) markDamaged(target *host, isCorrupting bool) {
	target.wasEverDamaged = true
	if isCorrupting {
		target.updateReadLog((*auditedMachine).prepareCorruption)
	}
	target.updateState(func() {
		target.damageTime = time.Now()
		target.isCorrupted = target.isCorrupted || isCorrupting
	})
	f.addUndo(func() error {
		target.updateState(func() { target.damageTime = time.Now() })
		return nil
	})
	f.targets = append(f.targets, target)
	f.roundDamageTargets = append(f.roundDamageTargets, target)
}

// pickDamageTarget chooses a server that may lose durable data, or returns nil.
func (f *fault) pickDamageTarget(role string, isCorrupting bool) *host {
	candidates := filterHosts(f.listHosts(role), func(candidate *host) bool { return f.mayDamage(candidate) })
	if len(candidates) == 0 {
		return nil
	}
	target := pickElement(f.random, candidates...)
	f.markDamaged(target, isCorrupting)
	return target
}

// loseServers powers damaged servers off for good. The round's recovery
// is required without them, and only then are they replaced by empty ones.
func (f *fault) loseServers(lost []*host) error {
	return f.stopServers(lost, func(target *host) error {
		target.isLost = true
		return target.machine.powerOff(0)
	})
}
