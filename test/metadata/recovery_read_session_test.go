package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// lookUpInSession looks up "key" as one reader of the range guard.
func (f *fixture) lookUpInSession(step protocol.ReadStep) error {
	lookup := &protocol.LookupRequest{BucketId: f.bucketID, Key: "key", Length: 1, ReaderId: 7, ReadStep: step}
	return f.router.CallGroup(f.newContext(time.Minute), f.computeShardID("key"), rpc.Request{
		Method: protocol.Method_LOOKUP, Message: lookup, Response: &protocol.LookupResponse{},
	})
}

func TestOverwriteIsRefusedAfterRecoveryOnSurvivorWithoutSession(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		f.putObject("key", 100)
		time.Sleep(2 * time.Second)
		leader := f.GetLeader(f.computeShardID("key"))
		survivor := f.listOtherMetadataNodes(leader)[0]
		f.Network.Block(leader.Config.Name, survivor.Config.Name)
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		lost := f.listOtherMetadataNodes(survivor)
		powerOffNodes(lost)
		f.emptyNodes(lost...)
		f.Network.Heal()
		require.NoError(t, f.recoverGroups(nil))
		time.Sleep(time.Minute)
		f.putObject("key", 200)
		err := f.lookUpInSession(protocol.ReadStep_READ_STEP_CONTINUE)
		testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, err)
		require.ErrorContains(t, err, "may have lost")
	})
}
