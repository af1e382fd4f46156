package repair

import (
	"errors"
	"fmt"
	"slices"

	"github.com/curlew-genomics/cpstore/internal/cluster/placement"
	"github.com/curlew-genomics/cpstore/internal/metadata/shard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// adoption makes one stripe reference its moved fragments.
type adoption struct {
	*leader
	// stripe is the present descriptor, or nil once the stripe is queued for deletion.
	stripe *protocol.Stripe
	// candidates are the moved fragments whose missingID stripe still references.
	candidates []movedFragment
}

// adoptFragments adopts each verified candidate in place if the shard accepts that, and otherwise copies it.
func (l *leader) adoptFragments(attemptID protocol.AttemptID, candidates []movedFragment) (isChanged bool, _ error) {
	a := &adoption{leader: l, stripe: &protocol.Stripe{AttemptId: attemptID[:]}, candidates: candidates}
	err := a.reloadStripe()
	initial := a.stripe
	if err == nil {
		err = a.verifyCandidates()
	}
	if (err == nil) && (len(a.candidates) > 0) && l.canAdoptStripes() {
		err = a.adoptAllInPlace()
	}
	// Each step vacates a failure domain, which may let another candidate stay in place.
	for err == nil && len(a.candidates) > 0 {
		err = a.adoptNextCandidate()
	}
	return !a.stripe.EqualVT(initial), err
}

// adoptAllInPlace needs no valid intermediate placement, so fragments may have exchanged their disks.
// It keeps the candidates if the placement rule or the shard refuses them.
func (a *adoption) adoptAllInPlace() error {
	present := a.checkFragments(a.ctx, []*protocol.Stripe{a.stripe}, checkScope{})[0]
	var fragments []storedFragment
	for _, candidate := range a.candidates {
		index := candidate.id.Index()
		// The shard retires no copy for a fragment that keeps its ID, so the present one must be known to be missing.
		isReplaceable := (candidate.id != candidate.missingID) || present.damaged.HasIndex(index)
		if isReplaceable && !present.intact.HasIndex(index) {
			fragments = append(fragments, candidate.storedFragment)
		}
	}
	stripe := a.stripe.CloneVT()
	missing := present.damaged
	for _, fragment := range selectLatestCopies(fragments, len(stripe.DiskIds)) {
		placeFragment(stripe, fragment)
		missing &^= 1 << fragment.id.Index()
	}
	if len(fragments) == 0 {
		return nil
	}
	isAdopted, err := a.commitAdoption(&protocol.AdoptStripe{Expected: a.stripe, Stripe: stripe}, missing)
	if (err != nil) || !isAdopted {
		return err
	}
	return a.reloadStripe()
}

func (a *adoption) reloadStripe() (err error) {
	a.stripe, err = a.findStripe(a.stripe)
	a.candidates = slices.DeleteFunc(a.candidates, func(candidate movedFragment) bool {
		index := candidate.id.Index()
		if (a.stripe == nil) || (a.stripe.FragmentID(index) != candidate.missingID) {
			return true
		}
		return (candidate.id == candidate.missingID) && (a.stripe.DiskIds[index] == candidate.diskID)
	})
	return err
}

// verifyCandidates has each candidate's data read, and drops those that differ from the descriptor.
func (a *adoption) verifyCandidates() error {
	var verified []movedFragment
	for _, candidate := range a.candidates {
		scope := checkScope{disks: diskSet{candidate.diskID: true}, verifyData: true}
		inspected := a.checkFragments(a.ctx, []*protocol.Stripe{a.buildSourceStripe(candidate)}, scope)[0]
		if inspected.unanswered != 0 {
			return fmt.Errorf("disk %d did not verify fragment %s", candidate.diskID, candidate.id)
		}
		if inspected.isUndamaged() {
			verified = append(verified, candidate)
		}
	}
	a.candidates = verified
	return nil
}

// buildSourceStripe returns a valid descriptor through which candidate can be read.
func (a *adoption) buildSourceStripe(candidate movedFragment) *protocol.Stripe {
	source := shard.RelocateFragments(a.stripe, a.planInPlace(candidate.id.AttemptID(), []movedFragment{candidate}))
	// A descriptor names each disk once.
	index := slices.Index(a.stripe.DiskIds, candidate.diskID)
	if index >= 0 {
		source.DiskIds[index] = a.stripe.DiskIds[candidate.id.Index()]
	}
	return source
}

// planInPlace reconstructs the lost entry that committed attemptID, from those candidates that it staged.
func (a *adoption) planInPlace(attemptID protocol.AttemptID, candidates []movedFragment) *protocol.ReplaceFragments {
	plan := &protocol.ReplaceFragments{Expected: a.stripe, AttemptId: attemptID[:]}
	for _, candidate := range candidates {
		if candidate.id.AttemptID() == attemptID {
			plan.FragmentIndexes = append(plan.FragmentIndexes, uint32(candidate.id.Index()))
			plan.DiskIds = append(plan.DiskIds, candidate.diskID)
		}
	}
	return plan
}

// adoptNextCandidate removes at least one candidate, or fails.
func (a *adoption) adoptNextCandidate() error {
	// Only a recovery loses the entry that committed a candidate. Any other candidate is dead, which is final.
	if !a.hasUnconfirmedRecovery() {
		return a.copyCandidate(a.candidates[0])
	}
	candidateCount := len(a.candidates)
	for _, candidate := range a.candidates {
		plan := a.planInPlace(candidate.id.AttemptID(), a.candidates)
		violation := placement.ValidateStripe(a.topology.Load().view, shard.RelocateFragments(a.stripe, plan).DiskIds)
		if violation != nil {
			continue
		}
		// The shard refuses an attempt that is dead or on a draining disk, and ignores one that it has accepted.
		err := a.commitPlan(plan)
		code := protocol.GetCode(err)
		if code == protocol.Code_ATTEMPT_EXPIRED || code == protocol.Code_INVALID_ARGUMENT {
			continue
		}
		err = errors.Join(err, a.reloadStripe())
		if err != nil || len(a.candidates) < candidateCount {
			return err
		}
	}
	err := a.copyCandidate(a.candidates[0])
	if (err == nil) || (a.stripe == nil) || !a.topology.Load().view.HasFullDisk() {
		return err
	}
	if isUnreadable(a.checkFragments(a.ctx, []*protocol.Stripe{a.stripe}, checkScope{})[0]) {
		return err
	}
	// The space for a copy may return only with the confirmation. A repair then rebuilds the fragments.
	a.candidates = nil
	return nil
}

// copyCandidate stages candidate under a new attempt, on a disk that obeys the placement rule.
func (a *adoption) copyCandidate(candidate movedFragment) error {
	diskID, isFound := a.pickRepairTarget(a.stripe.DiskIds, candidate.id.Index(), 0)
	if !isFound {
		return fmt.Errorf("no disk obeys the placement rule for fragment %s", candidate.id)
	}
	plan := &protocol.ReplaceFragments{
		Expected: a.stripe, FragmentIndexes: []uint32{uint32(candidate.id.Index())}, DiskIds: []protocol.DiskID{diskID},
	}
	m := &move{leader: a.leader, plan: plan, source: a.buildSourceStripe(candidate), purpose: purposeAdoption}
	m.acquireTarget()
	defer m.releaseTarget()
	err := m.moveFragments()
	return errors.Join(err, a.reloadStripe())
}
