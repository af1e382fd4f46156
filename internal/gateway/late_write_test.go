package gateway_test

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestFailedPutOnSlowLinkLeavesLaterPut(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const keyCount = 120
		formatPath := func(index int) string { return fmt.Sprintf("/runs/key-%d", index) }
		for index := range keyCount {
			f.put(formatPath(index), nil)
		}
		gatewayName := f.cluster.ListNodes(config.RoleGateway)[0].Config.Name
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.SetBandwidth(gatewayName, node.Config.Name, 1000)
		}
		statuses := make([]int, keyCount)
		var writers sync.WaitGroup
		for index := range keyCount {
			writers.Go(func() {
				path := formatPath(index)
				statuses[index] = f.send("PUT "+path, bytes.Repeat([]byte("a"), 2000), invocationHeader).status
				f.viaGateway(1).put(path, []byte("later"))
			})
		}
		writers.Wait()
		require.Contains(f, statuses, http.StatusServiceUnavailable)

		time.Sleep(5 * time.Minute)
		for index := range keyCount {
			f.viaGateway(1).requireContent(formatPath(index), []byte("later"))
		}
	})
}
