package access

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// scrapeMetadataServers returns the concatenated responses, each of which must have expectedStatus.
func (f *fixture) scrapeMetadataServers(path string, credential rpc.Credential, expectedStatus int) (text string) {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return f.clientConfig.Dial(ctx, address)
	}
	transport := &http.Transport{DialContext: dial, TLSClientConfig: f.tlsConfig, DisableKeepAlives: true}
	scheme := "http://"
	if f.tlsConfig != nil {
		scheme = "https://"
	}
	for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
		request, err := http.NewRequest(http.MethodGet, scheme+node.Config.HTTPAddress+path, nil)
		require.NoError(f, err)
		request.SetBasicAuth(credential.KeyID, credential.Secret)
		response, err := transport.RoundTrip(request)
		require.NoError(f, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(f, err)
		require.NoError(f, response.Body.Close())
		require.Equal(f, expectedStatus, response.StatusCode, "%s", body)
		text += string(body)
	}
	return text
}

func TestBucketMetricsNeedReadGrant(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		store := f.newClient(f.user)
		require.NoError(f, store.CreateBucket(f.Context(), "private", client.BucketOptions{}))
		f.putKeys(store, "key")
		require.Equal(f, http.StatusOK, f.sendS3Request(f.user, http.MethodPut, "/private/key"))
		reader := f.createKey("reader", false,
			admin.Grant{Bucket: "runs", CanRead: true}, admin.Grant{Bucket: "private", Prefix: "k", CanRead: true})
		time.Sleep(revocationDelay)

		anonymous := f.scrapeMetadataServers("/metrics", rpc.Credential{}, http.StatusOK)
		require.Contains(f, anonymous, "cpstore_metadata_waiters")
		require.NotContains(f, anonymous, "private")
		const path = "/metrics/buckets"
		granted := f.scrapeMetadataServers(path, reader, http.StatusOK)
		require.Contains(f, granted, `cpstore_metadata_bucket_objects{bucket="runs"} 1`)
		require.NotContains(f, granted, "private")
		require.NotContains(f, granted, "cpstore_metadata_waiters")
		require.Contains(f, f.scrapeMetadataServers(path, f.administrator, http.StatusOK), `{bucket="private"} 1`)

		f.revokeKey(reader)
		for _, credential := range append(listBadCredentials(f.user), reader, f.getNodeCredential()) {
			f.scrapeMetadataServers(path, credential, http.StatusUnauthorized)
		}
	})
}
