package membership

import (
	"context"
	"time"

	"github.com/curlew-genomics/cpstore/internal/base/async"
	"github.com/curlew-genomics/cpstore/internal/cluster/ballot"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// ballotRetryDelay is the mean delay after a failed round. Its jitter separates servers that start together.
const ballotRetryDelay = 500 * time.Millisecond

// closeOpenBallots reports whether neither this server nor a witness in answers has an open ballot, or a new round has
// decided it. The map of an unfinished recovery is then either in the router, or can never take effect.
// After a failure it clears answers, because another server may close the ballot.
func (m *Member) closeOpenBallots(ctx context.Context, answers map[protocol.NodeID]witnessAnswer) bool {
	view := m.options.Router.View()
	hasOpenBallot := m.options.Agent.HasOpenBallot()
	addresses := []string{m.options.Node.Address}
	for nodeID, answer := range answers {
		hasOpenBallot = hasOpenBallot || answer.hasOpenBallot
		node := view.Node(nodeID)
		if node != nil {
			addresses = append(addresses, m.options.Router.GetAddress(node))
		}
	}
	if !hasOpenBallot {
		return true
	}
	var decidedMap *protocol.ClusterMap
	round, err := ballot.PrepareRound(ctx, m.options.Router.Pool(), view, addresses)
	if err == nil {
		decidedMap, err = round.DecideMap(ctx, nil)
	}
	if err != nil {
		m.refusalLog.Do(func() { m.options.Logger.Warn("cannot decide an unfinished recovery", "error", err) })
		clear(answers)
		_ = async.Sleep(ctx, async.AddJitter(ballotRetryDelay, 0, 200)) // The caller's loop checks ctx.
		return false
	}
	m.options.Router.Install(decidedMap)
	return true
}
