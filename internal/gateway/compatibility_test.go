package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestAcceptsInputThatAsksForNothing(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		for _, header := range []string{
			"X-Amz-Metadata-Directive: REPLACE", "X-Amz-Storage-Class: REDUCED_REDUNDANCY", "X-Amz-Meta-Mode: 33188",
			"X-Amz-Acl: bucket-owner-full-control", "X-Amz-Acl: ", "X-Amz-Checksum-Mode: ENABLED",
			"X-Amz-Object-Lock-Legal-Hold: OFF", "X-Amz-Expected-Bucket-Owner: cpstore",
		} {
			f.put("/runs/key?x-job=1", content, header)
			upload := f.createUpload("/runs/copy", header, "X-Amz-Copy-Source: /runs/key")
			f.put(upload+"&partNumber=1", nil, header, "X-Amz-Copy-Source: /runs/key")
			f.send("POST "+upload, formatCompletion(content), header).requireOK()
			f.requireContent("/runs/copy?someRandomSeed=0.5", content)
			f.send("DELETE /runs/copy", nil, header).requireStatus(http.StatusNoContent)
			listing := f.send("GET /runs?list-type=2&metadata=true", nil, header, "X-Amz-Unknown: 1").requireOK()
			require.Equal(f, []string{"STANDARD"}, listing.findElements("StorageClass"))
		}
		f.send("GET /runs/key", nil, "X-Amz-Expected-Bucket-Owner: 1").requireStatus(http.StatusForbidden)
		f.send("GET /runs/key", nil, "X-Amz-Server-Side-Encryption-Customer-Algorithm: AES256").
			requireStatus(http.StatusNotImplemented)
		f.send("GET /runs/key", nil, "X-Cpstore-If-Version: 1").requireStatus(http.StatusNotImplemented)
	})
}

// DuckDB signs for the empty region unless it is given one.
func TestAcceptsAnyRegion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, region := range []string{"", "auto", "eu-west-2", "us-east-1"} {
			request := f.newRequest("GET /runs", nil)
			signer := sigv4.NewSigner(f.credentials.AccessKeyID, f.credentials.SecretAccessKey, region)
			signer.Sign(request, sigv4.UnsignedPayload, time.Now())
			f.roundTrip(request).requireOK()
		}
	})
}

func TestAWSCLICannotMistakeRefusalForSkip(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		_, err := f.store.Put(f.Context(), bucket, "key", strings.NewReader("a"), client.PutOptions{IsImmutable: true})
		require.NoError(f, err)
		f.send("PUT /runs/key", nil).requireError(http.StatusPreconditionFailed, "PreconditionFailed")
		f = f.withUserAgent("aws-cli/2.36.47 ua/2.1 md/command#s3.cp")
		f.send("PUT /runs/key", nil).requireError(http.StatusPreconditionFailed, "ImplicitPreconditionFailed")
		f.send("PUT /runs/key", nil, "If-None-Match: *").
			requireError(http.StatusPreconditionFailed, "PreconditionFailed")
	})
}

func TestInvalidRangeStatesObjectSize(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/empty", nil)
		response := f.send("GET /runs/empty", nil, "Range: bytes=0-8388607")
		response.requireError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
		require.Equal(f, []string{"0"}, response.findElements("ActualObjectSize"))
	})
}

func TestCopyMayRepeatResponseHeaders(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		metadata := map[string]string{"sample": strings.Repeat("échantillon 样本 ", 20), "literal": "=?UTF-8?Q?a?="}
		options := client.PutOptions{UserMetadata: metadata, Tags: map[string]string{"qc": "pass"}}
		original, err := f.store.Put(f.Context(), bucket, "source", bytes.NewReader(nil), options)
		require.NoError(f, err)
		headers := []string{sourceHeader, "X-Amz-Metadata-Directive: REPLACE"}
		for name, values := range f.send("HEAD /runs/source", nil).requireOK().header {
			require.Regexp(f, `^[ -~]*$`, values[0])
			headers = append(headers, name+": "+values[0])
		}
		f.put("/runs/source", nil, headers...)
		copied, err := f.store.Stat(f.Context(), bucket, "source")
		require.NoError(f, err)
		require.Equal(f, metadata, copied.UserMetadata)
		require.Greater(f, copied.Version, original.Version)
	})
}

// timeoutReader fails like a client with a read timeout of one second.
type timeoutReader struct{ connection *rawConnection }

func (r timeoutReader) Read(data []byte) (int, error) {
	require.NoError(r.connection.fixture, r.connection.SetReadDeadline(time.Now().Add(time.Second)))
	return r.connection.Read(data)
}

func TestLongCopyOutlastsReadTimeout(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(1 << 20)
		f.put("/runs/source", content)
		upload := f.createUpload("/runs/parts")
		f.delayStorage(time.Second)
		for _, target := range []string{"/runs/copy", upload + "&partNumber=1"} {
			connection := f.dial()
			connection.reader.Reset(timeoutReader{connection})
			response := connection.sendHeader("PUT "+target, sourceHeader).receive().requireOK()
			require.Regexp(f, `^<\?xml [^>]*>\n +<Copy`, string(response.body))
			require.Equal(f, []string{computeETag(content)}, response.findElements("ETag"))
		}
		f.requireContent("/runs/copy", content)
		f.send("PUT /runs/copy", nil, sourceHeader, "If-None-Match: *").requireStatus(http.StatusPreconditionFailed)
	})
}

func TestFailureOfLongCopyIsNoSuccess(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/source", testutil.GenerateBytes(1<<20))
		f.delayStorage(time.Second)
		const wrongChecksum = "X-Amz-Checksum-Crc32: AAAAAA=="
		response := f.send("PUT /runs/copy", nil, sourceHeader, wrongChecksum, invocationHeader)
		response.requireError(http.StatusOK, "BadDigest")

		connection := f.dial().sendHeader("PUT /runs/copy", sourceHeader, wrongChecksum)
		truncated, err := http.ReadResponse(connection.reader, nil)
		require.NoError(f, err)
		defer truncated.Body.Close()
		body, err := io.ReadAll(truncated.Body)
		require.ErrorIs(f, err, io.ErrUnexpectedEOF)
		require.NotContains(f, string(body), "Error")
		f.requireAbsent("/runs/copy")
	})
}

// A proxy may forward requests in HTTP/1.0, where a closed connection is the regular end of a response.
func TestFailureOfLongCopyKeepsStatusInHTTP10(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/source", testutil.GenerateBytes(1<<20))
		f.delayStorage(time.Second)
		request := f.newRequest("PUT /runs/copy", nil, sourceHeader, "X-Amz-Checksum-Crc32: AAAAAA==")
		f.sign(request, sigv4.UnsignedPayload)
		var wire strings.Builder
		require.NoError(f, request.Write(&wire))
		downgraded := strings.Replace(wire.String(), "HTTP/1.1", "HTTP/1.0", 1)
		f.dial().sendBytes([]byte(downgraded)).receive().requireError(http.StatusBadRequest, "BadDigest")
	})
}

func (f *fixture) delayStorage(delay time.Duration) {
	for _, node := range f.cluster.ListNodes(config.RoleStorage) {
		f.cluster.Network.SetDelay("gateway-1", node.Config.Name, delay)
	}
}
