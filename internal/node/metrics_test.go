package node_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

func TestStorageServerExportsEveryMetricOfTheAlertRules(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`cpstore_storage_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.ConfigureServer = func(server *config.Server) { server.HTTPAddress = server.Name + ":7401" }
		})
		transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return cluster.NewClientConfig("prometheus").Dial(ctx, address)
		}}
		defer transport.CloseIdleConnections()
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://storage-1:7401/metrics", nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		for _, name := range names {
			require.Contains(t, string(metrics), name+`{disk="`)
		}
	})
}
