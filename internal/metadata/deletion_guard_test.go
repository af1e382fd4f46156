package metadata

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simnet"
)

const (
	epochBeforePoll = 5
	epochAfterPoll  = 6
)

// runWithGuard calls test with a server whose polls succeed, and install a map that has group.
func runWithGuard(t *testing.T, group *protocol.Group, test func(*testing.T, *Server)) {
	synctest.Test(t, func(t *testing.T) {
		router := routing.New(routing.Options{Network: simnet.New().Host("metadata")})
		defer router.Close()
		settings := &protocol.Settings{ShardCount: 1}
		router.Install(&protocol.ClusterMap{Epoch: epochBeforePoll, Settings: settings})
		server := &Server{ctx: t.Context(), options: Options{Router: router}}
		server.guardPolls = server.startSharedRounds(func() (time.Duration, error) {
			groups := []*protocol.Group{group}
			router.Install(&protocol.ClusterMap{Epoch: epochAfterPoll, Settings: settings, Groups: groups})
			return 0, nil
		})
		test(t, server)
	})
}

// requireGuardedVerdict requires what the guard makes of a DEAD verdict from the map at mapEpoch.
func requireGuardedVerdict(t *testing.T, server *Server, mapEpoch uint64, expected protocol.Verdict) {
	response := &protocol.GetVerdictsResponse{
		MapEpoch: mapEpoch, Verdicts: []byte{byte(protocol.Verdict_VERDICT_DEAD)},
	}
	server.holdUnconfirmedVerdicts(t.Context(), response)
	require.Equal(t, []byte{byte(expected)}, response.Verdicts)
}

// A storage server that lacks the recovered map would obey the delete, so the sender must compare the epochs itself.
func TestDeletionGuardRefusesAfterItsPollFindsARecovery(t *testing.T) {
	for _, groupID := range []protocol.GroupID{0, protocol.ControlGroupID} {
		recovered := &protocol.Group{Id: groupID, Recovery: &protocol.Recovery{Epoch: epochAfterPoll}}
		runWithGuard(t, recovered, func(t *testing.T, server *Server) {
			request := &protocol.DeleteFragmentsRequest{
				MapEpoch: epochBeforePoll, FragmentIds: make([]byte, protocol.FragmentIDSize),
			}
			require.ErrorContains(t, server.sendDeletes("storage:1", request), "predates a recovery")
		})
		runWithGuard(t, recovered, func(t *testing.T, server *Server) {
			requireGuardedVerdict(t, server, epochBeforePoll, protocol.Verdict_VERDICT_HELD)
			requireGuardedVerdict(t, server, epochAfterPoll, protocol.Verdict_VERDICT_DEAD)
		})
	}
}

func TestDeletionGuardAcceptsALaterMapWithoutARecovery(t *testing.T) {
	runWithGuard(t, &protocol.Group{}, func(t *testing.T, server *Server) {
		requireGuardedVerdict(t, server, epochBeforePoll, protocol.Verdict_VERDICT_DEAD)
	})
}
