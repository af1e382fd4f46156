package sigv4_test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
)

const region = "us-east-1"

var (
	credentials = aws.Credentials{AccessKeyID: "TESTKEY", SecretAccessKey: "test-secret"}
	signedAt    = time.Date(2026, 3, 1, 23, 59, 0, 0, time.UTC)
	// sdkSigner is the independent oracle.
	sdkSigner = v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
)

func newRequest(path string, query url.Values, header http.Header) *http.Request {
	return &http.Request{Method: http.MethodGet, Header: header,
		URL: &url.URL{
			Scheme: "http", Host: "localhost:9000", Path: path, RawPath: httpbinding.EscapePath(path, false),
			RawQuery: query.Encode(),
		}}
}

func signWithSDK(t require.TestingT, request *http.Request) {
	request.Header.Set("X-Amz-Content-Sha256", sigv4.UnsignedPayload)
	require.NoError(
		t, sdkSigner.SignHTTP(request.Context(), credentials, request, sigv4.UnsignedPayload, "s3", region, signedAt),
	)
}

func presignWithSDK(t require.TestingT, request *http.Request, expiresSeconds string) {
	request.URL.RawQuery += "&X-Amz-Expires=" + expiresSeconds
	signedURL, header, err := sdkSigner.PresignHTTP(
		request.Context(), credentials, request, sigv4.UnsignedPayload, "s3", region, signedAt,
	)
	require.NoError(t, err)
	request.URL, err = url.Parse(signedURL)
	require.NoError(t, err)
	request.Header = header
}

func serializeRequest(t require.TestingT, request *http.Request) []byte {
	var wire bytes.Buffer
	require.NoError(t, request.Write(&wire))
	return wire.Bytes()
}

// verifyWire parses and verifies a request as the gateway does.
func verifyWire(wire []byte, secret string, now time.Time) (*http.Request, error) {
	request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(wire)))
	if err != nil {
		return nil, err
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, err
	}
	authorization, err := sigv4.Parse(request, query)
	if err == nil {
		_, err = sigv4.NewVerifier().Verify(request, query, authorization, secret, now)
	}
	return request, err
}

func TestAgreesWithSDKSigner(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		path := "/bucket/" + rapid.OneOf(rapid.String(), rapid.StringMatching(`[a./+% ~*]{0,12}`)).Draw(t, "key")
		query := url.Values{}
		header := http.Header{}
		for name, value := range rapid.MapOf(rapid.StringMatching(`[a-c-]{1,4}`), rapid.String()).Draw(t, "query") {
			query.Set(name, value)
		}
		values := rapid.SliceOfN(rapid.StringMatching(`[a-zé ,"]{0,12}`), 1, 2)
		for name, value := range rapid.MapOf(rapid.StringMatching(`[a-c_-]{1,4}`), values).Draw(t, "metadata") {
			header[http.CanonicalHeaderKey("x-amz-meta-"+name)] = value
		}

		expected := newRequest(path, query, header.Clone())
		actual := newRequest(path, query, header.Clone())
		presigned := newRequest(path, query, header.Clone())
		signWithSDK(t, expected)
		sigv4.NewSigner(
			credentials.AccessKeyID, credentials.SecretAccessKey, region,
		).Sign(actual, sigv4.UnsignedPayload, signedAt)
		require.Equal(t, expected.Header.Get("Authorization"), actual.Header.Get("Authorization"))

		presignWithSDK(t, presigned, "60")
		for _, request := range []*http.Request{expected, actual, presigned} {
			_, err := verifyWire(serializeRequest(t, request), credentials.SecretAccessKey, signedAt)
			require.NoError(t, err)
			_, err = verifyWire(serializeRequest(t, request), "wrong-secret", signedAt)
			require.ErrorIs(t, err, apierror.SignatureDoesNotMatch)
		}
	})
}

func TestChunkSignaturesAgreeWithSDKSigner(t *testing.T) {
	request := newRequest("/bucket/key", nil, http.Header{})
	chunkSigner := sigv4.NewSigner(
		credentials.AccessKeyID, credentials.SecretAccessKey, region,
	).Sign(request, sigv4.StreamingSigned, signedAt)
	seed, err := v4.GetSignedRequestSignature(request)
	require.NoError(t, err)
	streamSigner := v4.NewStreamSigner(credentials, "s3", region, seed)
	for _, chunk := range []string{"first", "second", ""} {
		expected, err := streamSigner.GetSignature(t.Context(), nil, []byte(chunk), signedAt)
		require.NoError(t, err)
		digest := sha256.Sum256([]byte(chunk))
		require.Equal(t, hex.EncodeToString(expected), chunkSigner.SignChunk(digest[:]))
	}
}

func TestCachedKeysFollowDateAndSecret(t *testing.T) {
	signer := sigv4.NewSigner(credentials.AccessKeyID, credentials.SecretAccessKey, region)
	verifier := sigv4.NewVerifier()
	for _, now := range []time.Time{signedAt, signedAt, signedAt.Add(2 * time.Minute)} {
		request := newRequest("/bucket", nil, http.Header{})
		signer.Sign(request, sigv4.EmptyPayloadHash, now)
		authorization, err := sigv4.Parse(request, nil)
		require.NoError(t, err)
		_, err = verifier.Verify(request, nil, authorization, credentials.SecretAccessKey, now)
		require.NoError(t, err)
		_, err = verifier.Verify(request, nil, authorization, "wrong-secret", now)
		require.ErrorIs(t, err, apierror.SignatureDoesNotMatch)
	}
}

func TestRefusesEditedRequests(t *testing.T) {
	request := newRequest("/bucket/key", url.Values{"prefix": {"a"}}, http.Header{"X-Amz-Meta-Run": {"1"}})
	signWithSDK(t, request)
	wire := string(serializeRequest(t, request))
	for _, edit := range []struct {
		old, replacement string
		expected         apierror.Code
	}{
		{"GET ", "DELETE ", apierror.SignatureDoesNotMatch},
		{"/key", "/other", apierror.SignatureDoesNotMatch},
		{"prefix=a", "prefix=a&acl", apierror.SignatureDoesNotMatch},
		{"localhost", "other.localhost", apierror.SignatureDoesNotMatch},
		{"Run: 1", "Run: 2", apierror.SignatureDoesNotMatch},
		{"Run: 1", "Run: 1\r\nX-Amz-Meta-Run: 2", apierror.SignatureDoesNotMatch},
		{sigv4.UnsignedPayload, sigv4.EmptyPayloadHash, apierror.SignatureDoesNotMatch},
		{"Run: 1", "Run: 1\r\nx-amz-copy-source: /other/key", apierror.AccessDenied},
		{"Authorization:", "Ignored:", apierror.AccessDenied},
		{"X-Amz-Date:", "Ignored:", apierror.AccessDenied},
		{"X-Amz-Content-Sha256:", "Ignored:", apierror.SignatureDoesNotMatch},
		{"X-Amz-Content-Sha256:", "Transfer-Encoding: chunked\r\nIgnored:", apierror.InvalidRequest},
		{"AWS4-HMAC-SHA256 ", "AWS ", apierror.InvalidRequest},
		{"AWS4-HMAC-SHA256 ", "Basic ", apierror.AuthorizationHeaderMalformed},
		{region, "eu-west-1", apierror.SignatureDoesNotMatch},
		{region, strings.Repeat("r", 65), apierror.AuthorizationHeaderMalformed},
		{"/s3/", "/sts/", apierror.AuthorizationHeaderMalformed},
		{"/20260301/", "/20260302/", apierror.AuthorizationHeaderMalformed},
		{"=host;", "=", apierror.AuthorizationHeaderMalformed},
		{"=host;", "=host;host;", apierror.AuthorizationHeaderMalformed},
		{"prefix=a", "prefix=a&X-Amz-Signature=0", apierror.InvalidArgument},
	} {
		require.Contains(t, wire, edit.old)
		_, err := verifyWire(
			[]byte(strings.Replace(wire, edit.old, edit.replacement, 1)), credentials.SecretAccessKey, signedAt,
		)
		require.ErrorIs(t, err, edit.expected, "replacing %q with %q", edit.old, edit.replacement)
	}
}

func TestEnforcesValidityPeriod(t *testing.T) {
	for _, test := range []struct {
		expiresSeconds string // empty for a signature in the header
		age            time.Duration
		expected       error
	}{
		{"", sigv4.MaxClockSkew, nil},
		{"", sigv4.MaxClockSkew + time.Second, apierror.RequestTimeTooSkewed},
		{"", -sigv4.MaxClockSkew - time.Second, apierror.RequestTimeTooSkewed},
		{"3600", time.Hour, nil},
		{"3600", time.Hour + time.Second, apierror.AccessDenied},
		{"3600", -time.Hour, apierror.RequestTimeTooSkewed},
		{"604801", 0, apierror.AccessDenied},
		{"0", 0, apierror.AccessDenied},
		{"soon", 0, apierror.AuthorizationQueryParametersError},
	} {
		request := newRequest("/bucket/key", nil, http.Header{})
		if test.expiresSeconds == "" {
			signWithSDK(t, request)
		} else {
			presignWithSDK(t, request, test.expiresSeconds)
		}
		_, err := verifyWire(serializeRequest(t, request), credentials.SecretAccessKey, signedAt.Add(test.age))
		require.ErrorIs(t, err, test.expected, "%+v", test)
	}
}

// FuzzVerify checks that every request that verifies means what the signed ones mean.
func FuzzVerify(f *testing.F) {
	const path = "/bucket/a b+c"
	signed := newRequest(path, url.Values{"prefix": {"a"}}, http.Header{"X-Amz-Meta-Run": {"1"}})
	presigned := newRequest(path, url.Values{"prefix": {"a"}}, http.Header{"X-Amz-Meta-Run": {"1"}})
	signWithSDK(f, signed)
	presignWithSDK(f, presigned, "60")
	f.Add(serializeRequest(f, signed))
	f.Add(serializeRequest(f, presigned))
	f.Fuzz(func(t *testing.T, wire []byte) {
		request, err := verifyWire(wire, credentials.SecretAccessKey, signedAt)
		if err != nil {
			return
		}
		require.Equal(t, []any{http.MethodGet, "localhost:9000", path, []string{"a"}, []string{"1"}},
			[]any{
				request.Method, request.Host, request.URL.Path, request.URL.Query()["prefix"],
				request.Header["X-Amz-Meta-Run"],
			})
		for name := range request.Header {
			if strings.HasPrefix(strings.ToLower(name), "x-amz-") {
				require.Contains(t, []string{"X-Amz-Date", "X-Amz-Content-Sha256", "X-Amz-Meta-Run"}, name)
			}
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	request := newRequest("/bucket/run/1/reads.bam", nil, http.Header{})
	signWithSDK(b, request)
	for _, isCached := range []bool{false, true} {
		b.Run(fmt.Sprintf("cached=%t", isCached), func(b *testing.B) {
			verifier := sigv4.NewVerifier()
			for b.Loop() {
				if !isCached {
					verifier = sigv4.NewVerifier()
				}
				authorization, err := sigv4.Parse(request, nil)
				require.NoError(b, err)
				_, err = verifier.Verify(request, nil, authorization, credentials.SecretAccessKey, signedAt)
				require.NoError(b, err)
			}
		})
	}
}
