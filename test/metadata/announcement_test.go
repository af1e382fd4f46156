package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
)

// With a replica down, the first commit of a term takes three round trips to the witnesses. The requests that clients
// send meanwhile share them.
func TestLeaderAnnouncesItselfBeforeItsFirstCommit(t *testing.T) {
	runSimulation(t, nil, func(t *testing.T, f *fixture) {
		f.waitForPreferredLeaders()
		shardID := f.computeShardID("key")
		failed := f.GetLeader(shardID)
		router := f.NewRouter("observer")
		view, err := router.Refresh(t.Context())
		require.NoError(t, err)
		// A server announces only on connections that have made a call.
		admin.PollServers(t.Context(), router.Pool(), view.Nodes())
		ledCounts := map[string]float64{}
		for _, server := range f.listMetadataNodes() {
			ledCounts[server.Config.Address] = f.readMetric(server, "cpstore_raft_led_groups")
			for _, witness := range f.ListNodes(config.RoleStorage) {
				f.Network.SetDelay(server.Config.Name, witness.Config.Name, 100*time.Millisecond)
			}
		}
		time.Sleep(time.Second)
		failed.PowerOff()
		for deadline := time.Now().Add(5 * time.Second); router.GetLeaderAddress(shardID) == failed.Config.Address; {
			require.True(t, time.Now().Before(deadline), "no server has announced shard %d", shardID)
			time.Sleep(time.Millisecond)
		}
		for _, server := range f.listMetadataNodes() {
			if server != failed {
				require.Equal(t, ledCounts[server.Config.Address], f.readMetric(server, "cpstore_raft_led_groups"))
			}
		}
	})
}
