package shard

import (
	"testing"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// A replica of v0.5.0 applies the same entries.
func TestIdleClaimPassesToAPublisherInPlaceBeforeRevision5(t *testing.T) {
	const timeoutMs = testStageTimeoutMs / 4
	r := newReplicaAtRevision(t, protocol.Revision4)
	r.requireSuccess(newCommand(manifestKey, &protocol.OpenIntent{SourceId: 1, ClaimTimeoutMs: timeoutMs}))
	r.advanceTime(2 * timeoutMs)
	r.requireSuccess(newCommand(manifestKey, &protocol.OpenIntent{SourceId: protocol.InPlaceSourceID}))
}
