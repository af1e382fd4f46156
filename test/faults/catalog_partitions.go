package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/test/faults/netfault"
)

// planPartition separates some hosts from all others, or from a random part of them.
func (f *fault) planPartition(isOneWay bool) {
	for range 1 + f.random.IntN(3) {
		f.pickHosts(pickElement(f.random, allRoles...), 1)
	}
	otherSide := f.listOthers(f.targets)
	if f.random.IntN(3) == 0 {
		otherSide = slices.DeleteFunc(otherSide, func(*host) bool { return f.random.IntN(2) == 0 })
	}
	f.planBlockedLinks(f.targets, otherSide, isOneWay)
}

// planLinkPartition blocks the one link between a metadata or storage server and another host.
func (f *fault) planLinkPartition() {
	server := f.pickHosts(pickElement(f.random, config.RoleMetadata, config.RoleMetadata, config.RoleStorage), 1)
	peerRole := pickElement(f.random, allRoles...)
	peer := pickElement(f.random, filterHosts(f.listOthers(server), hasRole(peerRole))...)
	f.targets = append(f.targets, peer)
	f.planBlockedLinks(server, []*host{peer}, f.random.IntN(2) == 0)
	f.requireWrites()
}

// planRolePartition separates one metadata server from all hosts of roles, and from no other host.
func (f *fault) planRolePartition(roles ...string) {
	server := f.pickHosts(config.RoleMetadata, 1)
	f.planBlockedLinks(server, filterHosts(f.hosts, hasRole(roles...)), f.random.IntN(3) == 0)
	f.requireWrites()
}

// requireWrites makes a planned fault last until every shard and random clients have committed, if nothing else is
// wrong with the cluster.
func (f *fault) requireWrites() {
	if slices.ContainsFunc(f.hosts, func(listed *host) bool { return listed.isDamaged() || listed.isDraining }) {
		return
	}
	f.requireProgress(func(ctx context.Context) error {
		objects := f.workload.PutStripedObjects(f.random)
		defer objects.Release()
		if !objects.IsComplete() {
			return fmt.Errorf("a put has failed during the fault %s", f.kind)
		}
		return f.probeWrites(ctx)
	})
}

func hasRole(roles ...string) func(*host) bool {
	return func(listed *host) bool { return slices.Contains(roles, listed.Role) }
}

// planBlockedLinks blocks every link between side and otherSide. isOneWay limits that to a random direction.
func (f *fault) planBlockedLinks(side, otherSide []*host, isOneWay bool) {
	if f.random.IntN(2) == 0 {
		side, otherSide = otherSide, side
	}
	forward := blockBoth
	backward := blockBoth
	if isOneWay {
		// Either no packet passes in one direction, or no connection that one side opens.
		forward, backward = blockSend, blockReceive
		if f.random.IntN(2) == 0 {
			backward = func(*netfault.Rule) {}
		}
	}
	f.inject = func() error {
		return errors.Join(f.addLinkRules(side, otherSide, forward), f.addLinkRules(otherSide, side, backward))
	}
}
