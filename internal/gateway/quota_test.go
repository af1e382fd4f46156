package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
)

func TestFullBucketRefusesWritesAndRepeatsCommittedOnes(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := make([]byte, 64<<10)
		const putID, copyID = "Amz-Sdk-Invocation-Id: put", "Amz-Sdk-Invocation-Id: copy"
		const copySource = "X-Amz-Copy-Source: /runs/key"
		putVersion := f.put("/runs/key", content, putID).getVersion()
		copyVersion := f.send("PUT /runs/copy", nil, copySource, copyID).requireOK().getVersion()
		upload := f.stageUpload("/runs/parts", [][]byte{content})
		require.NoError(f, f.store.UpdateBucket(f.Context(), bucket, client.BucketUpdate{QuotaBytes: new(int64(1))}))

		for _, refused := range []reply{
			f.send("PUT /runs/refused", content), f.send("PUT /runs/refused", content, putID),
			f.send("PUT /runs/refused", nil, copySource, copyID), f.send("PUT "+upload+"&partNumber=2", content),
			f.send("PUT "+upload+"&partNumber=2", nil, copySource),
		} {
			refused.requireError(http.StatusForbidden, "QuotaExceeded")
		}
		f.requireAbsent("/runs/refused")
		other := f.viaGateway(1)
		require.Equal(f, putVersion, other.put("/runs/key", content, putID).getVersion())
		require.Equal(f, copyVersion, other.send("PUT /runs/copy", nil, copySource, copyID).requireOK().getVersion())
		f.send("POST "+upload, formatCompletion(content)).requireOK()
		f.requireContent("/runs/parts", content)
		f.send("DELETE /runs/key", nil).requireStatus(http.StatusNoContent)
	})
}
