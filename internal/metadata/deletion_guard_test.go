package metadata

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	epochBeforePoll = 5
	epochAfterPoll  = 6
)

// runWithGuard calls test with a guard whose polls succeed, and install a map that has group.
func runWithGuard(t *testing.T, group *protocol.Group, test func(*testing.T, *deletionGuard)) {
	synctest.Test(t, func(t *testing.T) {
		router := routing.New(routing.Options{Network: simnet.New().Host("metadata")})
		defer router.Close()
		settings := &protocol.Settings{ShardCount: 1}
		router.Install(&protocol.ClusterMap{Epoch: epochBeforePoll, Settings: settings})
		guard := newDeletionGuard(router, func() error {
			groups := []*protocol.Group{group}
			router.Install(&protocol.ClusterMap{Epoch: epochAfterPoll, Settings: settings, Groups: groups})
			return nil
		})
		go guard.polls.runRounds(t.Context())
		test(t, guard)
	})
}

// requireGuardedVerdict requires what the guard makes of a DEAD verdict from the map at mapEpoch.
func requireGuardedVerdict(t *testing.T, guard *deletionGuard, mapEpoch uint64, expected protocol.Verdict) {
	response := &protocol.GetVerdictsResponse{
		MapEpoch: mapEpoch, Verdicts: []byte{byte(protocol.Verdict_VERDICT_DEAD)},
	}
	guard.holdUnconfirmedVerdicts(t.Context(), response)
	require.Equal(t, []byte{byte(expected)}, response.Verdicts)
}

// A storage server that lacks the recovered map would obey the delete, so the sender must compare the epochs itself.
func TestDeletionGuardRefusesAfterItsPollFindsARecovery(t *testing.T) {
	for _, groupID := range []protocol.GroupID{0, protocol.ControlGroupID} {
		recovered := &protocol.Group{Id: groupID, Recovery: &protocol.Recovery{Epoch: epochAfterPoll}}
		runWithGuard(t, recovered, func(t *testing.T, guard *deletionGuard) {
			request := &protocol.DeleteFragmentsRequest{
				MapEpoch: epochBeforePoll, FragmentIds: make([]byte, protocol.FragmentIDSize),
			}
			deleter := &fragmentDeleter{ctx: t.Context(), router: guard.router, guard: guard}
			require.ErrorContains(t, deleter.sendDeletes("storage:1", request), "predates a recovery")
		})
		runWithGuard(t, recovered, func(t *testing.T, guard *deletionGuard) {
			requireGuardedVerdict(t, guard, epochBeforePoll, protocol.Verdict_VERDICT_HELD)
			requireGuardedVerdict(t, guard, epochAfterPoll, protocol.Verdict_VERDICT_DEAD)
		})
	}
}

func TestDeletionGuardAcceptsALaterMapWithoutARecovery(t *testing.T) {
	runWithGuard(t, &protocol.Group{}, func(t *testing.T, guard *deletionGuard) {
		requireGuardedVerdict(t, guard, epochBeforePoll, protocol.Verdict_VERDICT_DEAD)
	})
}
