package repair

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A recovery suspends reclamation, so an adoption must not need free space: it references the fragments where the
// search has found them. The functions here serve the adoption of both moved fragments and rewritten stripes.

// runAdoptions calls adopt concurrently for each entry of found, and returns how many calls changed a stripe.
// Adoptions have their own slots, since a repair or a rewrite may hold one for as long as repair_rate dictates.
func runAdoptions[Candidates any](
	ctx context.Context, l *leader, found map[protocol.AttemptID]Candidates,
	adopt func(protocol.AttemptID, Candidates) (isChanged bool, _ error),
) (_ int, err error) {
	var changedCount atomic.Int64
	group := &rebuildGroup{leader: l, purpose: purposeAdoption}
	for id, candidates := range found {
		weight := l.topology.Load().rebuildWeight
		err = l.adoptionSlots.Acquire(ctx, weight)
		if err != nil {
			break
		}
		task := func() error {
			isChanged, err := adopt(id, candidates)
			if isChanged {
				changedCount.Add(1)
			}
			return err
		}
		group.runTask(task, func() { l.adoptionSlots.Release(weight) })
	}
	adoptedCount := group.waitForRebuilds()
	if (err == nil) && (adoptedCount < len(found)) {
		err = fmt.Errorf("adopted the found fragments of %d stripes, expected %d", adoptedCount, len(found))
	}
	return int(changedCount.Load()), err
}

// canAdoptStripes reports whether the shard may be sent an AdoptStripe. After the confirmation, the collector may
// already be deleting the fragments that a search finds.
func (l *leader) canAdoptStripes() bool {
	return l.hasUnconfirmedRecovery() && (l.topology.Load().view.Settings().Revision >= protocol.Revision5)
}

// selectLatestCopies returns at most one copy for each index below fragmentCount, and for each disk. The latest copies
// are those that the lost history referenced. It reorders copies.
func selectLatestCopies(copies []storedFragment, fragmentCount int) (selected []storedFragment) {
	slices.SortFunc(copies, func(a, b storedFragment) int { return bytes.Compare(b.id[:], a.id[:]) })
	for _, candidate := range copies {
		conflicts := func(other storedFragment) bool {
			return (other.id.Index() == candidate.id.Index()) || (other.diskID == candidate.diskID)
		}
		if (candidate.id.Index() < fragmentCount) && !slices.ContainsFunc(selected, conflicts) {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// placeFragment makes stripe reference fragment.
func placeFragment(stripe *protocol.Stripe, fragment storedFragment) {
	index := fragment.id.Index()
	stripe.DiskIds[index] = fragment.diskID
	stripe.Checksums[index] = fragment.checksum
	stripe.Replacements = slices.DeleteFunc(stripe.Replacements, func(replacement *protocol.Replacement) bool {
		return int(replacement.FragmentIndex) == index
	})
	attemptID := fragment.id.AttemptID()
	if !bytes.Equal(attemptID[:], stripe.AttemptId) {
		replacement := &protocol.Replacement{FragmentIndex: uint32(index), AttemptId: attemptID[:]}
		stripe.Replacements = append(stripe.Replacements, replacement)
	}
}

// assignPlaceholders gives each missing fragment a disk with which stripe obeys the placement rule, and reports whether
// that is possible. A repair then rebuilds the fragment like any that its disk has lost.
func (t *topology) assignPlaceholders(stripe *protocol.Stripe, missing protocol.FragmentSet) bool {
	var keptDiskIDs []protocol.DiskID
	for index, diskID := range stripe.DiskIds {
		if !missing.HasIndex(index) {
			keptDiskIDs = append(keptDiskIDs, diskID)
		}
	}
	if placement.ValidateStripe(t.view, keptDiskIDs) != nil {
		return false
	}
	for index, diskID := range stripe.DiskIds {
		if missing.HasIndex(index) {
			stripe.DiskIds[index] = t.pickPlaceholder(diskID, keptDiskIDs)
			keptDiskIDs = append(keptDiskIDs, stripe.DiskIds[index])
		}
	}
	return !slices.Contains(stripe.DiskIds, 0)
}

// pickPlaceholder returns 0 if no disk is valid beside keptDiskIDs. It prefers presentID, and then a writable disk.
func (t *topology) pickPlaceholder(presentID protocol.DiskID, keptDiskIDs []protocol.DiskID) protocol.DiskID {
	isValid := func(diskID protocol.DiskID) bool {
		isUsable := !t.health[diskID].isRemoved() && !t.view.Disk(diskID).GetIsReplaced()
		return isUsable && (placement.ValidateStripe(t.view, append(slices.Clip(keptDiskIDs), diskID)) == nil)
	}
	if isValid(presentID) {
		return presentID
	}
	picked, err := t.picker.PreferClass(t.view.Disk(keptDiskIDs[0]).GetClass()).Pick(1, keptDiskIDs, nil)
	if (err == nil) && isValid(picked[0]) {
		return picked[0]
	}
	disks := t.view.Disks()
	firstIndex := rand.IntN(len(disks))
	for offset := range disks {
		disk := disks[(firstIndex+offset)%len(disks)]
		if isValid(disk.Id) {
			return disk.Id
		}
	}
	return 0
}

// commitAdoption proposes adopt with placeholders for the missing fragments of its stripe, of which at least one must
// have been verified. It reports false if those locations can never be accepted.
func (l *leader) commitAdoption(adopt *protocol.AdoptStripe, missing protocol.FragmentSet) (isAdopted bool, _ error) {
	topology := l.topology.Load()
	stripe := adopt.Stripe
	if !l.canAdoptStripes() || !topology.assignPlaceholders(stripe, missing) {
		return false, nil
	}
	err := l.proposeCommand(l.ctx, &protocol.Command{
		Operation:      &protocol.Command_AdoptStripe{AdoptStripe: adopt},
		PlacementEpoch: topology.view.Epoch(), IsConcentrated: placement.IsConcentrated(topology.view, stripe),
	})
	if protocol.GetCode(err) == protocol.Code_ATTEMPT_EXPIRED {
		return false, nil
	}
	// The entry may also have been applied after an error.
	placeholderDisks := diskSet{}
	inspection{stripe: stripe}.addDisksTo(placeholderDisks, missing)
	l.addSuspects(placeholderDisks)
	return err == nil, err
}
