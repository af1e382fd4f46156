package gateway_test

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// mc signs the values in the order in which it sends them.
func TestListeningForNotificationsIsNotImplemented(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.withCredentials(f.credentials.AccessKeyID, "other signature").send("GET /runs?events=b&events=a", nil).
			requireError(http.StatusNotImplemented, "NotImplemented")
	})
}

func TestUnsupportedFeaturesAreNotImplemented(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		version := f.put(
			"/runs/key?x-id=PutObject", []byte("content"), "X-Amz-Acl: private", "X-Amz-Storage-Class: STANDARD",
		).getVersion()
		for _, line := range []string{
			"PUT /runs/key?retention", "PUT /runs/key?legal-hold", "PUT /runs/key?acl", "PUT /runs/key?partNumber=1",
			"PUT /runs/key?renameObject",
			"DELETE /runs/key?unknown", "PUT /runs/key?versionId=3", "GET /runs/key?torrent",
			"POST /runs/key?restore", "POST /runs/key?select&select-type=2", "PATCH /runs/key", "POST /runs",
			"PUT /runs?encryption", "PUT /runs?policy", "PUT /runs?tagging", "PUT /runs?object-lock",
			"DELETE /runs?inventory&id=1", "GET /runs?inventory", "PUT /runs/key?unknown=1",
			"PUT /runs/key?x-amz-server-side-encryption=AES256", "PUT /runs/key?x-cpstore-if-version=1",
		} {
			f.send(line, nil).requireError(http.StatusNotImplemented, "NotImplemented")
		}
		for _, header := range []string{
			"X-Amz-Server-Side-Encryption: AES256", "X-Amz-Server-Side-Encryption-Customer-Algorithm: AES256",
			"X-Amz-Acl: public-read",
			"X-Amz-Grant-Read: id=a", "X-Amz-Object-Lock-Mode: COMPLIANCE", "X-Amz-Bucket-Object-Lock-Enabled: true",
			"X-Amz-Object-Lock-Legal-Hold: ON", "X-Amz-Unknown: 1",
			"X-Amz-Checksum-Sha512: AA==", "X-Amz-Checksum-Algorithm: XXHASH3", "X-Amz-Write-Offset-Bytes: 7",
			"X-Amz-Website-Redirect-Location: /a",
			"X-Amz-Security-Token: a", "Content-Range: bytes 0-1/2",
			"If-Unmodified-Since: Sat, 01 Jan 2000 00:00:00 GMT", `If-Match: "a", "b"`,
		} {
			for _, line := range []string{"PUT /runs/key", "POST /runs/key?uploads", "PUT /new"} {
				f.send(line, nil, header).requireError(http.StatusNotImplemented, "NotImplemented")
			}
		}
		f.send("DELETE /runs/key", nil, "If-None-Match: *").requireError(http.StatusNotImplemented, "NotImplemented")
		require.Equal(f, version, f.requireContent("/runs/key", []byte("content")).getVersion())
		require.Equal(f, []string{bucket}, f.send("GET /", nil).findElements("Name"))
	})
}

func TestRefusesInputPastLimits(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		upload := f.createUpload("/runs/key")
		// No body is sent, so each refusal precedes the transfer.
		for _, test := range []struct{ line, header, code string }{
			{"PUT /runs/" + strings.Repeat("k", 1025), "Content-Length: 1", "KeyTooLongError"},
			{"PUT /runs/%ff", "Content-Length: 1", "InvalidURI"},
			{"PUT /Runs/key", "Content-Length: 1", "InvalidBucketName"},
			{"PUT /runs/key", "Content-Length: 1099511627777", "EntityTooLarge"},
			{"PUT " + upload + "&partNumber=1", "Content-Length: 5368709121", "EntityTooLarge"},
			{"POST " + upload, "Content-Length: 4194305", "MaxMessageLengthExceeded"},
			{"PUT /runs/key?tagging", "Content-Length: 65537", "MaxMessageLengthExceeded"},
		} {
			f.dial().sendHeader(
				test.line, test.header, "Expect: 100-continue",
			).receive().requireError(http.StatusBadRequest, test.code)
		}
		for _, name := range []string{"127.0.0.1", "a..b", "a-.b"} {
			f.send("PUT /"+name, nil).requireError(http.StatusBadRequest, "InvalidBucketName")
		}
		f.send(
			"PUT /runs/key", nil, "X-Amz-Meta-A: "+strings.Repeat("a", 8<<10),
		).requireError(http.StatusBadRequest, "MetadataTooLarge")
		f.send(
			"PUT /runs/key", nil, "X-Amz-Tagging: a&b&c&d&e&f&g&h&i&j&k",
		).requireError(http.StatusBadRequest, "InvalidTag")
		f.send(
			"PUT /runs/key", nil, "Padding: "+strings.Repeat("a", 40<<10),
		).requireStatus(http.StatusRequestHeaderFieldsTooLarge)
		for _, document := range []string{
			"<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", 1001) + "</Delete>",
			"<Delete>" + strings.Repeat("<a>", 1<<20),
			"<Delete" + strings.Repeat(` a=""`, 800_000) + "><Object><Key>a</Key></Object></Delete>",
			`<!DOCTYPE a [<!ENTITY e "key">]><Delete><Object><Key>&e;</Key></Object></Delete>`,
		} {
			f.send("POST /runs?delete", []byte(document)).requireError(http.StatusBadRequest, "MalformedXML")
		}
		f.send("PUT "+upload+"&partNumber=10001", nil).requireError(http.StatusBadRequest, "InvalidArgument")
		f.send(
			"POST "+upload, formatCompletion(make([][]byte, 10_001)...),
		).requireError(http.StatusBadRequest, "MalformedXML")
		f.requireAbsent("/runs/key")
	})
}

func TestLargeTransfersAreLimited(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		small := testutil.GenerateBytes(256 << 10)
		large := testutil.GenerateBytes(256<<10 + 1)
		f.put("/runs/large", large)
		var stalled *rawConnection
		for range 2048 {
			stalled = f.dial().sendHeader(
				"PUT /runs/stalled", "Content-Length: "+strconv.Itoa(len(large)), "Expect: 100-continue",
			)
			stalled.receive().requireStatus(http.StatusContinue)
		}
		f.send("GET /runs/large", nil).requireError(http.StatusServiceUnavailable, "SlowDown")
		f.send(
			"PUT /runs/copy", nil, "X-Amz-Copy-Source: runs/large",
		).requireError(http.StatusServiceUnavailable, "SlowDown")
		f.put("/runs/small", small)
		f.requireContent("/runs/small", small)
		f.withReadWriteKey().requireContent("/runs/large", large)

		// A request that is waiting is admitted when another ends.
		time.AfterFunc(5*time.Second, func() { stalled.Close() })
		f.requireContent("/runs/large", large)
	})
}

func TestLargeXMLBodiesShareBudget(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		formatDeletion := func(keyCount int) []byte {
			return []byte("<Delete>" +
				strings.Repeat("<Object><Key>"+strings.Repeat("&quot;", 1024)+"</Key></Object>", keyCount) +
				"</Delete>")
		}
		var stalled *rawConnection
		for range 8 {
			stalled = f.dial().sendHeader("POST /runs?delete", "Content-Length: 4194304", "Expect: 100-continue")
			stalled.receive().requireStatus(http.StatusContinue)
		}
		f.send("POST /runs?delete", formatDeletion(20)).requireError(http.StatusServiceUnavailable, "SlowDown")
		f.send("POST /runs?delete", formatDeletion(1)).requireOK()
		f.withReadWriteKey().send("POST /runs?delete", formatDeletion(20)).requireOK()
		stalled.Close()
		f.send("POST /runs?delete", formatDeletion(20)).requireOK()
	})
}

func TestClosesStalledConnections(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const size = 16 << 20
		f.put("/runs/key", testutil.GenerateBytes(size))
		connections := map[string]*rawConnection{
			"silent":           f.dial(),
			"partial header":   f.dial().sendBytes([]byte("GET / HTTP/1.1\r\n")),
			"idle":             f.dial().sendHeader("HEAD /runs/key"),
			"unread body":      f.dial().sendHeader("PUT /runs/key?retention", "Content-Length: 10"),
			"stalled download": f.dial().sendHeader("GET /runs/key"),
		}
		time.Sleep(5*time.Minute + time.Second)
		for name, connection := range connections {
			require.NoError(f, connection.SetReadDeadline(time.Now().Add(time.Second)))
			receivedBytes, err := io.Copy(io.Discard, connection)
			require.NoError(f, err, name)
			require.Less(f, receivedBytes, int64(size), name)
		}
	})
}

// Each upload lasts more than twice the stage_timeout of 5 minutes, and the large ones span two stripes.
func TestSlowUploadsOutliveStageTimeout(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const pauseCount = 14
		small := testutil.GenerateBytes(64 << 10)
		large := testutil.GenerateBytes(16<<20 + 2*pauseCount)
		upload := f.createUpload("/runs/multipart")
		contents := map[string][]byte{"/runs/small": small, "/runs/large": large, upload + "&partNumber=1": large}
		connections := map[string]*rawConnection{}
		for target, content := range contents {
			connections[target] = f.dial().sendHeader(
				"PUT "+target, "Content-Length: "+strconv.Itoa(len(content)),
			).sendBytes(content[:len(content)-pauseCount])
		}
		for remainingBytes := pauseCount; remainingBytes > 0; remainingBytes-- {
			time.Sleep(50 * time.Second)
			for target, content := range contents {
				connections[target].sendBytes(content[len(content)-remainingBytes:][:1])
			}
		}
		for _, connection := range connections {
			connection.receive().requireOK()
		}
		f.send("POST "+upload, formatCompletion(large)).requireOK()
		f.requireContent("/runs/small", small)
		f.requireContent("/runs/large", large)
		f.requireContent("/runs/multipart", large)
	})
}
