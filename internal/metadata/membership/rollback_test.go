package membership

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

func TestMetadataServerOfRevision0PreventsOnlyTheMigration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		servers := startServers(t, simnet.New())
		time.Sleep(time.Second)
		answerWithoutName := func(context.Context, *rpc.Call, *protocol.GetWitnessRequest) (rpc.Message, error) {
			return &protocol.GetWitnessResponse{}, nil
		}
		synctest.Wait()
		rpc.Handle(servers[2].member.options.Server, protocol.Method_GET_WITNESS, rpc.AccessNode, answerWithoutName)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		member := servers[0].member
		require.NoError(t, member.checkForRollback(ctx))

		unmigrated := member.getGenesis().CloneVT()
		unmigrated.Epoch++
		unmigrated.Settings.Revision = protocol.Revision0
		member.options.Router.Install(unmigrated)
		require.ErrorContains(t, member.checkForRollback(ctx), `node "server-2" runs v0.1.0`)
	})
}
