package metadata

import (
	"bytes"
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// guardPollIntervalPerWitness limits the polls to 200 requests a second.
const guardPollIntervalPerWitness = 5 * time.Millisecond

// deletionGuard keeps a generation that was replaced behind a partition from deleting fragments on the storage
// servers that are isolated with it. A recovery installs its map on a majority of the witnesses before it activates a
// replica, so any quorum of them reveals it.
type deletionGuard struct {
	router *routing.Router
	polls  *sharedRounds
}

// newDeletionGuard returns a guard whose polls call fetchMaps, which installs the maps of a quorum of the witnesses.
// The caller runs polls.runRounds.
func newDeletionGuard(router *routing.Router, fetchMaps func() error) *deletionGuard {
	polls := newSharedRounds(func() (time.Duration, error) {
		witnessCount := len(router.View().ListWitnessMembers())
		err := fetchMaps()
		return time.Duration(witnessCount) * guardPollIntervalPerWitness, err
	})
	return &deletionGuard{router: router, polls: polls}
}

// checkGeneration succeeds if no recovery after mapEpoch had activated a replica when the call began.
// One poll serves all calls that precede it.
func (g *deletionGuard) checkGeneration(ctx context.Context, mapEpoch uint64) error {
	err := g.polls.waitForRound(ctx)
	if err != nil {
		return err
	}
	return g.router.View().CheckDeletionEpoch(mapEpoch)
}

// holdUnconfirmedVerdicts replaces each DEAD in response by HELD, unless checkGeneration succeeds.
func (g *deletionGuard) holdUnconfirmedVerdicts(ctx context.Context, response *protocol.GetVerdictsResponse) {
	dead := []byte{byte(protocol.Verdict_VERDICT_DEAD)}
	if !bytes.Contains(response.Verdicts, dead) {
		return
	}
	err := g.checkGeneration(ctx, response.MapEpoch)
	if err != nil {
		response.Verdicts = bytes.ReplaceAll(response.Verdicts, dead, []byte{byte(protocol.Verdict_VERDICT_HELD)})
	}
}
