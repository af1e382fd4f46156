package s3_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/protocol"
)

// The gateway restarts while it cannot reach the control leader, so nothing confirms its clock.
func TestOldPresignedPutNeedsNoControlGroup(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		presigner := sdk.NewPresignClient(f.newSDKClient(), sdk.WithPresignExpires(24*time.Hour))
		put, err := presigner.PresignPutObject(f.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: new("key")})
		require.NoError(f, err)
		time.Sleep(16 * time.Minute)
		gateway := f.cluster.GetNode("gateway-1")
		controlLeader := f.cluster.GetLeader(protocol.ControlGroupID)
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

		// The gateway dates this put before it can reach any other clock.
		for _, server := range f.cluster.ListNodes("") {
			f.cluster.Network.Partition([]string{gateway.Config.Name}, []string{server.Config.Name})
		}
		time.AfterFunc(3*time.Second, f.cluster.Network.Heal)
		requireStatusAfterRestart(http.StatusServiceUnavailable, 2*time.Hour)
	})
}
