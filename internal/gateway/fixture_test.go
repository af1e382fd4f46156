package gateway_test

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/xml"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
)

const (
	bucket      = "runs"
	domain      = "s3.test"
	minPartSize = 5 << 20
)

// User-Agent headers of real clients, shortened.
const (
	boto3Agent  = "Boto3/1.43.107 md/Botocore#1.43.107 ua/2.1 os/linux lang/python#3.11 Botocore/1.43.107"
	cppSDKAgent = "aws-sdk-cpp/1.11.833 ua/2.1 api/S3 os/Linux lang/c++#C++17"
)

// fixture is a simulated cluster with two gateways and one bucket, and one caller of one gateway.
type fixture struct {
	*testing.T
	cluster    *simcluster.Cluster
	store      *client.Client
	httpClient *http.Client

	scheme, address string
	credentials     aws.Credentials
	// userAgent defaults to boto3Agent.
	userAgent string
}

func runWithGateways(t *testing.T, test func(*fixture)) { runWithScheme(t, "http", test) }

func runWithScheme(t *testing.T, scheme string, test func(*fixture)) {
	runWithOptions(t, scheme, func(*simcluster.Options) {}, test)
}

func runWithOptions(t *testing.T, scheme string, configure func(*simcluster.Options), test func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := simcluster.Start(t, func(options *simcluster.Options) {
			options.GatewayCount = 2
			options.TLS = scheme == "https"
			options.ConfigureServer = func(server *config.Server) {
				if server.Role == config.RoleGateway {
					server.Domain = domain
					server.TrustedProxies = []string{proxyPrefix}
				}
			}
			configure(options)
		})
		clientConfig := cluster.NewClientConfig("user")
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM([]byte(clientConfig.CACertificate))
		transport := &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return clientConfig.Dial(ctx, address)
			},
			TLSClientConfig:    &tls.Config{RootCAs: roots},
			ForceAttemptHTTP2:  true,
			DisableCompression: true,
		}
		t.Cleanup(transport.CloseIdleConnections)
		f := &fixture{T: t, cluster: cluster, store: cluster.NewClient("native"),
			httpClient: &http.Client{Transport: transport}, scheme: scheme,
			credentials: aws.Credentials{AccessKeyID: clientConfig.AccessKey, SecretAccessKey: clientConfig.SecretKey}}
		require.NoError(t, f.store.CreateBucket(t.Context(), bucket, client.BucketOptions{}))
		test(f.viaGateway(0))
	})
}

// viaGateway returns the same caller on gateway index modulo 2.
func (f *fixture) viaGateway(index int) *fixture {
	other := *f
	other.address = f.cluster.ListNodes(config.RoleGateway)[index%2].Config.Address
	return &other
}

func (f *fixture) withCredentials(accessKey, secretKey string) *fixture {
	other := *f
	other.credentials = aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}
	return &other
}

func (f *fixture) withUserAgent(userAgent string) *fixture {
	other := *f
	other.userAgent = userAgent
	return &other
}

// withGrants returns a caller with a new access key.
func (f *fixture) withGrants(grants ...admin.Grant) *fixture {
	key, err := admin.CreateKey(f.Context(), f.cluster.NewRouter("admin"), rand.Text(), false, grants)
	require.NoError(f, err)
	return f.withCredentials(key.ID, key.Secret)
}

func (f *fixture) withReadWriteKey() *fixture {
	return f.withGrants(admin.Grant{Bucket: bucket, CanRead: true, CanWrite: true})
}

func (f *fixture) newSDKClient() *sdk.Client {
	return sdk.New(sdk.Options{
		Region: gateway.DefaultRegion, BaseEndpoint: new(f.scheme + "://" + f.address), UsePathStyle: true,
		HTTPClient: f.httpClient, RetryMaxAttempts: 1,
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return f.credentials, nil
		}),
	})
}

// newRequest returns an unsigned request. line is "METHOD /target", and each header is "Name: value".
func (f *fixture) newRequest(line string, body []byte, headers ...string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	request, err := http.NewRequest(method, f.scheme+"://"+f.address+target, bytes.NewReader(body))
	require.NoError(f, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	request.Header.Set("User-Agent", cmp.Or(f.userAgent, boto3Agent))
	return request
}

func (f *fixture) sign(request *http.Request, payloadHash string) *sigv4.ChunkSigner {
	signer := sigv4.NewSigner(f.credentials.AccessKeyID, f.credentials.SecretAccessKey, gateway.DefaultRegion)
	return new(signer.Sign(request, payloadHash, time.Now()))
}

// send signs and sends a request; see newRequest.
func (f *fixture) send(line string, body []byte, headers ...string) reply {
	request := f.newRequest(line, body, headers...)
	f.sign(request, sigv4.UnsignedPayload)
	return f.roundTrip(request)
}

func (f *fixture) roundTrip(request *http.Request) reply {
	response, err := f.httpClient.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	return f.readReply(response)
}

// rawConnection gives a test control of the bytes and their timing.
type rawConnection struct {
	net.Conn
	fixture *fixture
	reader  *bufio.Reader
}

func (f *fixture) dial() *rawConnection { return f.dialFrom("user") }

func (f *fixture) dialFrom(host string) *rawConnection {
	connection, err := f.cluster.Network.Host(host).Dial(f.Context(), f.address)
	require.NoError(f, err)
	f.Cleanup(func() { connection.Close() })
	return &rawConnection{connection, f, bufio.NewReader(connection)}
}

// sendHeader sends a signed header and no body.
func (c *rawConnection) sendHeader(line string, headers ...string) *rawConnection {
	request := c.fixture.newRequest(line, nil, headers...)
	request.TransferEncoding = request.Header.Values("Transfer-Encoding")
	c.fixture.sign(request, sigv4.UnsignedPayload)
	wire := bytes.NewBufferString(line + " HTTP/1.1\r\nHost: " + request.Host + "\r\n")
	require.NoError(c.fixture, request.Header.Write(wire))
	return c.sendBytes(append(wire.Bytes(), "\r\n"...))
}

func (c *rawConnection) sendBytes(data []byte) *rawConnection {
	_, err := c.Write(data)
	require.NoError(c.fixture, err)
	return c
}

func (c *rawConnection) receive() reply {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c.fixture, err)
	defer response.Body.Close()
	return c.fixture.readReply(response)
}

type reply struct {
	t      *testing.T
	status int
	header http.Header
	body   []byte
}

func (f *fixture) readReply(response *http.Response) reply {
	body, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return reply{f.T, response.StatusCode, response.Header, body}
}

func (r reply) requireStatus(expected int) reply {
	r.t.Helper()
	require.Equal(r.t, expected, r.status, "%.500s", r.body)
	return r
}

func (r reply) requireOK() reply {
	r.t.Helper()
	return r.requireStatus(http.StatusOK)
}

func (r reply) requireError(status int, code string) {
	r.t.Helper()
	require.Equal(r.t, []string{code}, r.requireStatus(status).findElements("Code"), "%s", r.body)
}

// findElements returns the text of every element with the given name.
func (r reply) findElements(name string) []string {
	var texts []string
	decoder := xml.NewDecoder(bytes.NewReader(r.body))
	for token, err := decoder.Token(); err == nil; token, err = decoder.Token() {
		start, ok := token.(xml.StartElement)
		if ok && start.Name.Local == name {
			texts = append(texts, "")
			require.NoError(r.t, decoder.DecodeElement(&texts[len(texts)-1], &start))
		}
	}
	return texts
}

func (r reply) getVersion() string { return r.header.Get("X-Cpstore-Version") }

func (f *fixture) put(path string, content []byte, headers ...string) reply {
	f.Helper()
	return f.send("PUT "+path, content, headers...).requireOK()
}

func (f *fixture) requireContent(path string, expected []byte) reply {
	f.Helper()
	response := f.send("GET "+path, nil).requireOK()
	require.True(
		f, bytes.Equal(expected, response.body), "%s has %d bytes %.32q, expected %d bytes %.32q", path,
		len(response.body), response.body, len(expected), expected,
	)
	return response
}

func (f *fixture) requireAbsent(path string) {
	f.Helper()
	f.send("GET "+path, nil).requireError(http.StatusNotFound, "NoSuchKey")
}

// createUpload returns the path and query that address a new multipart upload.
func (f *fixture) createUpload(path string, headers ...string) string {
	return path + "?uploadId=" +
		f.send("POST "+path+"?uploads", nil, headers...).requireOK().findElements("UploadId")[0]
}

// formatCompletion names parts 1 and up as htslib does: without a namespace, and with bare ETags.
func formatCompletion(parts ...[]byte) []byte {
	document := []byte("<CompleteMultipartUpload>\n")
	for index, part := range parts {
		document = fmt.Appendf(
			document, "\t<Part>\n\t\t<PartNumber>%d</PartNumber>\n\t\t<ETag>%x</ETag>\n\t</Part>\n", index+1,
			md5.Sum(part),
		)
	}
	return append(document, "</CompleteMultipartUpload>\n"...)
}

// stageUpload creates an upload and sends its parts through alternating gateways.
func (f *fixture) stageUpload(path string, parts [][]byte, headers ...string) string {
	upload := f.createUpload(path, headers...)
	for index, part := range parts {
		f.viaGateway(index).put(fmt.Sprintf("%s&partNumber=%d", upload, index+1), part)
	}
	return upload
}

func computeETag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func computeChecksum(algorithm *digest.Algorithm, content []byte) string {
	hash := algorithm.New()
	hash.Write(content)
	return digest.Encode(hash.Sum(nil))
}
