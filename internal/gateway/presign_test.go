package gateway_test

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/config/inventory"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

func (f *fixture) sendToURL(method, url string, body []byte, headers ...string) reply {
	target, hasEndpoint := strings.CutPrefix(url, f.scheme+"://"+f.address)
	require.True(f, hasEndpoint, url)
	return f.roundTrip(f.newRequest(method+" "+target, body, headers...))
}

func TestNativePresign(t *testing.T) {
	runWithScheme(t, "https", func(f *fixture) {
		const key = "lane 1//../é+%41?#.bam"
		content := []byte("content")
		putURL, err := f.store.Presign(f.Context(), bucket, key, client.PresignOptions{Method: http.MethodPut})
		require.NoError(f, err)
		f.sendToURL(http.MethodPut, putURL, content).requireOK()
		_, err = f.store.Stat(f.Context(), bucket, key)
		require.NoError(f, err)

		readerKey := f.withGrants(admin.Grant{Bucket: bucket, CanRead: true}).credentials
		readerConfig := f.cluster.NewClientConfig("reader")
		readerConfig.AccessKey = readerKey.AccessKeyID
		readerConfig.SecretKey = readerKey.SecretAccessKey
		reader, err := client.New(readerConfig)
		require.NoError(f, err)
		defer reader.Close()
		putURL, err = reader.Presign(f.Context(), bucket, key, client.PresignOptions{Method: http.MethodPut})
		require.NoError(f, err)
		f.sendToURL(http.MethodPut, putURL, nil).requireError(http.StatusForbidden, "AccessDenied")
		getURL, err := reader.Presign(f.Context(), bucket, key, client.PresignOptions{Lifetime: time.Minute})
		require.NoError(f, err)
		require.Equal(f, content, f.sendToURL(http.MethodGet, getURL, nil).requireOK().body)
		f.sendToURL(http.MethodDelete, getURL, nil).requireError(http.StatusForbidden, "SignatureDoesNotMatch")
		time.Sleep(61 * time.Second)
		f.sendToURL(http.MethodGet, getURL, nil).requireError(http.StatusForbidden, "AccessDenied")
	})
}

func TestPresignedPutIgnoresOnlyPlaceholderChecksum(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		sendPut := func(parameters string, headers ...string) reply {
			request := f.newRequest("PUT /runs/key?X-Amz-Expires=60&"+parameters, nil)
			url, _, err := v4.NewSigner().PresignHTTP(
				f.Context(), f.credentials, request, sigv4.UnsignedPayload, "s3", "auto", time.Now())
			require.NoError(f, err)
			return f.sendToURL(http.MethodPut, url, content, headers...)
		}
		const emptyChecksum, algorithm = "x-amz-checksum-crc32=AAAAAA%3D%3D", "&x-amz-sdk-checksum-algorithm=CRC32"
		sendPut(emptyChecksum).requireError(http.StatusBadRequest, "BadDigest")
		sendPut("x-amz-checksum-crc32=AAAAAQ%3D%3D"+algorithm).requireError(http.StatusBadRequest, "BadDigest")
		sendPut(emptyChecksum+algorithm+"&x-amz-meta-lane=1", "X-Amz-Meta-Lane: unsigned").requireOK()
		require.Equal(f, "1", f.requireContent("/runs/key", content).header.Get("X-Amz-Meta-Lane"))
	})
}

// writeSiteCertificate issues a certificate for server.PublicURL from a new authority, which it returns.
func (f *fixture) writeSiteCertificate(server config.Server) *x509.CertPool {
	site := inventory.Inventory{TLS: new(true), Servers: []config.Server{server}}
	secrets, err := inventory.NewSecrets(site)
	require.NoError(f, err)
	deployment, err := inventory.Generate(site, secrets)
	require.NoError(f, err)
	issued := deployment.Nodes[0]
	require.NoError(f, os.WriteFile(server.S3CertificateFile, []byte(issued.Certificate), 0o600))
	require.NoError(f, os.WriteFile(server.S3PrivateKeyFile, []byte(issued.PrivateKey), 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(issued.CACertificate))
	return roots
}

func TestGatewayPresentsSiteCertificateAndPublicURL(t *testing.T) {
	runWithScheme(t, "https", func(f *fixture) {
		runHandshake := func(roots *x509.CertPool) error {
			return tls.Client(f.dial(), &tls.Config{RootCAs: roots, ServerName: "data.test"}).Handshake()
		}
		node := f.cluster.GetNode("gateway-1")
		node.Config.PublicURL = "https://Data.test:443/"
		node.Config.S3CertificateFile = filepath.Join(f.TempDir(), "chain.pem")
		node.Config.S3PrivateKeyFile = filepath.Join(f.TempDir(), "key.pem")
		require.NoError(f, node.Shutdown())
		require.ErrorContains(f, node.Start(), "chain.pem")
		firstRoots := f.writeSiteCertificate(node.Config.Server)
		require.NoError(f, node.Start())
		require.NoError(f, runHandshake(firstRoots))

		require.NoError(f, os.Truncate(node.Config.S3CertificateFile, 100))
		time.Sleep(61 * time.Second)
		require.NoError(f, runHandshake(firstRoots))
		renewedRoots := f.writeSiteCertificate(node.Config.Server)
		time.Sleep(61 * time.Second)
		require.NoError(f, runHandshake(renewedRoots))

		url, err := f.store.Presign(f.Context(), bucket, "key", client.PresignOptions{})
		require.NoError(f, err)
		require.Regexp(f, `^https://data\.test/runs/key\?`, url)
	})
}
