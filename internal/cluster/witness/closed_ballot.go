package witness

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// FetchClosedBallot returns the highest ballot of a majority, or 0, and installs a map that includes its result.
// It fails if one of those members has an open ballot. The router must have a map.
func (c *Client) FetchClosedBallot(ctx context.Context) (ballot uint64, _ error) {
	err := c.retryOnGroupChange(func(view *clustermap.View) error {
		responses, err := runPoll[protocol.WitnessResponse](ctx, c, poll{
			view: view, kind: clustermap.MajorityQuorum, method: protocol.Method_READ_WITNESS_STATE,
			message: newRequest(view),
		})
		for _, response := range responses {
			if response.PromisedBallot > response.DecidedBallot {
				return errOpenBallot
			}
			ballot = max(ballot, response.DecidedBallot)
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return ballot, c.FetchMaps(ctx)
}
