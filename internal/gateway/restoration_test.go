package gateway_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func (f *fixture) copyOwnVersion(versionID string) reply {
	return f.send("PUT /runs/key", nil, "X-Amz-Copy-Source: runs/key?versionId="+versionID,
		"X-Amz-Metadata-Directive: REPLACE")
}

func TestSelfCopyOfMcKeepsWriteAfterItsHead(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		mc := f.withUserAgent(mcAgent)
		f.setVersioning("Enabled").requireOK()
		f.put("/runs/key", []byte("oldest"))
		versionID := f.put("/runs/key", []byte("old")).getVersionID()
		// None of these selects the version, which is still current.
		mc.send("GET /runs?versions", nil).requireOK()
		mc.send("HEAD /runs/key?versionId="+versionID, nil).requireOK()
		mc.send("HEAD /runs/key", nil).requireOK()
		f.put("/runs/key", []byte("new"))
		mc.copyOwnVersion(versionID).requireStatus(http.StatusPreconditionFailed)
		mc.send("HEAD /runs/key", nil).requireOK()
		mc.copyOwnVersion(versionID).requireStatus(http.StatusPreconditionFailed)
		f.requireContent("/runs/key", []byte("new"))
		f.deletePath("/runs/key")
		mc.copyOwnVersion(versionID).requireStatus(http.StatusPreconditionFailed)
		f.requireAbsent("/runs/key")
	})
}

func TestMcRestoresSelectedVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		mc := f.withUserAgent(mcAgent)
		f.setVersioning("Enabled").requireOK()
		for _, selection := range []string{"HEAD /runs/key?versionId=", "GET /runs?versions&x-id="} {
			for _, replacement := range []string{"PUT /runs/key", "DELETE /runs/key"} {
				content := []byte(selection + replacement)
				versionID := f.put("/runs/key", content).getVersionID()
				f.send(replacement, nil)
				mc.viaGateway(1).send(selection+versionID, nil).requireOK()
				leader := f.getLeader("key")
				leader.Kill()
				mc.copyOwnVersion(versionID).requireOK()
				f.requireContent("/runs/key", content)
				require.NoError(f, leader.Start())
				f.cluster.WaitUntilReady()
			}
		}
	})
}

func TestMultipartSelfCopyOfMcNeedsSecondSelection(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		mc := f.withUserAgent(mcAgent)
		f.setVersioning("Enabled").requireOK()
		versionID := f.put("/runs/key", []byte("old")).getVersionID()
		f.put("/runs/key", []byte("new"))
		upload := mc.createUpload("/runs/key")
		for _, expectedStatus := range []int{http.StatusPreconditionFailed, http.StatusOK} {
			mc.send("HEAD /runs/key?versionId="+versionID, nil).requireOK()
			mc.send("PUT "+upload+"&partNumber=1", nil, "X-Amz-Copy-Source: runs/key?versionId="+versionID).
				requireStatus(expectedStatus)
		}
	})
}
