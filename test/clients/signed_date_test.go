//go:build clients

package clients

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const amzDateLayout = "20060102T150405Z"

// authorizationPattern captures the region, the signed headers and the signature.
var authorizationPattern = regexp.MustCompile(`/([^/]*)/s3/aws4_request, ?SignedHeaders=([^,]+), ?Signature=(\w+)`)

// startDateRestoringProxy returns an endpoint that undoes a bug of minio-go: for a request with a trailer, it sets
// X-Amz-Date again after signing, which invalidates the signature if the second has changed.
func (f *fixture) startDateRestoringProxy() string {
	roots := x509.NewCertPool()
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}}
	f.Cleanup(transport.CloseIdleConnections)
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: f.scheme, Host: f.cluster.S3Endpoints[0]})
	proxy.Transport = transport
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Trailer") != "" {
			f.restoreSignedDate(request)
		}
		proxy.ServeHTTP(response, request)
	}))
	f.Cleanup(server.Close)
	if f.scheme == "https" {
		require.True(f, roots.AppendCertsFromPEM([]byte(f.cluster.ClientConfig.CACertificate)))
		server.StartTLS()
	} else {
		server.Start()
	}
	return server.URL
}

// restoreSignedDate sets X-Amz-Date to the recent second for which the AWS SDK computes the request's signature.
func (f *fixture) restoreSignedDate(request *http.Request) {
	match := authorizationPattern.FindStringSubmatch(request.Header.Get("Authorization"))
	sentTime, err := time.Parse(amzDateLayout, request.Header.Get("X-Amz-Date"))
	if !assert.NoError(f, err) || !assert.NotNil(f, match) {
		return
	}
	region, signedHeaders, signature := match[1], match[2], match[3]
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	credentials := aws.Credentials{AccessKeyID: f.cluster.AccessKey, SecretAccessKey: f.cluster.SecretKey}
	payloadHash := request.Header.Get("X-Amz-Content-Sha256")
	for delay := time.Duration(0); delay < time.Minute; delay += time.Second {
		candidate := request.Clone(request.Context())
		candidate.ContentLength = 0 // minio-go does not sign it.
		candidate.Header = http.Header{}
		for name := range strings.SplitSeq(signedHeaders, ";") {
			for _, value := range request.Header.Values(name) {
				candidate.Header.Add(name, value)
			}
		}
		err := signer.SignHTTP(f.Context(), credentials, candidate, payloadHash, "s3", region, sentTime.Add(-delay))
		if assert.NoError(f, err) && strings.HasSuffix(candidate.Header.Get("Authorization"), signature) {
			if delay > 0 {
				f.Logf("%s was signed %s before its X-Amz-Date", request.URL, delay)
			}
			request.Header.Set("X-Amz-Date", candidate.Header.Get("X-Amz-Date"))
			return
		}
	}
	f.Errorf("no date gives the signature of %s", request.URL)
}
