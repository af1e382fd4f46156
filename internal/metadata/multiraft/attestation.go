package multiraft

// This file has the two kinds of read that do not begin with a confirmation round. docs/reads.md proves them safe.

// Attestation states that a replica had not entered a term above Term at some moment. The zero value states nothing.
type Attestation struct {
	ReplicaID uint64
	Term      uint64
}

// AttestTerm returns the present term of the local replica of a group, if there is one. It is valid only for the
// reads that began before the call. The event loop publishes a term before it votes in it.
func (h *Host) AttestTerm(groupID uint32) Attestation {
	g := h.getGroup(groupID)
	if g == nil {
		return Attestation{}
	}
	return Attestation{ReplicaID: g.ReplicaID, Term: g.view.Load().term}
}

// TryAttestedRead is ConfirmRowRead without a round, for a read that began before attestation was made. It returns
// false, and never calls done, unless this host leads in the attested term and forms a quorum with that replica.
func (h *Host) TryAttestedRead(groupID uint32, attestation Attestation, done func(err error)) bool {
	return h.tryRowRead(groupID, done, func(batch readBatch) bool {
		batch.confirmedBy = []uint64{attestation.ReplicaID}
		return attestation.Term == batch.view.term && batch.isConfirmed()
	})
}

// TryProvisionalRead calls done like ConfirmRowRead, but confirms nothing. What the caller then reads is valid only if
// a ConfirmRowRead that it starts afterwards succeeds within the same leadership. TryProvisionalRead returns false,
// and never calls done, if this host does not lead or, as the only voter, needs no round.
func (h *Host) TryProvisionalRead(groupID uint32, done func(err error)) bool {
	return h.tryRowRead(groupID, done, func(batch readBatch) bool { return !batch.isConfirmed() })
}

// tryRowRead continues a row read as after its round, provided that this host is the
// established leader and isAllowed accepts its present state.
func (h *Host) tryRowRead(groupID uint32, done func(err error), isAllowed func(readBatch) bool) bool {
	g := h.getGroup(groupID)
	if g == nil {
		return false
	}
	batch := newReadBatch(g, h.tickCount.Load())
	if !batch.view.isLeader || g.announcedTerm.Load() != batch.view.term || !isAllowed(batch) {
		return false
	}
	r := &h.reads
	r.mutex.Lock()
	isAdmitted := !r.isStopped && r.pendingCount < maxPendingReadCount
	if isAdmitted {
		r.pendingCount++
		batch.callbacks = []func(error){done}
		if g.allowsFollowerLag {
			batch.rowReadCount = 1
		}
		r.awaitApplyLocked(&batch)
	}
	r.unlockAndDeliver(true)
	return isAdmitted
}
