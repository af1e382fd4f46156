package gateway_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestRepeatedCompletionReturnsFirstResult(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		parts := [][]byte{testutil.GenerateBytes(minPartSize), testutil.GenerateBytes(100)}
		upload := f.stageUpload(
			"/runs/key", parts, "Content-Type: application/x-bam", "X-Amz-Meta-Lane: 1", "X-Amz-Tagging: qc=pass",
		)
		f.requireAbsent("/runs/key")
		first := f.send("POST "+upload, formatCompletion(parts...), "If-None-Match: *", invocationHeader).requireOK()
		firstSum := md5.Sum(parts[0])
		secondSum := md5.Sum(parts[1])
		etag := fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstSum[:], secondSum[:]...)))
		require.Equal(f, []string{etag}, first.findElements("ETag"))
		header := f.requireContent("/runs/key", slices.Concat(parts...)).header
		require.Equal(f, []string{etag, "application/x-bam", "1", "1"},
			[]string{
				header.Get("ETag"), header.Get("Content-Type"), header.Get("X-Amz-Meta-Lane"),
				header.Get("X-Amz-Tagging-Count"),
			})

		f.put("/runs/key", []byte("newer"))
		repeated := f.viaGateway(1).send("POST "+upload, formatCompletion(parts...), "If-None-Match: *").requireOK()
		require.Equal(f, []string{etag}, repeated.findElements("ETag"))
		require.Equal(f, first.getVersion(), repeated.getVersion())
		f.send("POST "+upload, formatCompletion(parts[0])).requireError(http.StatusNotFound, "NoSuchUpload")
		f.requireContent("/runs/key", []byte("newer"))
	})
}

func TestRefusesInvalidCompletions(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		first := []byte("first")
		second := []byte("second")
		upload := f.stageUpload("/runs/key", [][]byte{first, second})
		for code, document := range map[string][]byte{
			"EntityTooSmall":   formatCompletion(first, second),
			"InvalidPart":      formatCompletion(second),
			"InvalidPartOrder": bytes.Replace(formatCompletion(first, second), []byte(">2<"), []byte(">1<"), 1),
			"MalformedXML":     formatCompletion(),
		} {
			f.send("POST "+upload, document).requireError(http.StatusBadRequest, code)
		}
		f.send(
			"POST "+upload, formatCompletion(first), "X-Amz-Mp-Object-Size: 6",
		).requireError(http.StatusBadRequest, "InvalidRequest")
		f.send(
			"POST "+upload, formatCompletion(first), "X-Amz-Checksum-Crc32: AAAAAA==",
		).requireError(http.StatusBadRequest, "InvalidRequest")
		f.send("PUT "+upload+"&partNumber=10001", first).requireError(http.StatusBadRequest, "InvalidArgument")
		f.send("DELETE "+upload, nil).requireStatus(http.StatusNoContent)
		f.send("POST "+upload, formatCompletion(first)).requireError(http.StatusNotFound, "NoSuchUpload")
		f.requireAbsent("/runs/key")
	})
}

func TestMultipartChecksums(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		parts := [][]byte{testutil.GenerateBytes(minPartSize), testutil.GenerateBytes(100)}
		content := slices.Concat(parts...)
		firstHash := digest.SHA256.New()
		secondHash := digest.SHA256.New()
		firstHash.Write(parts[0])
		secondHash.Write(parts[1])
		for _, test := range []struct {
			algorithm              *digest.Algorithm
			checksumType, expected string
		}{
			{digest.CRC64NVME, "FULL_OBJECT", computeChecksum(digest.CRC64NVME, content)},
			{digest.SHA256, "COMPOSITE", computeChecksum(digest.SHA256, secondHash.Sum(firstHash.Sum(nil))) + "-2"},
		} {
			name := test.algorithm.Header
			upload := f.stageUpload("/runs/key", parts, "X-Amz-Checksum-Algorithm: "+test.algorithm.Name)
			f.send(
				"POST "+upload, formatCompletion(parts...), name+": "+computeChecksum(test.algorithm, nil),
			).requireError(http.StatusBadRequest, "BadDigest")
			f.send("POST "+upload, formatCompletion(parts...), name+": "+test.expected).requireOK()
			header := f.send("HEAD /runs/key", nil, "X-Amz-Checksum-Mode: ENABLED").header
			require.Equal(
				f, []string{test.expected, test.checksumType},
				[]string{header.Get(name), header.Get("X-Amz-Checksum-Type")},
			)

			part := f.send(
				"GET /runs/key?partNumber=2", nil, "X-Amz-Checksum-Mode: ENABLED",
			).requireStatus(http.StatusPartialContent)
			require.Equal(f, parts[1], part.body)
			require.Equal(f, computeChecksum(test.algorithm, parts[1]), part.header.Get(name))
			attributes := f.send(
				"GET /runs/key?attributes", nil, "X-Amz-Object-Attributes: Checksum,ObjectParts",
			).requireOK()
			require.Equal(f,
				[]string{
					test.expected, computeChecksum(test.algorithm, parts[0]), computeChecksum(test.algorithm, parts[1]),
				},
				attributes.findElements("Checksum"+test.algorithm.Name))
		}
	})
}

func TestOpenUploadOutlivesReclamation(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 20 minutes")
	}
	runWithGateways(t, func(f *fixture) {
		part := testutil.GenerateBytes(64 << 10)
		upload := f.stageUpload("/runs/key", [][]byte{part})
		time.Sleep(20 * time.Minute)
		f.send("POST "+upload, formatCompletion(part)).requireOK()
		f.requireContent("/runs/key", part)
	})
}

func TestCopiesRangesIntoParts(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		source := testutil.GenerateBytes(minPartSize + 1000)
		f.put("/runs/a%2Bb%20%3F", source)
		upload := f.createUpload("/runs/key")
		sourceHeader := "X-Amz-Copy-Source: /runs/a%2Bb+%3F?versionId=null"
		f.put(upload+"&partNumber=1", nil, sourceHeader, "X-Amz-Copy-Source-If-Match: "+computeETag(source))
		f.put(upload+"&partNumber=2", nil, sourceHeader, "X-Amz-Copy-Source-Range: bytes=10-19")
		line := "PUT " + upload + "&partNumber=2"
		f.send(
			line, nil, sourceHeader, "X-Amz-Copy-Source-If-Match: abc",
		).requireError(http.StatusPreconditionFailed, "PreconditionFailed")
		f.send(
			line, nil, sourceHeader, "X-Amz-Copy-Source-Range: bytes=0-99999999",
		).requireError(http.StatusRequestedRangeNotSatisfiable, "InvalidRange")

		page := f.send("GET "+upload+"&part-number-marker=1", nil).requireOK()
		require.Equal(f, []string{computeETag(source[10:20])}, page.findElements("ETag"))
		f.send("POST "+upload, formatCompletion(source, source[10:20])).requireOK()
		f.requireContent("/runs/key", slices.Concat(source, source[10:20]))
	})
}

func TestListsUploadsInPages(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for _, key := range []string{"a", "a", "b/1", "b/2", "c"} {
			f.createUpload("/runs/" + key)
		}
		var entries []string
		for markers, isTruncated := "", true; isTruncated; {
			page := f.send("GET /runs?uploads&delimiter=/&max-uploads=1"+markers, nil).requireOK()
			entries = slices.Concat(entries, page.findElements("Key"), page.findElements("Prefix")[1:])
			markers = "&key-marker=" + url.QueryEscape(page.findElements("NextKeyMarker")[0]) + "&upload-id-marker=" +
				page.findElements("NextUploadIdMarker")[0]
			isTruncated = page.findElements("IsTruncated")[0] == "true"
		}
		require.Equal(f, []string{"a", "a", "b/", "c"}, entries)
	})
}
