package shard

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// An adoption repeats lost entries: it accepts their attempts, which are still pending, and stages nothing. So it needs
// no free space. It accepts no dead attempt, and makes none dead. See journal/bugs/adoption-needs-free-space.md.

func validateAdoptStripe(command *protocol.Command, adopt *protocol.AdoptStripe) error {
	if command.Revision < protocol.Revision5 {
		return newInvalidError("an adoption has revision %d, expected at least %d",
			command.Revision, protocol.Revision5)
	}
	expected, stripe := adopt.GetExpected(), adopt.GetStripe()
	err := cmp.Or(expected.Validate(), stripe.Validate())
	for _, replacement := range stripe.GetReplacements() {
		err = cmp.Or(err, protocol.ValidateSuccessor(stripe.AttemptId, replacement.GetAttemptId()))
	}
	switch {
	case err != nil:
		return err
	case len(adopt.PackId) > 0:
		return validateRewrittenStripe(adopt.PackId, stripe, adopt.Ranges)
	case !bytes.Equal(stripe.AttemptId, expected.AttemptId) || !slices.Equal(stripe.Checksums, expected.Checksums):
		return newInvalidError("an adoption without pack_id has stripe %x, expected stripe %x with the same checksums",
			stripe.AttemptId, expected.AttemptId)
	}
	return nil
}

func (t *transaction) applyAdoptStripe(adopt *protocol.AdoptStripe) *protocol.Error {
	if t.state.RecoveryUnixMs == 0 {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED, "shard %d has not been recovered", t.id)
	}
	present := t.getAttempt(adopt.Expected.AttemptId)
	if (present.GetStripe() == nil) || !HasSameLocations(present.Stripe, adopt.Expected) {
		return protocol.Errorf(protocol.Code_PRECONDITION_FAILED,
			"stripe %x no longer has the expected locations", adopt.Expected.AttemptId)
	}
	if len(adopt.PackId) > 0 {
		return t.adoptRewrittenStripe(adopt)
	}
	// A fragment that keeps its ID was a placeholder, so there is no copy to retire.
	var retiredIndexes []uint32
	for fragmentIndex := range adopt.Stripe.DiskIds {
		id := adopt.Stripe.FragmentID(fragmentIndex)
		if id == present.Stripe.FragmentID(fragmentIndex) {
			continue
		}
		err := t.fenceAttempt(id[:protocol.AttemptIDSize], nil)
		if err != nil {
			return err
		}
		retiredIndexes = append(retiredIndexes, uint32(fragmentIndex))
	}
	err := t.checkAdoptedDisks(adopt.Stripe, present.Stripe.DiskIds)
	if err != nil {
		return err
	}
	relocated := present.Stripe.CloneVT()
	relocated.DiskIds = adopt.Stripe.DiskIds
	relocated.Replacements = adopt.Stripe.Replacements
	t.relocateStripe(present, relocated, retiredIndexes)
	return nil
}

func (t *transaction) adoptRewrittenStripe(adopt *protocol.AdoptStripe) *protocol.Error {
	located := t.findPack(adopt.PackId)
	if (located == nil) || !bytes.Equal(located.attempt.Stripe.AttemptId, adopt.Expected.AttemptId) {
		return protocol.Errorf(
			protocol.Code_PRECONDITION_FAILED, "pack %x is not in stripe %x", adopt.PackId, adopt.Expected.AttemptId,
		)
	}
	err := cmp.Or(t.fenceAttempt(adopt.Stripe.AttemptId, nil), t.checkAdoptedDisks(adopt.Stripe, nil))
	for _, replacement := range adopt.Stripe.Replacements {
		err = cmp.Or(err, t.fenceAttempt(replacement.AttemptId, nil))
	}
	if err != nil {
		return err
	}
	t.movePack(adopt.PackId, located, t.readPackUsage(adopt.PackId, located), adopt.Stripe, adopt.Ranges)
	return nil
}

// checkAdoptedDisks checks the disks of stripe that are not in presentDiskIDs. It accepts a draining one: no count that
// overlaps a search reports a disk as drained.
func (t *transaction) checkAdoptedDisks(stripe *protocol.Stripe, presentDiskIDs []protocol.DiskID) *protocol.Error {
	for _, diskID := range stripe.DiskIds {
		if (t.stats.FencedDisks[diskID] == protocol.State_STATE_REMOVED) && !slices.Contains(presentDiskIDs, diskID) {
			return protocol.Errorf(
				protocol.Code_ATTEMPT_EXPIRED, "stripe %x uses disk %d, which is removed", stripe.AttemptId, diskID,
			)
		}
	}
	if t.command.PlacementEpoch < t.state.MinPlacementEpoch {
		return protocol.Errorf(protocol.Code_STALE_MAP,
			"the placement of stripe %x was checked at epoch %d, expected at least %d",
			stripe.AttemptId, t.command.PlacementEpoch, t.state.MinPlacementEpoch)
	}
	return nil
}

// IsAttemptInUse reports whether an original or a repair attempt belongs to the present stripe of a pack.
func (s *Shard) IsAttemptInUse(db *pebble.DB, attemptID protocol.AttemptID) (bool, error) {
	return runQuery(s, db, func(r *reader) (bool, error) {
		owner := r.findOwner(attemptID[:])
		return (owner != nil) && !owner.IsRetired, nil
	})
}
