package control

// This file projects what the cluster survives before and after a drain, or a change of the settings or of a bucket.

import (
	"cmp"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// layout is the part of the map that such a command changes.
type layout struct {
	settings *protocol.Settings
	// nodes holds the servers, and disks the disks, that are in service.
	nodes []*protocol.Node
	disks []*protocol.Disk
	// isUnwritable holds the disks that take no new fragments, although they are in service.
	isUnwritable map[protocol.DiskID]bool
	// storedCodings is equal before and after a command, which changes no stripe by itself.
	storedCodings, configuredCodings []survival.Coding
	requiredBytes                    uint64
}

// getLayout returns the draft's layout under settings.
func (d *draft) getLayout(settings *protocol.Settings, observed *observation) layout {
	return layout{
		settings: settings, nodes: d.listServersInService(),
		disks:             d.listDisksInService(),
		storedCodings:     survival.ListStoredCodings(settings),
		configuredCodings: survival.ListConfiguredCodings(settings, d.Buckets),
		requiredBytes:     d.sumStoredBytes(observed),
	}
}

// omit returns the layout without the selected nodes and disks.
func (l layout) omit(isOmittedNode func(*protocol.Node) bool, isOmittedDisk func(*protocol.Disk) bool) layout {
	l.nodes = slices.DeleteFunc(slices.Clone(l.nodes), isOmittedNode)
	l.disks = slices.DeleteFunc(slices.Clone(l.disks), isOmittedDisk)
	return l
}

// omitLost returns the layout that remains if no lost node or disk returns.
func (l layout) omitLost() layout {
	return l.omit(
		func(node *protocol.Node) bool { return node.State == stateLost },
		func(disk *protocol.Disk) bool { return disk.State == stateLost },
	)
}

// omitUnusable returns the layout on which the moves start: no replica or witness goes to a server that is down or
// cannot write, and no fragment to a disk that is unreachable or full.
func (d *draft) omitUnusable(l layout, observed *observation) layout {
	l = l.omitLost().omit(
		func(node *protocol.Node) bool {
			heartbeat := observed.nodes[node.Id].heartbeat
			return node.IsDown || (heartbeat.GetWitnessFailure() != "") || heartbeat.GetMetadataSpace().IsFull()
		},
		d.isDiskDown,
	)
	l.isUnwritable = map[protocol.DiskID]bool{}
	for _, disk := range l.disks {
		_, freeBytes := observed.getDiskSpace(disk)
		l.isUnwritable[disk.Id] = freeBytes <= protocol.MaxFragmentBytes
	}
	return l
}

func (d *draft) isDiskDown(disk *protocol.Disk) bool {
	return disk.IsOffline || getRecord(d.Nodes, disk.NodeId).IsDown
}

// project returns the model of the cluster once it has reached a layout.
func (d *draft) project(l layout, observed *observation) *survival.Cluster {
	isUnwritable := func(disk *protocol.Disk) bool { return l.isUnwritable[disk.Id] }
	return survival.Project(survival.Configuration{
		Settings: l.settings, Servers: l.nodes, Groups: [][]*protocol.Node{d.projectGroup(l)},
		DiskOwners:    d.listOwners(l.disks),
		WritableNodes: d.listOwners(slices.DeleteFunc(slices.Clone(l.disks), isUnwritable)),
		Codings:       slices.Concat(l.configuredCodings, l.storedCodings),
		Space:         measureSpace(l.disks, l.requiredBytes, observed),
	})
}

// projectGroup returns the nodes on which the balancer places a group. It separates every group's domains equally.
func (d *draft) projectGroup(l layout) (nodes []*protocol.Node) {
	isStorage := func(node *protocol.Node) bool { return node.Role != protocol.Role_ROLE_METADATA }
	b := newBalancer(d, slices.DeleteFunc(slices.Clone(l.nodes), isStorage))
	b.selectPrimaryDomain(l.settings, l.nodes)
	group := &protocol.Group{}
	for range min(int(l.settings.ReplicaCount), len(b.candidates)) {
		node := b.chooseNode(group, group.Replicas)
		b.addReplica(group, node)
		nodes = append(nodes, node)
	}
	return nodes
}

// findRegression returns what the cluster no longer survives after a command, or "". Servers that have failed may or
// may not return, so it compares the outcomes in which all do, all but the lost ones do, and none does.
func (d *draft) findRegression(before, after layout, observed *observation) string {
	compare := func(before, after layout) string {
		return survival.FindRegression(d.project(before, observed), d.project(after, observed))
	}
	regression := compare(before, after)
	if regression != "" {
		return regression
	}
	regression = cmp.Or(
		compare(before.omitLost(), after.omitLost()),
		compare(d.omitUnusable(before, observed), d.omitUnusable(after, observed)),
	)
	if regression != "" {
		return "without the servers and disks that are down or full, " + regression
	}
	return ""
}
