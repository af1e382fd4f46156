package control

// This file refuses a change of the coding, the rack rule or the replica count that the cluster cannot hold.

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/cluster/survival"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

func hasCodingChanged(previous, updated *protocol.Settings) bool {
	return (previous.DataFragmentCount != updated.DataFragmentCount) ||
		(previous.ParityFragmentCount != updated.ParityFragmentCount)
}

func isRackRuleTighter(previous, updated *protocol.Settings) bool {
	limit := updated.MaxFragmentsPerRack
	return (limit > 0) && ((previous.MaxFragmentsPerRack == 0) || (limit < previous.MaxFragmentsPerRack))
}

func newRefusal(format string, arguments ...any) error {
	return protocol.Errorf(protocol.Code_INVALID_ARGUMENT, format, arguments...)
}

// checkRedundancyChange checks the draft's settings, which have just replaced previous.
func (d *draft) checkRedundancyChange(previous *protocol.Settings, observed *observation, isForced bool) error {
	updated := d.Settings
	startsRecoding := updated.RecodesAllBuckets && !previous.RecodesAllBuckets
	changesStripes := hasCodingChanged(previous, updated) || isRackRuleTighter(previous, updated) || startsRecoding
	changesReplicas := previous.ReplicaCount != updated.ReplicaCount
	if !changesStripes && !changesReplicas && (previous.MaxFragmentsPerRack == updated.MaxFragmentsPerRack) {
		return nil
	}
	outdated := d.findLiveNode(func(node *protocol.Node) bool { return node.Revision < protocol.Revision4 })
	if (outdated != nil) || (updated.Revision < protocol.Revision4) {
		return newRefusal("the coding, the rack rule and the replica count can change only once every node runs "+
			"v0.5.0; upgrade or remove node %q", outdated.GetName())
	}
	if updated.RecodesAllBuckets && (updated.GetEffectiveObjectLayout() < protocol.ObjectLayout2) {
		return newRefusal("re-coding needs object layout 2; upgrade every client, and add --object-layout 2")
	}
	var err error
	if !isForced {
		err = d.checkMaintainedServers(previous)
	}
	before := d.getLayout(previous, observed)
	after := before
	after.settings = updated
	after.configuredCodings = survival.ListConfiguredCodings(updated, d.Buckets)
	if (err == nil) && changesStripes {
		err = cmp.Or(d.checkRackLabels(previous), d.checkStripeWidths(previous, after, observed))
	}
	if (err == nil) && changesStripes && updated.RecodesAllBuckets {
		after.requiredBytes = max(after.requiredBytes, d.estimateRecodedBytes(d.Buckets, observed))
		if !isForced {
			err = d.checkRecodingSpace(d.Buckets, after, observed)
		}
	}
	if (err == nil) && isRackRuleTighter(previous, updated) && !isForced {
		err = d.checkStorageSpace(after, observed)
	}
	if (err == nil) && changesReplicas {
		err = d.checkReplicaCount(previous.ReplicaCount, observed, isForced)
	}
	if (err != nil) || isForced {
		return err
	}
	regression := d.findRegression(before, after, observed)
	if regression != "" {
		return newRefusal("after the change, %s; choose other settings, add servers first, or use --force", regression)
	}
	return nil
}

// checkMaintainedServers refuses a change that voids the check with which a present maintenance has started.
func (d *draft) checkMaintainedServers(previous *protocol.Settings) error {
	affectsRole := map[protocol.Role]bool{
		protocol.Role_ROLE_METADATA: d.Settings.ReplicaCount != previous.ReplicaCount,
		protocol.Role_ROLE_STORAGE: (d.Settings.ParityFragmentCount < previous.GetMinStoredParityCount()) ||
			isRackRuleTighter(d.Settings, previous),
	}
	node := d.findLiveNode(func(node *protocol.Node) bool { return affectsRole[node.Role] && node.IsInMaintenance() })
	if node != nil {
		return newRefusal("node %q is in maintenance, and the new settings may not tolerate its stop; "+
			"end the maintenance first, or use --force", node.Name)
	}
	return nil
}

// checkRackLabels refuses a first rack rule while only some storage servers have a rack. The others would each count
// as a rack, wherever they are.
func (d *draft) checkRackLabels(previous *protocol.Settings) error {
	if (previous.MaxFragmentsPerRack > 0) || (d.Settings.MaxFragmentsPerRack == 0) {
		return nil
	}
	findServer := func(hasRack bool) *protocol.Node {
		return d.findLiveNode(func(node *protocol.Node) bool {
			return (node.Role == protocol.Role_ROLE_STORAGE) && ((node.Rack != node.GetMachineOrName()) == hasRack)
		})
	}
	withRack, withoutRack := findServer(true), findServer(false)
	if (withRack != nil) && (withoutRack != nil) {
		return newRefusal(
			"max_fragments_per_rack needs a rack for every storage server, but %q has one and %q has none",
			withRack.Name, withoutRack.Name)
	}
	return nil
}

// checkStripeWidths requires disks for new stripes, and for the stored ones if the change asks more of them. So a
// cluster that has lost machines can take a narrower coding.
func (d *draft) checkStripeWidths(previous *protocol.Settings, after layout, observed *observation) error {
	settings := d.Settings
	machineCount := d.project(after.omitLost(), observed).CountPlaceableFragments()
	parityCount := settings.ParityFragmentCount
	advice := "; add storage servers"
	if settings.MaxFragmentsPerRack > 0 {
		advice = fmt.Sprintf(", counting at most %d in each rack; add racks", settings.MaxFragmentsPerRack)
	}
	checkWidth := func(fragmentCount uint32, subject string) error {
		if fragmentCount > protocol.MaxStripeFragments {
			return newRefusal("%s would have %d fragments, the limit is %d",
				subject, fragmentCount, protocol.MaxStripeFragments)
		}
		if fragmentCount > machineCount {
			return newRefusal("%s needs %d storage machines, but the cluster has %d%s first",
				subject, fragmentCount, machineCount, advice)
		}
		return nil
	}
	stored := settings.ComputeStoredBounds()
	hasMoreParity := parityCount > previous.ParityFragmentCount
	isTighter := isRackRuleTighter(previous, settings)
	err := checkWidth(settings.DataFragmentCount+parityCount, "the coding")
	if isTighter {
		err = cmp.Or(err, checkWidth(stored.MaxFragmentCount, "a stored stripe of an earlier coding"))
	}
	startsRecoding := settings.RecodesAllBuckets && !previous.RecodesAllBuckets
	// A higher k allows larger stripes, whose re-coding may then need more fragments.
	hasMoreData := stored.ComputeSufficientDataCount() > previous.ComputeStoredBounds().ComputeSufficientDataCount()
	if !hasMoreParity && !hasMoreData && !isTighter && !startsRecoding {
		return err
	}
	keptDataCount := stored.ComputeMaxRecodedDataCount(settings.DataFragmentCount)
	err = cmp.Or(err,
		checkWidth(keptDataCount+parityCount, "a large stripe of an earlier coding, with the new parity count,"))
	for _, coding := range after.configuredCodings {
		if coding.BucketName != "" {
			err = cmp.Or(err, checkWidth(coding.CountFragments(), "the coding of bucket "+coding.BucketName))
		}
	}
	return err
}

// checkStorageSpace estimates whether the stored data fits after the moves that a tighter rack rule starts.
func (d *draft) checkStorageSpace(after layout, observed *observation) error {
	usableBytes := d.project(after.omitLost(), observed).ComputeUsableBytes()
	if usableBytes < after.requiredBytes {
		return newRefusal("the stored data would need about %s, but distinct machines and racks have space for %s; "+
			"add storage or delete objects first, or use --force",
			humanize.IBytes(after.requiredBytes), humanize.IBytes(usableBytes))
	}
	return nil
}

func (d *draft) checkReplicaCount(previousCount uint32, observed *observation, isForced bool) error {
	replicaCount := d.Settings.ReplicaCount
	if (replicaCount == 1) && !isForced {
		return newRefusal("with a replica_count of 1, the loss of one metadata disk loses objects; use --force")
	}
	machines := map[string]bool{}
	var availableBytes, replicaBytes uint64
	for _, node := range d.Nodes {
		if (node.Role != protocol.Role_ROLE_METADATA) || (node.State != stateActive) {
			continue
		}
		machines[node.Machine] = true
		space := observed.nodes[node.Id].heartbeat.GetMetadataSpace()
		availableBytes += space.GetAvailableBytes()
		replicaBytes = max(replicaBytes, space.GetReplicaBytes())
	}
	if replicaCount < previousCount {
		return nil
	}
	if len(machines) < int(replicaCount) {
		return newRefusal("replica_count %d needs as many metadata machines, but the cluster has %d; "+
			"add metadata servers first", replicaCount, len(machines))
	}
	addedBytes := uint64(replicaCount-previousCount) * uint64(len(d.Groups)) * replicaBytes
	if (addedBytes > availableBytes) && !isForced {
		return newRefusal("the new replicas need about %s, but the metadata servers have %s free; "+
			"add metadata servers first, or use --force", humanize.IBytes(addedBytes), humanize.IBytes(availableBytes))
	}
	return nil
}
