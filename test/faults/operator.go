package faults

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/test/history"
)

// This file does what docs/operations/operations.md leaves to an operator. Its functions run between rounds.

// addServer adds a server to the inventory without starting it.
func (n *nemesis) addServer(role string) (*host, error) {
	added, err := n.cluster.addMachine(role)
	if err != nil {
		return nil, err
	}
	server := newHost(added.getConfig(), added, added.setRules)
	n.hostsMutex.Lock()
	defer n.hostsMutex.Unlock()
	n.hosts = append(n.hosts, server)
	return server, nil
}

// advanceDrains repeats the drain requests that faults have defeated, and discards the servers that have left the map.
func (n *nemesis) advanceDrains() {
	for _, drained := range filterHosts(n.hosts, func(listed *host) bool { return listed.isDraining }) {
		ctx, cancel := context.WithTimeout(context.Background(), drainRequestTimeout)
		view, err := n.router.Refresh(ctx)
		cancel()
		if err != nil {
			return // The caller's own check fails for as long as the control group does not answer.
		}
		for _, node := range view.Nodes() {
			switch {
			case node.Name != drained.Name || node.State == protocol.State_STATE_DRAINING:
			case node.State == protocol.State_STATE_REMOVED:
				n.removeServer(drained)
			default:
				n.requestDrain(drained)
			}
		}
	}
}

// removeServer destroys a drained server with its disks. Its earlier damage excuses no later read.
func (n *nemesis) removeServer(server *host) {
	n.logger.Info("remove server", "node", server.Name)
	n.countAction(server.Role + " server drained and removed")
	err := server.runExclusively(server.stopServer, server.emptyDisks, func() error {
		return n.cluster.removeMachine(server.Name)
	})
	if err != nil {
		n.workload.AddViolation(history.Contract, "remove %s: %v", server.Name, err)
	}
	if server.isDamaged() {
		server.markHealed()
	}
	n.hostsMutex.Lock()
	defer n.hostsMutex.Unlock()
	n.hosts = filterHosts(n.hosts, func(listed *host) bool { return listed != server })
	n.removedHosts = append(n.removedHosts, server)
}

// superviseServers starts the servers that are down, except for the lost ones.
func (n *nemesis) superviseServers() {
	n.advanceDrains()
	for _, server := range n.listServers() {
		if server.isLost {
			continue
		}
		err := server.runExclusively(func() error { return n.superviseServer(server) })
		if err != nil {
			n.workload.AddViolation(history.Contract, "node %s: %v", server.Name, err)
		}
	}
}

// superviseServer returns an exit without an excuse. A corrupted server that keeps failing gets empty disks.
func (n *nemesis) superviseServer(server *host) error {
	exit := errors.Join(server.machine.getExit(), server.machine.start())
	if exit == nil {
		return server.checkQuarantine()
	}
	n.logger.Info("exited", "node", server.Name, "error", exit)
	server.machine.kill()
	if server.isCorrupted && n.random.IntN(3) == 0 {
		n.countAction("disk replaced after an exit")
		err := server.emptyDisks()
		if err != nil {
			return err
		}
	}
	if !server.isExitExcused(exit) {
		return exit
	}
	return server.tryStart()
}

// replaceLostServers starts an empty machine in place of each lost one, and reports whether there was any.
func (n *nemesis) replaceLostServers() bool {
	lost := filterHosts(n.hosts, func(listed *host) bool { return listed.isLost })
	for _, server := range lost {
		server.isLost = false
		n.replaceDisk(server, getRootDirectory(server.Server))
	}
	return len(lost) > 0
}

// operateCluster restarts servers, and replaces the removed disks and the corrupted offline ones. status may be nil.
func (n *nemesis) operateCluster(status *admin.Status) {
	n.superviseServers()
	if status == nil {
		return
	}
	for _, server := range n.listHosts(config.RoleStorage) {
		index := slices.IndexFunc(status.Nodes, func(node admin.NodeStatus) bool { return node.Name == server.Name })
		if index >= 0 && !status.Nodes[index].IsDown && !server.isDraining {
			n.replaceFailedDisks(server, status.Nodes[index].Disks)
		}
	}
}

func (n *nemesis) replaceFailedDisks(server *host, reported []admin.DiskStatus) {
	for _, path := range server.GetDiskPaths() {
		disks := slices.DeleteFunc(slices.Clone(reported), func(disk admin.DiskStatus) bool {
			return disk.Path != path
		})
		switch {
		case slices.ContainsFunc(disks, func(disk admin.DiskStatus) bool { return !disk.IsOffline }):
		case len(disks) == 0 && time.Since(server.replacementTime) > offlineDiskTimeout:
			n.countAction("disk replaced after its removal")
			n.replaceDisk(server, path)
		case server.isCorrupted && time.Since(server.damageTime) > offlineDiskTimeout:
			n.countAction("disk replaced while offline")
			n.replaceDisk(server, getRootDirectory(server.Server))
		}
	}
}

// replaceDisk restarts a server after emptying path, which is one of its disks or its root directory.
func (n *nemesis) replaceDisk(server *host, path string) {
	n.logger.Info("replace disk", "node", server.Name, "path", path)
	emptyDisk := func() error { return server.emptyDirectory(path) }
	err := server.runExclusively(server.stopServer, emptyDisk, server.machine.start)
	if err != nil {
		n.workload.AddViolation(history.Contract, "replace the disk of %s: %v", server.Name, err)
	}
	server.updateState(func() {
		server.damageTime = time.Now()
		server.replacementTime = time.Now()
		server.isCorrupted = server.isCorrupted && path != getRootDirectory(server.Server)
	})
}
