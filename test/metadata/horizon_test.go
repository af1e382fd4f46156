package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// All clocks are ahead for longer than write_id_retention, which moves the ID horizon into the future.
func TestStatusReportsHorizonInTheFuture(t *testing.T) {
	runSimulation(t, configureOneShard, func(t *testing.T, f *fixture) {
		const offset = 365 * 24 * time.Hour
		setClockOffsets := func(offset time.Duration) {
			for _, node := range append(f.listMetadataNodes(), f.ListNodes(config.RoleStorage)...) {
				node.SetClockOffset(offset)
			}
			time.Sleep(time.Minute)
		}
		setClockOffsets(offset)
		identity := client.Identity{WriteID: protocol.NewUUIDv7(time.Now().Add(offset))}
		_, err := f.putContent("ahead", nil, client.PutOptions{Identity: identity})
		require.NoError(t, err)
		time.Sleep(3*retention + 5*time.Minute)
		f.requireHealthWithin(time.Minute)

		setClockOffsets(0)
		_, err = f.putContent("refused", nil, client.PutOptions{})
		require.Error(t, err)
		_, err = admin.WaitUntilHealthy(f.newContext(10*time.Second), f.router)
		require.ErrorContains(t, err, "1 shards refuse writes")
		controlLeader := f.GetLeader(protocol.ControlGroupID)
		require.InDelta(t, 1, f.readMetric(controlLeader, "cpstore_cluster_read_only_shards"), 0)
	})
}
