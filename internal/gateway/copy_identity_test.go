package gateway_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/gateway/digest"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func TestMetadataChangeOfS3fsFuseCoversItsSource(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("the longer version")
		f.put("/runs/source", content)
		mount := f.withUserAgent("s3fs/1.90 (commit hash unknown; GnuTLS(gcrypt))")
		upload := mount.createUpload("/runs/source", "X-Amz-Metadata-Directive: REPLACE")
		mount.copyPart(upload, 1, 0, 10).requireOK()
		mount.send("POST "+upload, formatCompletion(content[:10])).requireError(http.StatusBadRequest, "InvalidPart")
		mount.copyPart(upload, 1, 0, len(content)).requireOK()
		mount.send("POST "+upload, formatCompletion(content)).requireOK()
		f.requireContent("/runs/source", content)

		// ftruncate sends no directive.
		upload = mount.createUpload("/runs/source")
		mount.copyPart(upload, 1, 0, 10).requireOK()
		mount.send("POST "+upload, formatCompletion(content[:10])).requireOK()
		f.requireContent("/runs/source", content[:10])
	})
}

// uploadNativeParts stores runs/source through the Go client. etag may be empty.
func (f *fixture) uploadNativeParts(contents [][]byte, etag string) client.ObjectInfo {
	ctx := f.Context()
	upload, err := f.store.CreateUpload(ctx, bucket, "source", client.UploadOptions{})
	require.NoError(f, err)
	var parts []client.PartInfo
	for index, content := range contents {
		staged, err := f.store.StagePart(
			ctx, bucket, "source", upload.UploadID, index+1, bytes.NewReader(content), client.PartOptions{})
		require.NoError(f, err)
		part, err := staged.Finish(ctx, client.CommitOptions{})
		require.NoError(f, err)
		parts = append(parts, part)
	}
	options := client.CompleteOptions{ETag: etag}
	info, err := f.store.CompleteUpload(ctx, bucket, "source", upload.UploadID, parts, options)
	require.NoError(f, err)
	return info
}

func TestETagOfNativeUploadAgreesWithItsParts(t *testing.T) {
	contents := [][]byte{[]byte("one"), []byte("two"), []byte("three")}
	var checksums []byte
	for _, content := range contents {
		checksum := xxh3.Hash128(content).Bytes()
		checksums = append(checksums, checksum[:]...)
	}
	prefix := fmt.Sprintf("%x", xxh3.Hash128(checksums).Bytes())
	for name, test := range map[string]struct{ etag, expectedETag, expectedPartCount, expectedFirstPart string }{
		"default":           {"", prefix + "-3", "3", "one"},
		"default of v0.3.0": {prefix + "-1", prefix + "-1", "", "onetwothree"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithGateways(t, func(f *fixture) {
				require.Equal(f, test.expectedETag, f.uploadNativeParts(contents, test.etag).ETag)
				response := f.send("GET /runs/source?partNumber=1", nil, "If-Match: "+test.expectedETag).
					requireStatus(http.StatusPartialContent)
				require.Equal(f, test.expectedFirstPart, string(response.body))
				require.Equal(f, test.expectedPartCount, response.header.Get("X-Amz-Mp-Parts-Count"))
				response = f.send("GET /runs/source?attributes", nil, "X-Amz-Object-Attributes: ObjectParts")
				require.Equal(f, test.expectedPartCount, append(response.requireOK().findElements("PartsCount"), "")[0])
			})
		})
	}
}

func TestMultipartCopyContinuesInIdenticalBytesWithOtherParts(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.NoError(f, f.store.CreateBucket(f.Context(), "once", client.BucketOptions{IsWriteOnce: true}))
		parts := [][]byte{testutil.GenerateBytes(minPartSize), []byte("end")}
		writer := f.withUserAgent("writer")
		for _, path := range []string{"/once/source", "/runs/source"} {
			source := "X-Amz-Copy-Source: " + path
			writer.send("POST "+writer.stageUpload(path, parts), formatCompletion(parts...)).requireOK()
			f.send("HEAD "+path, nil).requireOK()
			upload := f.createUpload("/runs/copy")
			copyPart := func(index int) {
				offset := index * minPartSize
				f.put(fmt.Sprintf("%s&partNumber=%d", upload, index+1), nil, source,
					fmt.Sprintf("X-Amz-Copy-Source-Range: bytes=%d-%d", offset, offset+len(parts[index])-1))
			}
			copyPart(0)
			writer.put(path, nil, source, "X-Amz-Metadata-Directive: REPLACE")
			copyPart(1)
			// The checksums differ, and after a recovery even a write-once key can have had two contents.
			f.send("POST "+upload, formatCompletion(parts...)).requireError(http.StatusBadRequest, "InvalidPart")
			copyPart(0)
			f.send("POST "+upload, formatCompletion(parts...)).requireOK()
			f.requireContent("/runs/copy", slices.Concat(parts...))
		}
	})
}

func TestRetriedCopyReportsSourceAndChecksumOfFirstTry(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const invocationHeader = "Amz-Sdk-Invocation-Id: 3b1f6c52-8a0e-4c57-9d43-2f7e5a1b9c60"
		f.setVersioning("Enabled").requireOK()
		versionID := f.put("/runs/source", []byte("reads"), "X-Amz-Checksum-Algorithm: SHA256").getVersionID()
		first := f.put("/runs/copy", nil, sourceHeader, invocationHeader)
		require.Equal(f, versionID, first.header.Get("X-Amz-Copy-Source-Version-Id"))
		require.Len(f, first.findElements("ChecksumSHA256"), 1)
		for _, content := range []string{"reads", "other reads"} {
			f.put("/runs/source", []byte(content), "X-Amz-Checksum-Algorithm: CRC32")
			retry := f.viaGateway(1).put("/runs/copy", nil, sourceHeader, invocationHeader)
			require.Equal(f, versionID, retry.header.Get("X-Amz-Copy-Source-Version-Id"))
			require.Equal(f, string(first.body), string(retry.body))
		}
	})
}

func TestCopyIfModifiedSinceIgnoresDeletesOfOtherKeys(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		// Some of these keys share the source's shard.
		for index := range 12 {
			path := fmt.Sprintf("/runs/temporary-%d", index)
			f.put(path, []byte("scratch"))
			f.send("DELETE "+path, nil).requireStatus(http.StatusNoContent)
		}
		f.put("/runs/source", []byte("template"))
		f.put("/runs/copy", []byte("edited"))
		date := f.send("HEAD /runs/source", nil).requireOK().header.Get("Last-Modified")
		for _, target := range []string{"/runs/copy", f.createUpload("/runs/copy") + "&partNumber=1"} {
			f.send("PUT "+target, nil, sourceHeader, "X-Amz-Copy-Source-If-Modified-Since: "+date).
				requireStatus(http.StatusPreconditionFailed)
		}
		f.requireContent("/runs/copy", []byte("edited"))
	})
}

func TestPartChecksumOfObjectWithoutChecksumIsComposite(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		parts := [][]byte{testutil.GenerateBytes(minPartSize), []byte("end")}
		algorithm := digest.FindAlgorithm("CRC32")
		upload := f.createUpload("/runs/key")
		for index, part := range parts {
			f.put(fmt.Sprintf("%s&partNumber=%d", upload, index+1), part,
				"X-Amz-Checksum-Crc32: "+computeChecksum(algorithm, part))
		}
		f.send("POST "+upload, formatCompletion(parts...)).requireOK()
		header := f.send("GET /runs/key?partNumber=2", nil, "X-Amz-Checksum-Mode: ENABLED").
			requireStatus(http.StatusPartialContent).header
		require.Equal(f, computeChecksum(algorithm, parts[1]), header.Get("X-Amz-Checksum-Crc32"))
		require.Equal(f, "COMPOSITE", header.Get("X-Amz-Checksum-Type"))
	})
}

func TestLongCopyFromVersionedBucketOutlastsReadTimeout(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const invocationHeader = "Amz-Sdk-Invocation-Id: 7c0d2e41-5b9a-4f36-8e12-6a4b3c5d7e90"
		f.setVersioning("Enabled").requireOK()
		f.put("/mirror", nil)
		content := testutil.GenerateBytes(1 << 20)
		versionID := f.put("/runs/source", content).getVersionID()
		f.delayStorage(time.Second)
		sendCopy := func(path string, headers ...string) (sourceVersionID string) {
			connection := f.dial()
			connection.reader.Reset(timeoutReader{connection})
			response := connection.sendHeader("PUT "+path, headers...).receive().requireOK()
			require.Equal(f, []string{computeETag(content)}, response.findElements("ETag"))
			return response.header.Get("X-Amz-Copy-Source-Version-Id")
		}
		sendCopy("/mirror/current", sourceHeader, invocationHeader)
		require.Equal(f, versionID, sendCopy("/mirror/named", sourceHeader+"?versionId="+versionID, invocationHeader))
		require.Equal(f, versionID, sendCopy("/mirror/without-id", sourceHeader))
	})
}
