package gateway_test

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

var readWriteGrant = admin.Grant{Bucket: bucket, CanRead: true, CanWrite: true}

// revokeKey revokes the caller's key and waits for the time in which gateways must notice.
func (f *fixture) revokeKey() {
	require.NoError(f, admin.RevokeKey(f.Context(), f.cluster.NewRouter("admin"), f.credentials.AccessKeyID))
	time.Sleep(2 * time.Second)
}

func TestRefusesBadCredentials(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", []byte("content"))
		revoked := f.withGrants(readWriteGrant)
		revoked.requireContent("/runs/key", []byte("content"))
		revoked.revokeKey()
		nodeSecret := f.cluster.ListNodes(config.RoleGateway)[0].Config.NodeSecrets[0]
		for _, line := range []string{
			"GET /", "GET /runs", "GET /runs/key", "GET /unknown/key", "PUT /runs/key", "DELETE /runs/key",
			"GET /runs?policy",
		} {
			f.roundTrip(f.newRequest(line, nil)).requireError(http.StatusForbidden, "AccessDenied")
			f.withCredentials(f.credentials.AccessKeyID, "wrong").send(line, nil).requireError(
				http.StatusForbidden, "SignatureDoesNotMatch",
			)
			for _, caller := range []*fixture{
				revoked, revoked.viaGateway(1), f.withCredentials("UNKNOWN", ""),
				f.withCredentials(protocol.NodeKeyID, nodeSecret),
			} {
				caller.send(line, nil).requireError(http.StatusForbidden, "InvalidAccessKeyId")
			}
		}
		f.requireContent("/runs/key", []byte("content"))
	})
}

func TestEnforcesGrants(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.NoError(f, f.store.CreateBucket(f.Context(), "other", client.BucketOptions{}))
		f.put("/runs/key", []byte("content"))
		upload := f.createUpload("/runs/key")
		reader := f.withGrants(admin.Grant{Bucket: bucket, CanRead: true})
		writer := f.withGrants(admin.Grant{Bucket: bucket, CanWrite: true})
		unauthorized := f.withGrants(admin.Grant{Bucket: "other", CanRead: true, CanWrite: true})

		for _, line := range []string{"GET /runs/key", "HEAD /runs/key", "GET /runs/key?tagging", "GET /runs/key?acl",
			"GET /runs",
			"GET /runs?list-type=2", "GET /runs?versions", "GET /runs?acl"} {
			reader.send(line, nil).requireOK()
			writer.send(line, nil).requireStatus(http.StatusForbidden)
			unauthorized.send(line, nil).requireStatus(http.StatusForbidden)
		}
		for _, line := range []string{"PUT /runs/key", "DELETE /runs/key", "PUT /runs/key?tagging",
			"DELETE /runs/key?tagging", "PUT /runs/key?acl",
			"POST /runs?delete", "POST /runs/key?uploads", "PUT " + upload + "&partNumber=1", "POST " + upload,
			"DELETE " + upload, "GET " + upload,
			"GET /runs?uploads", "PUT /runs", "DELETE /runs"} {
			reader.send(line, nil).requireError(http.StatusForbidden, "AccessDenied")
			unauthorized.send(line, nil).requireError(http.StatusForbidden, "AccessDenied")
		}
		for _, line := range []string{
			"HEAD /runs", "GET /runs?location", "GET /runs?versioning", "GET /runs?tagging", "GET /runs?object-lock",
			"GET /runs/key?attributes",
		} {
			unauthorized.send(line, nil).requireStatus(http.StatusForbidden)
		}
		require.Equal(f, []string{"other"}, unauthorized.send("GET /", nil).findElements("Name"))

		for _, target := range []string{"/other/copy", unauthorized.createUpload("/other/copy") + "&partNumber=1"} {
			unauthorized.send(
				"PUT "+target, nil, "X-Amz-Copy-Source: /runs/key",
			).requireError(http.StatusForbidden, "AccessDenied")
		}
		f.requireAbsent("/other/copy")
		f.requireContent("/runs/key", []byte("content"))

		writer.put("/runs/new", nil)
		writer.put("/runs", nil)
		writer.send("DELETE /runs", nil).requireError(http.StatusForbidden, "AccessDenied")
		f.withGrants(admin.Grant{Bucket: "new", CanWrite: true}).send("PUT /new", nil).requireError(
			http.StatusForbidden, "AccessDenied",
		)
		creator := f.withGrants(admin.Grant{Bucket: "*", CanWrite: true})
		creator.put("/new", nil)
		creator.viaGateway(1).send("DELETE /new", nil).requireStatus(http.StatusNoContent)
	})
}

func TestRefusesUnsignedHeader(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/private", []byte("content"))
		request := f.newRequest("PUT /runs/key", nil)
		f.sign(request, sigv4.UnsignedPayload)
		request.Header.Set("X-Amz-Copy-Source", "/runs/private")
		f.roundTrip(request).requireError(http.StatusForbidden, "AccessDenied")
		f.requireAbsent("/runs/key")
	})
}

func TestRevocationStopsTransfersInProgress(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(16 << 20)
		f.put("/runs/large", content)
		user := f.withGrants(readWriteGrant)
		upload := user.dial().sendHeader("PUT /runs/key", "Content-Length: 4", "Expect: 100-continue")
		// This status shows that the upload is authenticated before the revocation.
		upload.receive().requireStatus(http.StatusContinue)
		upload.sendBytes([]byte("ab"))
		response, err := http.ReadResponse(user.dial().sendHeader("GET /runs/large").reader, nil)
		require.NoError(f, err)
		defer response.Body.Close()
		require.Equal(f, strconv.Itoa(len(content)), response.Header.Get("Content-Length"))

		user.revokeKey()
		_, _ = upload.Write([]byte("cd"))              // The gateway has closed the connection, so this may fail.
		_, err = http.ReadResponse(upload.reader, nil) //nolint:bodyclose // No response arrives.
		require.Error(f, err)
		f.requireAbsent("/runs/key")
		_, err = io.Copy(io.Discard, response.Body)
		require.Error(f, err)
	})
}

func TestRevocationClosesIdleConnections(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		user := f.withGrants(readWriteGrant)
		// A load balancer may send the requests of several keys over one connection.
		dial := func(senders ...*fixture) *rawConnection {
			connection := f.dial()
			for _, sender := range senders {
				connection.fixture = sender
				connection.sendHeader("GET /runs").receive().requireOK()
			}
			return connection
		}
		closed := []*rawConnection{dial(user), dial(f, user)}
		kept := []*rawConnection{dial(f), dial(user, f)}
		user.revokeKey()
		for _, connection := range closed {
			require.NoError(f, connection.SetReadDeadline(time.Now().Add(time.Second)))
			_, err := connection.reader.ReadByte()
			require.ErrorIs(f, err, io.EOF)
		}
		for _, connection := range kept {
			connection.sendHeader("GET /runs").receive().requireOK()
		}
	})
}

func TestPresignedURLs(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		user := f.withGrants(readWriteGrant)
		presigner := sdk.NewPresignClient(user.newSDKClient(), sdk.WithPresignExpires(time.Minute))
		use := func(method, url string, body []byte, signedHeader http.Header) reply {
			request := f.newRequest(method+" "+strings.TrimPrefix(url, "http://"+f.address), body)
			request.Header = signedHeader
			return f.roundTrip(request)
		}
		put, err := presigner.PresignPutObject(f.Context(), &sdk.PutObjectInput{
			Bucket: new(bucket), Key: new("a b"), Metadata: map[string]string{"lane": "1"},
		})
		require.NoError(f, err)
		use(put.Method, put.URL, []byte("content"), put.SignedHeader).requireOK()
		get, err := presigner.PresignGetObject(f.Context(), &sdk.GetObjectInput{
			Bucket: new(bucket), Key: new("a b"), ResponseContentType: new("text/x-sam"),
		})
		require.NoError(f, err)
		response := use(get.Method, get.URL, nil, get.SignedHeader).requireOK()
		require.Equal(
			f, []string{"content", "1", "text/x-sam"},
			[]string{
				string(response.body), response.header.Get("X-Amz-Meta-Lane"), response.header.Get("Content-Type"),
			},
		)
		use(
			http.MethodDelete, get.URL, nil, get.SignedHeader,
		).requireError(http.StatusForbidden, "SignatureDoesNotMatch")

		// Some presigners move x-amz-* headers into the query.
		hoisted := f.newRequest("PUT /runs/encrypted?X-Amz-Expires=60&x-amz-server-side-encryption=AES256", nil)
		url, header, err := v4.NewSigner().PresignHTTP(
			f.Context(), user.credentials, hoisted, sigv4.UnsignedPayload, "s3", gateway.DefaultRegion, time.Now(),
		)
		require.NoError(f, err)
		use(http.MethodPut, url, nil, header).requireError(http.StatusNotImplemented, "NotImplemented")

		time.Sleep(61 * time.Second)
		use(get.Method, get.URL, nil, get.SignedHeader).requireError(http.StatusForbidden, "AccessDenied")
	})
}
