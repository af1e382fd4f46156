package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/metadata/rangeguard"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// lookUpInSession looks up the first 100 bytes of "key" as one reader of the range guard.
func (f *fixture) lookUpInSession(step protocol.ReadStep) error {
	return f.lookUpWithGuard(&protocol.GuardedLookup{ReaderId: 7, Step: step, OpensListedContent: true})
}

func (f *fixture) lookUpWithGuard(guard *protocol.GuardedLookup) error {
	lookup := &protocol.LookupRequest{BucketId: f.bucketID, Key: "key", Length: 100, Guard: guard, AcceptsSpans: true}
	return f.router.CallGroup(f.newContext(time.Minute), f.computeShardID("key"), rpc.Request{
		Method: protocol.Method_LOOKUP, Message: lookup, Response: &protocol.LookupResponse{},
	})
}

// listInSession lists "key" as the reader of lookUpInSession.
func (f *fixture) listInSession() {
	shardID := f.computeShardID("key")
	listing := &protocol.ListObjectsRequest{
		BucketId: f.bucketID, Limit: 1, ShardIds: []protocol.ShardID{shardID},
		Guard: &protocol.GuardedListing{
			ReaderId: 7, Step: protocol.ReadStep_READ_STEP_LIST, UsesListedSizes: true,
		},
	}
	require.NoError(f.t, f.router.CallGroup(f.newContext(time.Minute), shardID, rpc.Request{
		Method: protocol.Method_LIST_OBJECTS, Message: listing, Response: &protocol.ListObjectsResponse{},
	}))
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

func TestReadOfVersionLostByRecoveryIsNotContinued(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject("key", 100)
		source := f.copyMetadata()
		f.putObject("key", 200)
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		f.restoreMetadata(source)
		err := f.lookUpInSession(protocol.ReadStep_READ_STEP_CONTINUE)
		testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, err)
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_CONTINUE))
	})
}

// The survivor has missed both the overwrite and the reopen, so its session matches the restored version.
func TestSurvivorDropsSessionsFromBeforeRecovery(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		f.putObject("key", 100)
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		time.Sleep(2 * time.Second)
		survivor := f.listOtherMetadataNodes(f.GetLeader(f.computeShardID("key")))[0]
		lost := f.listOtherMetadataNodes(survivor)
		for _, node := range lost {
			f.Network.Block(node.Config.Name, survivor.Config.Name)
		}
		f.putObject("key", 200)
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		powerOffNodes(lost)
		f.emptyNodes(lost...)
		f.Network.Heal()
		require.NoError(t, f.recoverGroups(nil))
		err := f.lookUpInSession(protocol.ReadStep_READ_STEP_CONTINUE)
		testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, err)
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_CONTINUE))
	})
}

func TestRecoveryRefusesUnknownReaderUntilListingOrTimeout(t *testing.T) {
	remedies := map[string]func(*fixture){"listing": (*fixture).listInSession}
	if !testing.Short() {
		remedies["timeout"] = func(*fixture) { time.Sleep(rangeguard.IdleTimeout) }
	}
	for name, applyRemedy := range remedies {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, nil, func(t *testing.T, f *fixture) {
				f.putObject("key", 100)
				f.restoreMetadata(f.copyMetadata())
				err := f.lookUpInSession(protocol.ReadStep_READ_STEP_CONTINUE)
				testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, err)
				applyRemedy(f)
				require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_CONTINUE))
			})
		})
	}
}

func TestListingDoesNotHideVersionLostByRecovery(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.putObject("key", 300)
		source := f.copyMetadata()
		f.putObject("key", 200)
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		f.restoreMetadata(source)
		f.listInSession()
		err := f.lookUpInSession(protocol.ReadStep_READ_STEP_CONTINUE)
		testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, err)
	})
}

func TestRepeatedGetIsRefusedIfRecoveryRestoresSmallVersion(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		wholeGet := &protocol.GuardedLookup{
			ReaderId: 7, Step: protocol.ReadStep_READ_STEP_OPEN, ReopenLimit: protocol.ReopenLimit_REOPEN_LIMIT_SMALL,
		}
		f.putObject("key", 100)
		source := f.copyMetadata()
		f.putObject("key", 300<<10)
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		require.NoError(t, f.lookUpWithGuard(wholeGet))
		f.restoreMetadata(source)
		testutil.RequireCode(t, protocol.Code_PRECONDITION_FAILED, f.lookUpWithGuard(wholeGet))
		require.NoError(t, f.lookUpInSession(protocol.ReadStep_READ_STEP_OPEN))
		require.NoError(t, f.lookUpWithGuard(wholeGet))
	})
}
