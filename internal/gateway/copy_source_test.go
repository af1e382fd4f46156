package gateway_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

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
