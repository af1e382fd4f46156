package gateway_test

// Each test in this file is an input that has broken another S3 store.

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway/chunked/chunkedtest"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestTrailerUploadStoresOnlyTheContent(t *testing.T) {
	runWithScheme(t, "https", func(f *fixture) {
		content := []byte("one line\n")
		// With TLS, the SDK sends unsigned chunks and a trailer.
		_, err := f.newSDKClient().PutObject(f.Context(), &sdk.PutObjectInput{
			Bucket: new(bucket), Key: new("line"), Body: bytes.NewReader(content),
		})
		require.NoError(f, err)
		require.Empty(f, f.requireContent("/runs/line", content).header.Values("Content-Encoding"))
	})
}

func TestRacingPutsIfAbsentHaveOneWinner(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const racerCount = 32
		contents := make([][]byte, racerCount)
		statuses := make([]int, racerCount)
		var racers sync.WaitGroup
		for index := range racerCount {
			contents[index] = testutil.GenerateBytes(64 << 10)
			racers.Go(func() {
				statuses[index] = f.viaGateway(index).send("PUT /runs/key", contents[index], "If-None-Match: *").status
			})
		}
		racers.Wait()
		expected := append([]int{http.StatusOK}, slices.Repeat([]int{http.StatusPreconditionFailed}, racerCount-1)...)
		require.ElementsMatch(f, expected, statuses)
		f.requireContent("/runs/key", contents[slices.Index(statuses, http.StatusOK)])
	})
}

func TestLostQuorumGivesServiceUnavailable(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", []byte("old"))
		upload := f.stageUpload("/runs/parts", [][]byte{{1}})
		stoppedNodes := f.cluster.ListNodes(config.RoleMetadata)[:2]
		for _, node := range stoppedNodes {
			node.Kill()
		}
		var calls sync.WaitGroup
		for _, line := range []string{"GET /runs/key", "GET /runs/absent", "HEAD /runs/absent", "GET /runs",
			"GET /runs?list-type=2",
			"GET /runs?uploads", "GET " + upload, "GET /unknown/key", "HEAD /unknown"} {
			calls.Go(func() { require.Equal(f, http.StatusServiceUnavailable, f.send(line, nil).status, line) })
		}
		f.send("PUT /runs/key", []byte("new"), "If-None-Match: *").requireError(
			http.StatusServiceUnavailable, "ServiceUnavailable",
		)
		calls.Wait()
		for _, node := range stoppedNodes {
			require.NoError(f, node.Start())
		}
		f.requireContent("/runs/key", []byte("old"))
	})
}

func TestIfMatchAcceptsQuotedAndBareETags(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", []byte("first"))
		etag := f.send("GET /runs/key", nil).header.Get("ETag")
		secondETag := f.put("/runs/key", []byte("second"), "If-Match: "+etag).header.Get("ETag")
		f.put("/runs/key", []byte("third"), "If-Match: "+strings.Trim(secondETag, `"`))
		f.send("PUT /runs/key", []byte("stale"), "If-Match: "+etag).requireError(
			http.StatusPreconditionFailed, "PreconditionFailed",
		)
		f.requireContent("/runs/key", []byte("third"))
	})
}

func TestKeyCoexistsWithKeysBelowIt(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/run/1", []byte("marker"))
		f.put("/runs/run/1/reads.bam", []byte("reads"))
		require.Equal(
			f, []string{"run/1/reads.bam"},
			f.send("GET /runs?list-type=2&prefix=run/1/&delimiter=/", nil).findElements("Key"),
		)
		f.requireContent("/runs/run/1", []byte("marker"))
		f.requireContent("/runs/run/1/reads.bam", []byte("reads"))
	})
}

func TestPlusSignIsEncodedOnRequestOnly(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/ACGT+TGCA.fastq", nil)
		encoded := f.send("GET /runs?list-type=2&encoding-type=url", nil)
		require.Equal(f, []string{"ACGT%2BTGCA.fastq"}, encoded.findElements("Key"))
		require.Equal(f, []string{"url"}, encoded.findElements("EncodingType"))
		require.Equal(f, []string{"ACGT+TGCA.fastq"}, f.send("GET /runs?list-type=2", nil).findElements("Key"))
		f.send("DELETE /runs/ACGT%2BTGCA.fastq", nil).requireStatus(http.StatusNoContent)
		require.Empty(f, f.send("GET /runs", nil).requireOK().findElements("Key"))
	})
}

func TestKeysAreOpaque(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		keys := []string{
			"b%az", "%41", "a//b", "a/../b", "./a", "/a", "a/", "a b", "a?b#c", "<a>&amp;", "é", "line\nbreak",
			strings.Repeat("k", 1024),
		}
		for _, key := range keys {
			_, err := f.newSDKClient().PutObject(f.Context(), &sdk.PutObjectInput{
				Bucket: new(bucket), Key: &key, Body: strings.NewReader(key),
			})
			require.NoError(f, err)
			info, err := f.store.Stat(f.Context(), bucket, key)
			require.NoError(f, err)
			require.Equal(f, computeETag([]byte(key)), strconv.Quote(info.ETag))
		}
		slices.Sort(keys)
		require.Equal(f, keys, f.send("GET /runs", nil).findElements("Key"))
	})
}

func TestEmptyBodyGetsContinue(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		connection := f.dial()
		connection.sendHeader(
			"PUT /runs/_SUCCESS", "Content-Length: 0", "Expect: 100-continue",
		).receive().requireStatus(http.StatusContinue)
		connection.receive().requireOK()
		connection.sendHeader(
			"PUT /runs/next", "Content-Length: 4", "Expect: 100-continue",
		).receive().requireStatus(http.StatusContinue)
		connection.sendBytes([]byte("next")).receive().requireOK()
		f.requireContent("/runs/_SUCCESS", nil)
	})
}

func TestRangeAtEndIsInvalid(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/key", []byte("0123456789"))
		response := f.send("GET /runs/key", nil, "Range: bytes=10-")
		response.requireError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
		require.Equal(f, "bytes */10", response.header.Get("Content-Range"))
	})
}

func TestResendingPartDuringCompletion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.cluster.Network.SetDefaultDelay(time.Millisecond)
		first := testutil.GenerateBytes(minPartSize)
		// Each delay starts the completion at another point of the part's upload.
		for delay := time.Duration(0); delay < 24*time.Millisecond; delay += 4 * time.Millisecond {
			last := testutil.GenerateBytes(64 << 10)
			upload := f.stageUpload("/runs/key", [][]byte{first, last})
			lastReply := make(chan reply)
			go func() {
				for {
					response := f.viaGateway(1).send("PUT "+upload+"&partNumber=2", last)
					if response.status != http.StatusOK {
						lastReply <- response
						return
					}
				}
			}()
			time.Sleep(delay)
			f.send("POST "+upload, formatCompletion(first, last)).requireOK()
			(<-lastReply).requireError(http.StatusNotFound, "NoSuchUpload")
			f.requireContent("/runs/key", slices.Concat(first, last))
		}
	})
}

// sendChunks uploads content in an aws-chunked mode, after edit, if not nil, has changed the encoded body.
func (f *fixture) sendChunks(path, mode string, content []byte, trailer string, edit func([]byte) []byte) reply {
	request := f.newRequest(
		"PUT "+path, nil, "Content-Encoding: aws-chunked", "X-Amz-Decoded-Content-Length: "+strconv.Itoa(len(content)),
	)
	name, _, hasTrailer := strings.Cut(trailer, ":")
	if hasTrailer {
		request.Header.Set("X-Amz-Trailer", name)
	}
	signer := f.sign(request, mode)
	if mode == sigv4.StreamingUnsignedTrailer {
		signer = nil
	}
	body := chunkedtest.Encode(content, 128<<10, signer, trailer)
	if edit != nil {
		body = edit(body)
	}
	request.Body = io.NopCloser(bytes.NewReader(body))
	request.ContentLength = int64(len(body))
	if mode == sigv4.StreamingUnsignedTrailer {
		request.ContentLength = -1
	}
	return f.roundTrip(request)
}

// The Java SDK sends signed chunks of 128 KiB, with a signed trailer since its version 2.30.
func TestSignedChunksStoreOnlyTheContent(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, size := range []int{0, 1, 128 << 10, 1<<20 + 1} {
			content := testutil.GenerateBytes(size)
			trailer := "x-amz-checksum-crc32:" + computeChecksum(digest.CRC32, content)
			for mode, trailer := range map[string]string{
				sigv4.StreamingSigned: "", sigv4.StreamingSignedTrailer: trailer,
				sigv4.StreamingUnsignedTrailer: trailer,
			} {
				require.Equal(
					f, computeETag(content),
					f.sendChunks("/runs/"+mode, mode, content, trailer, nil).requireOK().header.Get("ETag"),
				)
				require.Empty(f, f.requireContent("/runs/"+mode, content).header.Values("Content-Encoding"))
			}
		}
	})
}

func TestTaggingLeavesContentUntouched(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		version := f.put("/runs/key", []byte("content"), "X-Amz-Tagging: old=1").getVersion()
		f.put(
			"/runs/key?tagging",
			[]byte("<Tagging><TagSet><Tag><Key>qc</Key><Value>&lt;pass&gt;</Value></Tag></TagSet></Tagging>"),
		)
		require.Equal(f, []string{"<pass>"}, f.send("GET /runs/key?tagging", nil).findElements("Value"))
		f.send("DELETE /runs/key?tagging", nil).requireStatus(http.StatusNoContent)
		require.Empty(f, f.send("GET /runs/key?tagging", nil).requireOK().findElements("Value"))
		require.Equal(f, version, f.requireContent("/runs/key", []byte("content")).getVersion())
	})
}

func TestETagHeaderSpelling(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, line := range []string{
			"PUT /runs/key", "GET /runs/key", "PUT " + f.createUpload("/runs/key") + "&partNumber=1",
		} {
			wire, err := io.ReadAll(f.dial().sendHeader(line, "Content-Length: 0", "Connection: close"))
			require.NoError(f, err)
			require.Contains(f, string(wire), "\r\nETag: "+computeETag(nil)+"\r\n", line)
		}
	})
}

func TestTLSDoesNotOfferHTTP2(t *testing.T) {
	runWithScheme(t, "https", func(f *fixture) {
		response, err := f.httpClient.Do(f.newRequest("GET /", nil))
		require.NoError(f, err)
		defer response.Body.Close()
		require.Equal(f, "HTTP/1.1", response.Proto)
	})
}
