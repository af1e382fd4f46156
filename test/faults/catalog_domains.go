package faults

import (
	"errors"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// This file has the faults of the failure domains above and below a server: racks and single disks.

// listRack returns the servers in member's rack. In a topology without racks, that is only member.
func (n *nemesis) listRack(member *host) []*host {
	return filterHosts(n.listServers(), func(listed *host) bool {
		return listed == member || (member.Rack != "" && listed.Rack == member.Rack)
	})
}

// planRackOutage cuts the power or the uplink of a rack.
func (f *fault) planRackOutage() {
	f.targets = f.listRack(pickElement(f.random, f.listServers()...))
	if f.random.IntN(2) == 0 {
		f.planPowerLoss(f.targets)
		return
	}
	f.inject = func() error { return f.addTwoWayRules(f.targets, f.listOthers(f.targets), blockBoth) }
}

// planRackLoss destroys the storage and metadata servers of a rack.
func (f *fault) planRackLoss() {
	var racks [][]*host
	for _, member := range f.listHosts(f.pickDiskRole()) {
		rack := filterHosts(f.listRack(member), func(listed *host) bool { return listed.Role != config.RoleGateway })
		if f.mayDamage(rack...) {
			racks = append(racks, rack)
		}
	}
	if len(racks) == 0 {
		return
	}
	for _, target := range pickElement(f.random, racks...) {
		f.markDamaged(target, false)
	}
	f.inject = func() error { return f.loseServers(f.targets) }
}

// planRelabeling restarts a storage server with another machine label, and later with its own.
// Each change makes every shard fence the placements that were checked under the previous labels.
func (f *fault) planRelabeling() {
	target := f.pickHosts(config.RoleStorage, 1)[0]
	restartServer := func() error { return target.runExclusively(target.stopServer, target.tryStart) }
	f.inject = func() error {
		f.markImpaired(target)
		f.addUndo(restartServer)
		err := f.addRules(f.targets, func(r *rules) { r.MachineLabel = target.Name + "-relabeled" })
		return errors.Join(err, restartServer())
	}
}

// pickDirectory returns a server's root directory or, half of the time, one of its mounted disks.
func (f *fault) pickDirectory(target *host) string {
	if len(target.Disks) > 0 && f.random.IntN(2) == 0 {
		return pickElement(f.random, target.Disks...)
	}
	return getRootDirectory(target.Server)
}
