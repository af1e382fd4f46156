// Package access checks credentials on every listener of a simulated cluster, with and without TLS.
package access

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

// revocationDelay is the time within which every node must refuse a revoked key.
const revocationDelay = 2 * time.Second

type fixture struct {
	*testing.T
	cluster      *simcluster.Cluster
	clientConfig client.Config
	// tlsConfig is nil without TLS.
	tlsConfig *tls.Config
	// user may read and write every bucket; administrator is not the cluster's first key.
	user, administrator rpc.Credential
	startTime           time.Time
}

func runWithAndWithoutTLS(t *testing.T, test func(*fixture)) {
	t.Parallel()
	for _, isTLS := range []bool{false, true} {
		t.Run(fmt.Sprintf("tls=%t", isTLS), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				startTime := time.Now()
				cluster := simcluster.Start(t, func(options *simcluster.Options) {
					options.StorageCount = 6
					options.GatewayCount = 1
					options.TLS = isTLS
					options.ConfigureServer = func(server *config.Server) { server.HTTPAddress = server.Name + ":7401" }
				})
				f := &fixture{T: t, cluster: cluster, clientConfig: cluster.NewClientConfig("user")}
				f.startTime = startTime
				var err error
				f.tlsConfig, err = config.Client(f.clientConfig).NewTLSConfig()
				require.NoError(t, err)
				require.NoError(t, cluster.NewClient("admin").CreateBucket(t.Context(), "runs", client.BucketOptions{}))
				f.user = f.createKey("user", false, admin.Grant{Bucket: "*", CanRead: true, CanWrite: true})
				f.administrator = f.createKey("operator", true)
				time.Sleep(revocationDelay)
				test(f)
			})
		})
	}
}

func (f *fixture) createKey(name string, isAdmin bool, grants ...admin.Grant) rpc.Credential {
	key, err := admin.CreateKey(f.Context(), f.cluster.NewRouter("admin"), name, isAdmin, grants)
	require.NoError(f, err)
	return rpc.Credential{KeyID: key.ID, Secret: key.Secret}
}

func (f *fixture) revokeKey(credential rpc.Credential) {
	require.NoError(f, admin.RevokeKey(f.Context(), f.cluster.NewRouter("admin"), credential.KeyID))
	time.Sleep(revocationDelay)
}

// listBadCredentials returns missing, unknown, wrong and swapped credentials, and valid ones under the nodes' key ID.
func listBadCredentials(valid rpc.Credential) []rpc.Credential {
	return []rpc.Credential{
		{}, {KeyID: valid.KeyID}, {KeyID: "UNKNOWN", Secret: valid.Secret}, {KeyID: valid.KeyID, Secret: "wrong"},
		{KeyID: valid.Secret, Secret: valid.KeyID}, {KeyID: protocol.NodeKeyID},
		{KeyID: protocol.NodeKeyID, Secret: valid.Secret},
	}
}

func (f *fixture) listRPCNodes() []*simcluster.Node {
	return append(f.cluster.ListNodes(config.RoleMetadata), f.cluster.ListNodes(config.RoleStorage)...)
}

func (f *fixture) newPool(credential rpc.Credential, tlsConfig *tls.Config) *rpc.Pool {
	pool := rpc.NewPool(rpc.PoolOptions{
		ClusterID: f.clientConfig.ClusterID, Credential: credential, TLS: tlsConfig,
		Network: f.cluster.Network.Host("user"),
	})
	f.Cleanup(pool.Close)
	return pool
}

func (f *fixture) callMethod(pool *rpc.Pool, node *simcluster.Node, method protocol.Method) error {
	ctx, cancel := context.WithTimeout(f.Context(), 30*time.Second)
	defer cancel()
	_, err := pool.Call(ctx, node.Config.Address, rpc.Request{Method: method})
	return err
}

// probeNode returns PERMISSION_DENIED if the pool's access key authenticates.
func (f *fixture) probeNode(pool *rpc.Pool, node *simcluster.Node) error {
	return f.callMethod(pool, node, protocol.Method_GET_WITNESS)
}

func (f *fixture) requireCode(expected protocol.Code, err error) {
	f.Helper()
	require.Error(f, err)
	require.Equal(f, expected, protocol.GetCode(err), "%v", err)
	require.NotContains(f, err.Error(), f.user.Secret)
}

// newHTTPGetter returns a function that sends GET requests over persistent connections, and returns their status.
func (f *fixture) newHTTPGetter(
	authenticate func(*http.Request, rpc.Credential),
) func(target string, credential rpc.Credential) int {
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return f.clientConfig.Dial(ctx, address)
		},
		TLSClientConfig: f.tlsConfig,
	}
	f.Cleanup(transport.CloseIdleConnections)
	scheme := "http://"
	if f.tlsConfig != nil {
		scheme = "https://"
	}
	return func(target string, credential rpc.Credential) int {
		request, err := http.NewRequest(http.MethodGet, scheme+target, nil)
		require.NoError(f, err)
		if credential.KeyID != "" {
			authenticate(request, credential)
		}
		response, err := transport.RoundTrip(request)
		require.NoError(f, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(f, err)
		for _, secret := range []string{f.user.Secret, f.administrator.Secret, f.getNodeCredential().Secret} {
			require.NotContains(f, string(body), secret)
		}
		return response.StatusCode
	}
}

func (f *fixture) getNodeCredential() rpc.Credential {
	return rpc.Credential{KeyID: protocol.NodeKeyID, Secret: f.listRPCNodes()[0].Config.NodeSecrets[0]}
}

func TestRPCListenersRefuseBadCredentials(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		openPool := f.newPool(f.user, f.tlsConfig)
		for _, node := range f.listRPCNodes() {
			f.requireCode(protocol.Code_PERMISSION_DENIED, f.probeNode(openPool, node))
			for _, credential := range listBadCredentials(f.user) {
				f.requireCode(protocol.Code_UNAUTHENTICATED, f.probeNode(f.newPool(credential, f.tlsConfig), node))
			}
			if f.tlsConfig != nil {
				require.ErrorContains(f, f.probeNode(f.newPool(f.user, nil), node), "TLS")
			}
		}
		for _, node := range f.listRPCNodes() {
			f.requireCode(protocol.Code_PERMISSION_DENIED, f.probeNode(openPool, node))
		}
		f.revokeKey(f.user)
		for _, node := range f.listRPCNodes() {
			f.requireCode(protocol.Code_UNAUTHENTICATED, f.probeNode(openPool, node))
			f.requireCode(protocol.Code_UNAUTHENTICATED, f.probeNode(f.newPool(f.user, f.tlsConfig), node))
		}
	})
}

// A new method fails this test until it is refused to access keys or is listed here.
func TestAccessKeyReachesOnlyListedMethods(t *testing.T) {
	expected := []string{
		"WRITE_FRAGMENT", "READ_FRAGMENT", "PROPOSE", "LOOKUP", "LIST_OBJECTS", "LIST_UPLOADS", "LIST_PARTS",
		"LIST_MEMBERS", "LIST_RUN_UPLOADS",
		"GET_OUTCOME", "LOOKUP_BATCH", "READ_FENCES", "GET_TERM",
		"WATCH_OBJECTS", "REPORT_FRAGMENTS", "WATCH_MAP", "GET_MAP", "CREATE_BUCKET", "UPDATE_BUCKET", "DELETE_BUCKET",
		"REPORT_ACTIVITY", "REPORT_REFUSAL",
		"LIST_VERSIONS", "GET_BUCKET_USAGE",
	}
	runWithAndWithoutTLS(t, func(f *fixture) {
		pool := f.newPool(f.user, f.tlsConfig)
		for _, node := range f.listRPCNodes() {
			for number, name := range protocol.Method_name {
				err := f.callMethod(pool, node, protocol.Method(number))
				code := protocol.GetCode(err)
				if err == nil || (code != protocol.Code_PERMISSION_DENIED && code != protocol.Code_UNAVAILABLE) {
					require.Contains(f, expected, name, "%s answered: %v", node.Config.Name, err)
				}
			}
		}
	})
}

func TestClusterMapOfAccessKeyHoldsNoSecret(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		for _, credential := range []rpc.Credential{f.user, f.administrator} {
			pool := f.newPool(credential, f.tlsConfig)
			answerCount := 0
			for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
				for _, method := range []protocol.Method{protocol.Method_WATCH_MAP, protocol.Method_GET_MAP} {
					clusterMap := new(protocol.ClusterMap)
					_, err := pool.Call(
						f.Context(), node.Config.Address, rpc.Request{Method: method, Response: clusterMap},
					)
					if err == nil {
						answerCount++
					}
					for _, key := range clusterMap.Keys {
						require.Empty(f, key.Secret)
					}
				}
			}
			require.Equal(f, 4, answerCount, "each server answers WATCH_MAP, and the leader GET_MAP")
		}
	})
}

func signRequest(request *http.Request, credential rpc.Credential) {
	sigv4.NewSigner(
		credential.KeyID, credential.Secret, gateway.DefaultRegion,
	).Sign(request, sigv4.UnsignedPayload, time.Now())
}

func TestS3ListenerRefusesBadCredentials(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		getHTTPStatus := f.newHTTPGetter(signRequest)
		target := f.cluster.ListNodes(config.RoleGateway)[0].Config.Address + "/runs"
		for _, credential := range append(listBadCredentials(f.user), f.getNodeCredential()) {
			require.Equal(f, http.StatusForbidden, getHTTPStatus(target, credential))
		}
		require.Equal(f, http.StatusOK, getHTTPStatus(target, f.user))
		if f.tlsConfig != nil {
			plain := *f
			plain.tlsConfig = nil
			require.Equal(f, http.StatusBadRequest, plain.newHTTPGetter(signRequest)(target, f.user))
		}
		f.revokeKey(f.user)
		require.Equal(f, http.StatusForbidden, getHTTPStatus(target, f.user))
	})
}

func TestHTTPListenersRefuseBadCredentials(t *testing.T) {
	runWithAndWithoutTLS(t, func(f *fixture) {
		getHTTPStatus := f.newHTTPGetter(func(request *http.Request, credential rpc.Credential) {
			request.SetBasicAuth(credential.KeyID, credential.Secret)
		})
		requireRefusal := func(expected int, credential rpc.Credential) {
			for _, node := range f.cluster.ListNodes("") {
				for _, path := range []string{
					"/", "/debug/pprof/", "/debug/pprof/heap", "/debug/pprof/profile", "/debug/pprof/trace",
				} {
					require.Equal(
						f, expected, getHTTPStatus(node.Config.HTTPAddress+path, credential), "%s%s", node.Config.Name,
						path,
					)
				}
			}
		}
		for _, credential := range append(listBadCredentials(f.administrator), f.getNodeCredential()) {
			requireRefusal(http.StatusUnauthorized, credential)
		}
		requireRefusal(http.StatusUnauthorized, f.user)
		for _, node := range f.cluster.ListNodes("") {
			for _, path := range []string{"/", "/debug/pprof/"} {
				require.Equal(f, http.StatusOK, getHTTPStatus(node.Config.HTTPAddress+path, f.administrator))
			}
			require.Equal(f, http.StatusOK, getHTTPStatus(node.Config.HTTPAddress+"/metrics", rpc.Credential{}))
		}
		f.revokeKey(f.administrator)
		requireRefusal(http.StatusUnauthorized, f.administrator)
	})
}
