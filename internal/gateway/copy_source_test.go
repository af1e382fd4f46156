package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

// copyPart copies bytes [offset, end) of runs/source.
func (f *fixture) copyPart(upload string, partNumber, offset, end int) reply {
	return f.viaGateway(partNumber).send(fmt.Sprintf("PUT %s&partNumber=%d", upload, partNumber), nil,
		sourceHeader, fmt.Sprintf("X-Amz-Copy-Source-Range: bytes=%d-%d", offset, end-1))
}

func TestMultipartCopyNeverMixesVersions(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const size = minPartSize + 10
		old := testutil.GenerateBytes(size)
		current := testutil.GenerateBytes(size)
		// SHA-256 leaves the least room in a part's attributes.
		upload := f.createUpload("/runs/copy", "X-Amz-Checksum-Algorithm: SHA256")
		f.put("/runs/source", old)
		f.copyPart(upload, 1, 0, minPartSize).requireOK()
		f.put("/runs/source", current)
		f.copyPart(upload, 2, minPartSize, size).requireOK()
		f.send("POST "+upload, formatCompletion(old[:minPartSize], current[minPartSize:])).
			requireError(http.StatusBadRequest, "InvalidPart")
		f.requireAbsent("/runs/copy")

		// Two versions with equal content may be combined.
		f.put("/runs/source", current)
		f.copyPart(upload, 1, 0, minPartSize).requireOK()
		f.send("POST "+upload, formatCompletion(current[:minPartSize], current[minPartSize:])).requireOK()
		f.requireContent("/runs/copy", current)
	})
}

func TestMultipartCopyConcatenatesWholeVersionsAndOtherKeys(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		parts := [][]byte{testutil.GenerateBytes(minPartSize), testutil.GenerateBytes(minPartSize)}
		upload := f.createUpload("/runs/copy")
		for index, part := range parts {
			f.put("/runs/temporary", part)
			f.put(fmt.Sprintf("%s&partNumber=%d", upload, index+1), nil, "X-Amz-Copy-Source: runs/temporary")
		}
		f.put("/runs/source", []byte("end of file"))
		f.copyPart(upload, 3, 0, 3).requireOK()
		parts = append(parts, []byte("end"))
		f.send("POST "+upload, formatCompletion(parts...)).requireOK()
		f.requireContent("/runs/copy", slices.Concat(parts...))
	})
}

func TestMultipartSelfCopyKeepsConcurrentChange(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		old := []byte("old content")
		current := []byte("current content")
		stageSelfCopy := func() string {
			f.put("/runs/source", old)
			upload := f.createUpload("/runs/source", "X-Amz-Meta-Lane: 1")
			f.copyPart(upload, 1, 0, len(old)).requireOK()
			return upload
		}
		upload := stageSelfCopy()
		f.put("/runs/source", current)
		f.send("POST "+upload, formatCompletion(old)).requireError(http.StatusPreconditionFailed, "PreconditionFailed")
		f.requireContent("/runs/source", current)

		upload = stageSelfCopy()
		f.send("DELETE /runs/source", nil).requireStatus(http.StatusNoContent)
		f.send("POST "+upload, formatCompletion(old)).requireError(http.StatusPreconditionFailed, "PreconditionFailed")
		f.requireAbsent("/runs/source")

		upload = stageSelfCopy()
		version := f.send("POST "+upload, formatCompletion(old)).requireOK().getVersion()
		require.Equal(f, version, f.viaGateway(1).send("POST "+upload, formatCompletion(old)).requireOK().getVersion())
		require.Equal(f, "1", f.requireContent("/runs/source", old).header.Get("X-Amz-Meta-Lane"))
	})
}

func TestMultipartCopyRestoresNamedVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		contents := [][]byte{[]byte("null version"), []byte("numbered version")}
		f.put("/runs/source", contents[0])
		f.put("/runs?versioning", []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
		numberedID := f.put("/runs/source", contents[1]).header.Get("X-Amz-Version-Id")
		for index, versionID := range []string{"null", numberedID} {
			upload := f.createUpload("/runs/source")
			f.put(upload+"&partNumber=1", nil, sourceHeader+"?versionId="+versionID)
			f.send("POST "+upload, formatCompletion(contents[index])).requireOK()
			f.requireContent("/runs/source", contents[index])
		}
	})
}

func TestMultipartCopyOfToolCoversItsSource(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const s3fsAgent = "aiobotocore/3.1.0 md/Botocore#1.43.107"
		content := testutil.GenerateBytes(minPartSize + 10)
		f.put("/runs/source", content)
		for _, userAgent := range []string{
			"rclone/v1.73.3", "aws-cli/2.9.19 command/s3.mv", "aws-cli/2.36.47 md/command#s3.sync", s3fsAgent,
		} {
			tool := f.withUserAgent(userAgent)
			// SHA-256 leaves the least room in a part's attributes.
			upload := tool.createUpload("/runs/copy", "X-Amz-Checksum-Algorithm: SHA256")
			tool.copyPart(upload, 1, 0, minPartSize).requireOK()
			tool.copyPart(upload, 2, minPartSize, len(content)-1).requireOK()
			tool.send("POST "+upload, formatCompletion(content[:minPartSize], content[minPartSize:len(content)-1])).
				requireError(http.StatusBadRequest, "InvalidPart")
			f.requireAbsent("/runs/copy")

			tool.copyPart(upload, 2, minPartSize, len(content)).requireOK()
			tool.send("POST "+upload, formatCompletion(content[:minPartSize], content[minPartSize:])).requireOK()
			f.requireContent("/runs/copy", content)
			f.send("DELETE /runs/copy", nil).requireStatus(http.StatusNoContent)
		}

		for userAgent, headers := range map[string][]string{
			"aws-cli/2.9.19 command/s3api.upload-part-copy": nil,
			s3fsAgent: {"X-Amz-Copy-Source-If-Match: " + computeETag(content)},
		} {
			program := f.withUserAgent(userAgent)
			upload := program.createUpload("/runs/prefix")
			headers = append(headers, sourceHeader, "X-Amz-Copy-Source-Range: bytes=0-9")
			program.put(upload+"&partNumber=1", nil, headers...)
			program.send("POST "+upload, formatCompletion(content[:10])).requireOK()
			f.requireContent("/runs/prefix", content[:10])
		}
	})
}

func TestCopyRefusesMalformedSourceConditions(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/source", []byte("content"))
		for _, target := range []string{"/runs/copy", f.createUpload("/runs/copy") + "&partNumber=1"} {
			for _, headers := range [][]string{
				{sourceHeader + "?versionId="},
				{sourceHeader, "X-Amz-Copy-Source-If-Unmodified-Since: Mon, 01 Jan 1990 00:00:00 +0000"},
				{sourceHeader, "X-Amz-Copy-Source-If-Modified-Since: 2100-01-01T00:00:00Z"},
			} {
				f.send("PUT "+target, nil, headers...).requireError(http.StatusBadRequest, "InvalidArgument")
			}
		}
		f.requireAbsent("/runs/copy")
	})
}

func TestChecksumTypeIgnoresCase(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		const typeHeader = "X-Amz-Checksum-Type: full_object"
		parts := [][]byte{[]byte("content")}
		upload := f.stageUpload("/runs/key", parts, "X-Amz-Checksum-Algorithm: CRC32", typeHeader)
		response := f.send("POST "+upload, formatCompletion(parts...), typeHeader).requireOK()
		require.Equal(f, []string{"FULL_OBJECT"}, response.findElements("ChecksumType"))
	})
}

func TestMultipartCopyOfS3cmdAndS3fsFuseCoversItsSource(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("the longer version")
		version := f.put("/runs/source", content).getVersion()
		for userAgent, headers := range map[string][]string{
			"unknown": {"X-Cpstore-Version: " + version}, "s3fs/1.90 (commit hash unknown; GnuTLS(gcrypt))": nil,
		} {
			tool := f.withUserAgent(userAgent)
			upload := tool.createUpload("/runs/copy", headers...)
			tool.copyPart(upload, 1, 0, 10).requireOK()
			tool.send("POST "+upload, formatCompletion(content[:10])).requireError(http.StatusBadRequest, "InvalidPart")

			tool.copyPart(upload, 1, 0, len(content)).requireOK()
			tool.send("POST "+upload, formatCompletion(content)).requireOK()
			f.requireContent("/runs/copy", content)
		}
	})
}

func TestSelfCopyOfCurrentVersionKeepsConcurrentPut(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.delayStorage(20 * time.Millisecond)
		f.setVersioning("Enabled").requireOK()
		old := make([]byte, 64<<10)
		source := sourceHeader + "?versionId=" + f.put("/runs/source", old).getVersionID()
		upload := f.createUpload("/runs/source")
		f.put(upload+"&partNumber=1", nil, source)

		result := make(chan reply)
		go func() { result <- f.send("PUT /runs/source", nil, source, "X-Amz-Metadata-Directive: REPLACE") }()
		time.Sleep(10 * time.Millisecond)
		f.put("/runs/source", []byte("new"))
		(<-result).requireStatus(http.StatusPreconditionFailed)
		f.send("POST "+upload, formatCompletion(old)).requireStatus(http.StatusPreconditionFailed)
		f.requireContent("/runs/source", []byte("new"))

		// The version is noncurrent now, so this is a restoration.
		f.put("/runs/source", nil, source)
		f.requireContent("/runs/source", old)
	})
}
