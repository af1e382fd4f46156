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

// The gateway restarts while it cannot reach the control leader, so it has only its own clock.
func TestOldPresignedPutNeedsNoControlGroup(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		presigner := sdk.NewPresignClient(f.newSDKClient(), sdk.WithPresignExpires(24*time.Hour))
		put, err := presigner.PresignPutObject(f.Context(), &sdk.PutObjectInput{Bucket: new(bucket), Key: new("key")})
		require.NoError(f, err)
		time.Sleep(16 * time.Minute)
		gateway := f.cluster.GetNode("gateway-1")
		controlLeader := f.cluster.GetLeader(protocol.ControlGroupID)
		f.cluster.Network.Partition([]string{gateway.Config.Name}, []string{controlLeader.Config.Name})
		expectedStatuses := map[time.Duration]int{0: http.StatusOK, 2 * time.Hour: http.StatusServiceUnavailable}
		for clockOffset, expectedStatus := range expectedStatuses {
			gateway.Kill()
			gateway.SetClockOffset(clockOffset)
			require.NoError(f, gateway.Start())
			f.httpClient.CloseIdleConnections()
			request := f.newRequest("PUT "+strings.TrimPrefix(put.URL, "http://"+f.address), []byte("content"))
			request.Header = put.SignedHeader
			require.Equal(f, expectedStatus, f.roundTrip(request).status, "clock offset %s", clockOffset)
		}
	})
}
