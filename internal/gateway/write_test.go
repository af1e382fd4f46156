package gateway_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/testing/simcluster"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

const invocationHeader = "Amz-Sdk-Invocation-Id: 8b1f6e0c-1d5a-4c57-9a55-3f0c6a2f7d11"

// getLeader returns the node that leads the shard of a key in the fixture's bucket.
func (f *fixture) getLeader(key string) *simcluster.Node {
	view, err := f.cluster.NewRouter("admin").Refresh(f.Context())
	require.NoError(f, err)
	return f.cluster.GetLeader(protocol.ComputeShardID(view.BucketByName(bucket).Id, key, view.Settings().ShardCount))
}

func TestVerifiesDeclaredDigestsBeforeCommit(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, size := range []int{10, 1 << 20} {
			old := testutil.GenerateBytes(size)
			content := testutil.GenerateBytes(size)
			f.put("/runs/key", old)
			upload := f.stageUpload("/runs/parts", [][]byte{old})
			for _, path := range []string{"/runs/key", upload + "&partNumber=1"} {
				for _, algorithm := range digest.Algorithms {
					wrong := computeChecksum(algorithm, old)
					f.send(
						"PUT "+path, content, algorithm.Header+": "+wrong,
					).requireError(http.StatusBadRequest, "BadDigest")
					f.sendChunks(
						path, sigv4.StreamingUnsignedTrailer, content, algorithm.Header+":"+wrong, nil,
					).requireError(http.StatusBadRequest, "BadDigest")
				}
				wrongMD5 := md5.Sum(old)
				f.send(
					"PUT "+path, content, "Content-MD5: "+digest.Encode(wrongMD5[:]),
				).requireError(http.StatusBadRequest, "BadDigest")
				request := f.newRequest("PUT "+path, content)
				f.sign(request, fmt.Sprintf("%x", sha256.Sum256(old)))
				f.roundTrip(request).requireError(http.StatusBadRequest, "XAmzContentSHA256Mismatch")
				flipLastByte := func(body []byte) []byte {
					body[bytes.LastIndex(body, []byte("\r\n0;"))-1] ^= 1
					return body
				}
				f.sendChunks(
					path, sigv4.StreamingSigned, content, "", flipLastByte,
				).requireError(http.StatusForbidden, "SignatureDoesNotMatch")
			}
			f.requireContent("/runs/key", old)
			f.send("POST "+upload, formatCompletion(old)).requireOK()
			f.requireContent("/runs/parts", old)
		}
	})
}

func TestReturnsChecksumsOfWholeObjectsOnly(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(300 << 10)
		for _, algorithm := range digest.Algorithms {
			expected := computeChecksum(algorithm, content)
			request := f.newRequest("PUT /runs/key", content, algorithm.Header+": "+expected)
			f.sign(request, fmt.Sprintf("%x", sha256.Sum256(content)))
			require.Equal(f, expected, f.roundTrip(request).requireOK().header.Get(algorithm.Header))
			require.Equal(
				f, expected, f.send("GET /runs/key", nil, "X-Amz-Checksum-Mode: ENABLED").header.Get(algorithm.Header),
			)
			require.Empty(
				f,
				f.send(
					"GET /runs/key", nil, "X-Amz-Checksum-Mode: ENABLED", "Range: bytes=0-9",
				).header.Get(algorithm.Header),
			)
		}
	})
}

func TestTruncatedUploadIsNeverVisible(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		// One size is inline, one is a stripe, and one spans several stripes.
		for _, size := range []int{10, 64 << 10, 17 << 20} {
			content := testutil.GenerateBytes(size)
			for framing, body := range map[string][]byte{
				"Content-Length: " + strconv.Itoa(size+1): content,
				"Transfer-Encoding: chunked":              fmt.Appendf(nil, "%x\r\n%s\r\n", size, content),
			} {
				connection := f.dial().sendHeader("PUT /runs/key", framing, "Expect: 100-continue")
				connection.receive().requireStatus(http.StatusContinue)
				require.NoError(f, connection.sendBytes(body).Close())
			}
			dropFinalChunk := func(body []byte) []byte {
				return body[:bytes.LastIndex(body, []byte("0;chunk-signature"))]
			}
			f.sendChunks(
				"/runs/key", sigv4.StreamingSigned, content, "", dropFinalChunk,
			).requireError(http.StatusBadRequest, "IncompleteBody")
		}
		f.send(
			"PUT /runs/key", []byte("short"), "X-Amz-Decoded-Content-Length: 6",
		).requireError(http.StatusBadRequest, "IncompleteBody")
		f.send(
			"PUT /runs/key", []byte("long"), "X-Amz-Decoded-Content-Length: 0",
		).requireError(http.StatusBadRequest, "IncompleteBody")
		f.dial().sendHeader("PUT /runs/key").receive().requireError(http.StatusLengthRequired, "MissingContentLength")
		f.dial().sendHeader("PUT /runs/key", "Content-Length: 4").sendBytes([]byte("ab")).receive().requireError(
			http.StatusBadRequest, "RequestTimeout",
		)
		f.requireAbsent("/runs/key")
	})
}

func TestRetriesCommitOnce(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := testutil.GenerateBytes(64 << 10)
		for _, identity := range []string{invocationHeader, "X-Cpstore-Write-Id: " + f.store.NewWriteID().String()} {
			first := f.put("/runs/key", content, identity, "If-None-Match: *")
			time.Sleep(time.Second)
			require.Equal(
				f, first.getVersion(),
				f.viaGateway(1).put("/runs/key", content, identity, "If-None-Match: *").getVersion(),
			)

			f.put("/runs/key", []byte("newer"))
			require.Equal(f, first.getVersion(), f.put("/runs/key", content, identity, "If-None-Match: *").getVersion())
			f.send(
				"PUT /runs/key", []byte("other"), identity, "If-None-Match: *",
			).requireError(http.StatusBadRequest, "IdempotencyParameterMismatch")
			f.requireContent("/runs/key", []byte("newer"))
			f.send("DELETE /runs/key", nil).requireStatus(http.StatusNoContent)
		}
	})
}

func TestInvocationIDIsScoped(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", []byte("first"), invocationHeader)
		f.put("/runs/other", []byte("second"), invocationHeader)
		f.withGrants(admin.Grant{Bucket: bucket, CanWrite: true}).put("/runs/key", []byte("third"), invocationHeader)
		f.requireContent("/runs/key", []byte("third"))
		f.send("DELETE /runs/key", nil, invocationHeader).requireStatus(http.StatusNoContent)
		f.requireAbsent("/runs/key")
	})
}

// Forked processes of the C++ and Rust SDKs repeat each other's invocation IDs.
func TestRepeatedInvocationIDOfOtherSDKsIsNewWrite(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		deletes := map[string]string{
			"DELETE /runs/key":  "",
			"POST /runs?delete": "<Delete><Object><Key>key</Key></Object></Delete>",
		}
		f.put("/runs/source", content)
		for _, userAgent := range []string{cppSDKAgent, cppSDKAgent + " app/Boto3/1", "aws-sdk-rust/1.3.8", "unknown"} {
			caller := f.withUserAgent(userAgent)
			for line, body := range deletes {
				caller.put("/runs/key", content, invocationHeader)
				f.requireContent("/runs/key", content)
				caller.send(line, []byte(body), invocationHeader)
				f.requireAbsent("/runs/key")
				caller.put("/runs/key", nil, invocationHeader, "X-Amz-Copy-Source: runs/source")
				f.requireContent("/runs/key", content)
				caller.send(line, []byte(body), invocationHeader)
				f.requireAbsent("/runs/key")
			}
		}
	})
}

func TestRetriedDeleteSparesNewerObject(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for line, body := range map[string]string{
			"DELETE /runs/key": "", "POST /runs?delete": "<Delete><Object><Key>key</Key></Object></Delete>",
		} {
			f.put("/runs/key", []byte("old"))
			status := f.send(line, []byte(body), invocationHeader).status
			f.requireAbsent("/runs/key")
			f.put("/runs/key", []byte("newer"))
			f.viaGateway(1).send(line, []byte(body), invocationHeader).requireStatus(status)
			f.requireContent("/runs/key", []byte("newer"))
		}
	})
}

func TestRetriedCopyIgnoresChangedSource(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/source", []byte("first"))
		headers := []string{invocationHeader, "X-Amz-Copy-Source: runs/source", "If-None-Match: *"}
		first := f.put("/runs/copy", nil, headers...)
		for _, line := range []string{"PUT /runs/source", "DELETE /runs/source"} {
			f.send(line, nil)
			require.Equal(f, first.body, f.viaGateway(1).put("/runs/copy", nil, headers...).body)
		}
		require.Equal(f, first.getVersion(), f.requireContent("/runs/copy", []byte("first")).getVersion())
	})
}

// A client without an invocation ID, such as htslib, must see no error.
func TestRequestsSurviveLeaderFailure(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.cluster.Network.SetDefaultDelay(time.Millisecond)
		leader := f.getLeader("0")
		var writers sync.WaitGroup
		for index := range 8 {
			writers.Go(func() {
				path := fmt.Sprintf("/runs/%d", index)
				condition := "If-None-Match: *"
				time.Sleep(time.Duration(index) * time.Millisecond)
				for range 10 {
					content := testutil.GenerateBytes(20 << 10)
					condition = "If-Match: " + f.put(path, content, condition).header.Get("ETag")
					f.viaGateway(1).requireContent(path, content)
					upload := f.stageUpload(path+"/parts", [][]byte{content})
					f.send("POST "+upload, formatCompletion(content)).requireOK()
				}
			})
		}
		time.Sleep(100 * time.Millisecond)
		leader.PowerOff()
		writers.Wait()
	})
}

func TestResolvesCommitWhoseReplyWasLost(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", []byte("old"))
		for _, node := range f.cluster.ListNodes(config.RoleMetadata) {
			f.cluster.Network.Block(node.Config.Name, "gateway-1")
		}
		time.AfterFunc(client.DefaultTimeout+5*time.Second, f.cluster.Network.Heal)
		response := f.put("/runs/key", []byte("new"), "If-Match: "+computeETag([]byte("old")))
		require.Equal(f, computeETag([]byte("new")), response.header.Get("ETag"))
		require.Equal(f, response.getVersion(), f.requireContent("/runs/key", []byte("new")).getVersion())
	})
}

func TestWriteConditions(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/source", []byte("new"))
		writers := map[string]func(condition string) reply{
			"put": func(condition string) reply { return f.send("PUT /runs/put", []byte("new"), condition) },
			"copy": func(condition string) reply {
				return f.send("PUT /runs/copy", nil, "X-Amz-Copy-Source: runs/source", condition)
			},
			"parts": func(condition string) reply {
				return f.send(
					"POST "+f.stageUpload("/runs/parts", [][]byte{[]byte("new")}), formatCompletion([]byte("new")),
					condition,
				)
			},
		}
		for key, write := range writers {
			write("If-Match: *").requireError(http.StatusNotFound, "NoSuchKey")
			write("If-Match: abc").requireError(http.StatusNotFound, "NoSuchKey")
			firstVersion := write("If-None-Match: *").requireOK().getVersion()
			current := f.put("/runs/"+key, []byte("old"))
			for _, condition := range []string{
				"If-None-Match: *", "If-Match: abc", "X-Cpstore-If-Version: " + firstVersion,
			} {
				write(condition).requireError(http.StatusPreconditionFailed, "PreconditionFailed")
			}
			write(`If-Match: ""`).requireError(http.StatusBadRequest, "InvalidArgument")
			f.send("DELETE /runs/"+key, nil, "If-Match: abc").requireError(
				http.StatusPreconditionFailed, "PreconditionFailed",
			)
			f.requireContent("/runs/"+key, []byte("old"))
			write("X-Cpstore-If-Version: " + current.getVersion()).requireOK()
			etag := f.requireContent("/runs/"+key, []byte("new")).header.Get("ETag")
			f.send("DELETE /runs/"+key, nil, "If-Match: "+etag).requireStatus(http.StatusNoContent)
			f.send("DELETE /runs/"+key, nil, "If-Match: "+etag).requireError(
				http.StatusPreconditionFailed, "PreconditionFailed",
			)
		}
	})
}

func TestWriteOnceBucketNeverHoldsSecondContent(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.NoError(f, f.store.CreateBucket(f.Context(), "once", client.BucketOptions{IsWriteOnce: true}))
		second := []byte("second")
		f.put("/runs/source", second)
		requireRefusals := func() {
			for _, response := range []reply{
				f.send("PUT /once/key", second),
				f.send("PUT /once/key", nil, "X-Amz-Copy-Source: runs/source"),
				f.send("POST "+f.stageUpload("/once/key", [][]byte{second}), formatCompletion(second)),
			} {
				response.requireError(http.StatusPreconditionFailed, "PreconditionFailed")
			}
		}
		f.put("/once/key", []byte("first"), invocationHeader)
		f.put("/once/key", []byte("first"), invocationHeader)
		requireRefusals()
		f.send("PUT /once/key", nil, "X-Amz-Copy-Source: once/key", "X-Amz-Metadata-Directive: REPLACE").requireOK()
		f.send("PUT /once/key", second, "If-Match: *").requireError(http.StatusPreconditionFailed, "PreconditionFailed")
		_, err := f.store.Put(f.Context(), "once", "key", bytes.NewReader(second), client.PutOptions{})
		require.ErrorIs(f, err, client.ErrPreconditionFailed)
		f.requireContent("/once/key", []byte("first"))
		f.send("PUT /once", nil).requireOK() // It leaves the bucket write-once.
		f.send("DELETE /once", nil).requireError(http.StatusConflict, "BucketNotEmpty")
		f.send("DELETE /once/key", nil).requireStatus(http.StatusNoContent)
		requireRefusals()
		f.send("DELETE /once", nil).requireStatus(http.StatusNoContent)
		f.send("PUT /once", nil).requireError(http.StatusConflict, "BucketAlreadyExists")
	})
}

func TestDeleteObjectsReportsEachKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, key := range []string{"a", "b", "c", "d"} {
			f.put("/runs/"+key, nil)
		}
		document := []byte(`<Delete><Object><Key>a</Key><VersionId>null</VersionId></Object>
			<Object><Key>absent</Key></Object>
			<Object><Key>b</Key><ETag>abc</ETag></Object><Object><Key>c</Key><VersionId>x</VersionId></Object>
			<Object><Key>d</Key><Size>5</Size></Object><Object><Key></Key></Object></Delete>`)
		f.send(
			"POST /runs?delete", document, "X-Amz-Checksum-Crc32: AAAAAA==",
		).requireError(http.StatusBadRequest, "BadDigest")
		f.requireContent("/runs/a", nil)
		response := f.send("POST /runs?delete", document).requireOK()
		require.Equal(
			f, []string{"PreconditionFailed", "InvalidArgument", "NotImplemented", "InvalidArgument"},
			response.findElements("Code"),
		)
		require.Len(f, response.findElements("Deleted"), 2)
		require.Equal(f, []string{"b", "c", "d"}, f.send("GET /runs", nil).findElements("Key"))
		f.send("POST /unknown?delete", document).requireError(http.StatusNotFound, "NoSuchBucket")
	})
}

func TestCopyDirectives(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		source := "X-Amz-Copy-Source: runs/source"
		f.put("/runs/source", content, "X-Amz-Meta-Lane: 1", "X-Amz-Tagging: qc=pass")
		f.put("/runs/copy", nil, source, "X-Amz-Tagging-Directive: REPLACE")
		header := f.requireContent("/runs/copy", content).header
		require.Equal(f, []string{"1", ""}, []string{header.Get("X-Amz-Meta-Lane"), header.Get("X-Amz-Tagging-Count")})

		f.send("PUT /runs/source", nil, source).requireError(http.StatusBadRequest, "InvalidRequest")
		f.put("/runs/source", nil, source, "X-Amz-Metadata-Directive: REPLACE", "X-Amz-Meta-Lane: 2")
		header = f.requireContent("/runs/source", content).header
		require.Equal(f, []string{"2", "1"}, []string{header.Get("X-Amz-Meta-Lane"), header.Get("X-Amz-Tagging-Count")})
	})
}

func TestMetadataChangeDoesNotRestoreOldContent(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", testutil.GenerateBytes(64<<10))
		// The copy looks up its source, and then waits for the fragments.
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			f.cluster.Network.Block(node.Config.Name, "gateway-1")
		}
		copying := f.dial().sendHeader(
			"PUT /runs/key", "X-Amz-Copy-Source: runs/key", "X-Amz-Metadata-Directive: REPLACE",
		)
		time.Sleep(100 * time.Millisecond)
		f.viaGateway(1).put("/runs/key", []byte("newer"))
		f.cluster.Network.Heal()
		copying.receive().requireError(http.StatusPreconditionFailed, "PreconditionFailed")
		f.requireContent("/runs/key", []byte("newer"))
	})
}
