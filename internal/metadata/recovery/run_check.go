package recovery

import (
	"context"
	"fmt"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// checkRuns calls CheckRuns if a recovery awaits that, and then lets the servers reveal the manifests again.
// Every shard must serve in its generation of c.view.
func (c *coordinator) checkRuns(ctx context.Context) error {
	if !c.view.HasUncheckedRuns() {
		return nil
	}
	request := &protocol.RecoverGroupsRequest{KnownEpoch: c.view.Epoch(), EndsRunCheck: true}
	if c.CheckRuns != nil {
		c.Router.Install(c.view.Delta(0))
		err := c.CheckRuns(ctx, c.Router)
		if err != nil {
			return fmt.Errorf("check the runs: %w; no manifest is served until the command is repeated, "+
				"and --skip-run-check serves them unchecked", err)
		}
	}
	return c.callGroup(ctx, protocol.ControlGroupID, protocol.Method_RECOVER_GROUPS, request, new(protocol.MapChange))
}
