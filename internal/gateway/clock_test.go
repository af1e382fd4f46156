package gateway_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// The gateway restarts while it cannot reach the control leader, so nothing confirms its clock.
func TestOldPresignedPutNeedsNoControlGroup(t *testing.T) {
	// Through a tunnel, the gateway would reach the control leader.
	runWithOptions(t, "http", simcluster.RefuseTunnels, func(f *fixture) {
		view, err := f.cluster.NewRouter("operator").Refresh(f.Context())
		require.NoError(f, err)
		getKeyLeader := func(key string) *simcluster.Node {
			shardID := protocol.ComputeShardID(view.BucketByName(bucket).Id, key, view.Settings().ShardCount)
			return f.cluster.GetLeader(shardID)
		}
		// Leadership converges on the preferred servers.
		time.Sleep(time.Minute)
		controlLeader := f.cluster.GetLeader(protocol.ControlGroupID)
		keys := strings.Split("abcdefghijklmnopqrstuvwxyz", "")
		key := keys[slices.IndexFunc(keys, func(key string) bool { return getKeyLeader(key) != controlLeader })]

		presigner := sdk.NewPresignClient(f.newSDKClient(), sdk.WithPresignExpires(24*time.Hour))
		put, err := presigner.PresignPutObject(f.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: new(key)})
		require.NoError(f, err)
		time.Sleep(16 * time.Minute)
		gateway := f.cluster.GetNode("gateway-1")
		f.cluster.Network.Partition([]string{gateway.Config.Name}, []string{controlLeader.Config.Name})
		requireStatusAfterRestart := func(expectedStatus int, clockOffset time.Duration) {
			gateway.Kill()
			gateway.SetClockOffset(clockOffset)
			require.NoError(f, gateway.Start())
			f.httpClient.CloseIdleConnections()
			request := f.newRequest("PUT "+strings.TrimPrefix(put.URL, "http://"+f.address), []byte("content"))
			request.Header = put.SignedHeader
			require.Equal(f, expectedStatus, f.roundTrip(request).status, "clock offset %s", clockOffset)
		}
		requireStatusAfterRestart(http.StatusOK, 0)
		requireStatusAfterRestart(http.StatusOK, 2*time.Hour)

		// The gateway reaches only the key's leader, so no two machines can correct its clock.
		for _, server := range f.cluster.ListNodes("") {
			if server != getKeyLeader(key) {
				f.cluster.Network.Partition([]string{gateway.Config.Name}, []string{server.Config.Name})
			}
		}
		requireStatusAfterRestart(http.StatusServiceUnavailable, 2*time.Hour)
	})
}
