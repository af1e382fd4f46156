package witness

import (
	"context"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// FetchDecidedMaps installs a map that includes the result of every ballot. It fails if a member of the majority that
// answers has an open ballot. The router must have a map.
func (c *Client) FetchDecidedMaps(ctx context.Context) error {
	err := c.retryOnGroupChange(func(view *clustermap.View) error {
		responses, err := runPoll[protocol.WitnessResponse](ctx, c, poll{
			view: view, kind: clustermap.MajorityQuorum, method: protocol.Method_READ_WITNESS_STATE,
			message: newRequest(view),
		})
		for _, response := range responses {
			if response.PromisedBallot > response.DecidedBallot {
				return errOpenBallot
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return c.FetchMaps(ctx)
}
