package gateway_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

func TestS3WritesLeaveNoPlaintextOnStorageDisks(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		marker := []byte("patient=Doe,Jane;")
		content := bytes.Repeat(marker, 10_000)
		require.Equal(f, computeETag(content), f.put("/"+bucket+"/put", content).header.Get("ETag"))
		f.put("/"+bucket+"/copy", nil, "X-Amz-Copy-Source: "+bucket+"/put")
		upload := f.stageUpload("/"+bucket+"/parts", [][]byte{content})
		// The other gateway replaces the part, under another key.
		f.viaGateway(1).put(upload+"&partNumber=1", content)
		f.send("POST "+upload, formatCompletion(content)).requireOK()

		for _, key := range []string{"put", "copy", "parts"} {
			f.requireContent("/"+bucket+"/"+key, content)
		}
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			require.False(f, node.ContainsBytes(marker), node.Config.Name)
		}
	})
}
