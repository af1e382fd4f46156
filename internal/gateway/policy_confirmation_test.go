package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestVersioningIsReportedOnlyOnceEveryShardAppliesIt(t *testing.T) {
	// Through a tunnel, the gateway would reach every shard.
	runWithOptions(t, "http", simcluster.RefuseTunnels, func(f *fixture) {
		time.Sleep(10 * time.Second)
		controlLeader := f.cluster.GetLeader(protocol.ControlGroupID)
		var keys []string
		for index := range 100 {
			keys = append(keys, fmt.Sprint(index))
		}
		key := keys[slices.IndexFunc(keys, func(key string) bool { return f.getLeader(key) != controlLeader })]
		// The gateway reaches the control group, but neither this shard's leader nor a server that could forward to it.
		gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
		f.cluster.Network.Partition([]string{gatewayName}, []string{f.getLeader(key).Config.Name})
		f.setVersioning("Enabled").requireStatus(http.StatusServiceUnavailable)
		f.send("GET /runs?versioning", nil).requireStatus(http.StatusServiceUnavailable)

		f.cluster.Network.Heal()
		require.Equal(f, []string{"Enabled"}, f.send("GET /runs?versioning", nil).findElements("Status"))
	})
}
