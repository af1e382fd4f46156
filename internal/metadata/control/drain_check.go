package control

import (
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// checkDrain refuses a drain that cannot finish and, unless it is forced, one that lowers what the cluster survives.
// node is nil for the drain of a disk.
func (d *draft) checkDrain(node *protocol.Node, disks []*protocol.Disk, observed *observation, isForced bool) error {
	if node.GetRole() == protocol.Role_ROLE_GATEWAY {
		return nil
	}
	// What is lost needs a new location whether or not it is drained.
	before := d.getLayout(d.Settings, observed).omit(
		func(other *protocol.Node) bool { return (other == node) && (node.State == stateLost) },
		func(disk *protocol.Disk) bool { return (disk.State == stateLost) && slices.Contains(disks, disk) },
	)
	after := before.omit(
		func(other *protocol.Node) bool { return other == node },
		func(disk *protocol.Disk) bool { return slices.Contains(disks, disk) },
	)
	remaining := after.omitLost()
	projected := d.project(remaining, observed)
	err := checkRemainingStorage(remaining, projected)
	if node.GetRole() == protocol.Role_ROLE_METADATA {
		err = checkRemainingMetadata(remaining)
	}
	if (err != nil) || isForced {
		return err
	}
	usableBytes := projected.ComputeUsableBytes()
	if (len(after.disks) < len(before.disks)) && (usableBytes < after.requiredBytes) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the drain would leave space for %s of fragments "+
			"on distinct machines and racks, but they need %s with %d%% of headroom; "+
			"add storage or delete objects first, or use --force",
			humanize.IBytes(usableBytes), humanize.IBytes(after.requiredBytes), drainHeadroomPercent)
	}
	regression := d.findRegression(before, after, observed)
	if regression != "" {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"after the drain, %s; add a server in its place first, or use --force", regression)
	}
	return nil
}

// checkRemainingStorage checks that a stripe of each coding can be placed. projected is the model of remaining.
func checkRemainingStorage(remaining layout, projected *survival.Cluster) error {
	machineCount := projected.CountPlaceableFragments()
	for _, coding := range slices.Concat(remaining.configuredCodings, remaining.storedCodings) {
		if machineCount < coding.CountFragments() {
			return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "the drain would leave %d usable storage "+
				"machines (max_fragments_per_rack is %d), but %s, which requires %d; "+
				"add a storage server first, or re-code to fewer fragments",
				machineCount, remaining.settings.MaxFragmentsPerRack, coding.Describe(), coding.CountFragments())
		}
	}
	return nil
}

func checkRemainingMetadata(remaining layout) error {
	machines := map[string]bool{}
	for _, node := range remaining.nodes {
		if node.Role == protocol.Role_ROLE_METADATA {
			machines[node.Machine] = true
		}
	}
	if len(machines) < int(remaining.settings.ReplicaCount) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"the drain would leave %d metadata machines, but replica_count is %d; add a metadata server first",
			len(machines), remaining.settings.ReplicaCount)
	}
	return nil
}
