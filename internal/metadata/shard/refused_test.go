package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// newLosingPut returns a put whose condition fails.
func (r *replica) newLosingPut() *protocol.Command {
	r.putObject("key")
	put := r.newPut("key")
	put.GetCommit().Condition = &protocol.Condition{IfAbsent: true}
	return put
}

func TestRefusalQueuesDeletesOfItsFragments(t *testing.T) {
	refusals := map[string]func(r *replica) []fragmentCopy{
		"failed condition": func(r *replica) []fragmentCopy {
			put := r.newLosingPut()
			r.requireOutcome(kindFailed, put)
			return listCopies(put.GetCommit().Stripe)
		},
		"second attempt of a committed write": func(r *replica) []fragmentCopy {
			put := r.newPut("key")
			retry := r.restagePut(put)
			r.requireOutcome(kindCommitted, put)
			r.requireOutcome(kindCommitted, retry)
			return listCopies(retry.GetCommit().Stripe)
		},
		"resolved write": func(r *replica) []fragmentCopy {
			put := r.newPut("key")
			r.requireOutcome(kindAborted, newResolve(put))
			r.requireOutcome(kindAborted, put)
			return listCopies(put.GetCommit().Stripe)
		},
		"write ID conflict": func(r *replica) []fragmentCopy {
			put := r.newPut("key")
			other := r.restagePut(put)
			other.GetCommit().Object.Checksum = []byte("other")
			r.requireOutcome(kindCommitted, put)
			r.requireRefusal(protocol.Code_WRITE_ID_CONFLICT, other)
			return listCopies(other.GetCommit().Stripe)
		},
		"draining disk": func(r *replica) []fragmentCopy {
			put := r.newPut("key")
			r.requireSuccess(newCommand("", &protocol.FenceDisks{DrainingDiskIds: []protocol.DiskID{1}}))
			r.requireRefusal(protocol.Code_ATTEMPT_EXPIRED, put)
			return listCopies(put.GetCommit().Stripe)
		},
		"missing upload": func(r *replica) []fragmentCopy {
			attach := &protocol.AttachAttempt{UploadId: r.newUUID(), PartId: r.newUUID(), Stripe: r.newStripe("key")}
			r.requireRefusal(protocol.Code_UPLOAD_NOT_FOUND, newCommand("key", attach))
			return listCopies(attach.Stripe)
		},
		"repair of an unreferenced stripe": func(r *replica) []fragmentCopy {
			replace := r.newReplace(r.newStripe("key"), 4)
			r.requireRefusal(protocol.Code_NOT_FOUND, replace)
			attemptID := protocol.AttemptID(replace.GetReplaceFragments().AttemptId)
			return []fragmentCopy{{4, protocol.NewFragmentID(attemptID, 0)}}
		},
	}
	for name, sendRefusedCommand := range refusals {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t)
			expected := sendRefusedCommand(r)
			r.applyTick(1)
			require.Equal(t, expected, r.drainDeletes())
			for _, deleted := range expected {
				require.Equal(t, verdictDead, r.getVerdict(deleted))
			}

			r = newReplicaAtRevision(t, protocol.Revision0)
			sendRefusedCommand(r)
			r.applyTick(1)
			require.Empty(t, r.drainDeletes())
		})
	}
}

func TestRefusalQueuesNoDeleteOfLiveAttempt(t *testing.T) {
	r := newReplica(t)
	superseded, _ := r.putObject("key")
	current, _ := r.putObject("key")
	_, attached := r.uploadPart(r.createUpload("key", true), 1, 1)
	replace := r.newReplace(current, 4)
	r.requireSuccess(replace)
	repaired := r.newStripe("key")
	repaired.AttemptId = replace.GetReplaceFragments().AttemptId
	repaired.DiskIds[0] = 4
	otherObject, _ := r.putObject("other key")
	otherPending := r.newStripe("other key")
	for _, stripe := range []*protocol.Stripe{superseded, current, attached[0], repaired, otherObject, otherPending} {
		put := r.newPut("key")
		put.GetCommit().Condition = &protocol.Condition{IfAbsent: true}
		put.GetCommit().Stripe = stripe
		require.NotNil(t, r.apply(put).Error)
		r.requireOutcome(kindAborted, newResolve(put))
		r.apply(put)
		attach := &protocol.AttachAttempt{UploadId: r.newUUID(), PartId: r.newUUID(), Stripe: stripe}
		require.NotNil(t, r.apply(newCommand("key", attach)).Error)
	}
	r.applyTick(1)
	require.Empty(t, r.drainDeletes())
}
