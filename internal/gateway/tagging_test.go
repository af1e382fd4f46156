package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/config"
)

// The order in which a map of several tags is encoded differs between the tries of a request.
const passedTagging = `<Tagging><TagSet><Tag><Key>a</Key><Value>passed</Value></Tag>
<Tag><Key>b</Key><Value>passed</Value></Tag><Tag><Key>c</Key><Value>passed</Value></Tag></TagSet></Tagging>`

func (f *fixture) getTagValues(path string) []string {
	return f.send("GET "+path+"?tagging", nil).requireOK().findElements("Value")
}

func TestRetriedTaggingLeavesLaterVersion(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		for method, body := range map[string][]byte{"PUT": []byte(passedTagging), "DELETE": nil} {
			versionID := f.put("/runs/key", nil).getVersionID()
			first := f.send(method+" /runs/key?tagging", body, invocationHeader)
			require.Equal(f, versionID, first.getVersionID())
			f.put("/runs/key", nil, "X-Amz-Tagging: a=pending")
			for range 8 {
				retry := f.viaGateway(1).send(method+" /runs/key?tagging", body, invocationHeader)
				retry.requireEqual(first)
				require.Equal(f, versionID, retry.getVersionID())
			}
			require.Equal(f, []string{"pending"}, f.getTagValues("/runs/key"))
		}
	})
}

func TestRetriedTaggingOfAbsentKeyTagsNothing(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		for range 2 {
			f.send("PUT /runs/key?tagging", []byte(passedTagging), invocationHeader).
				requireError(http.StatusNotFound, "NoSuchKey")
			f.put("/runs/key", nil)
		}
		require.Empty(f, f.getTagValues("/runs/key"))
	})
}

func TestTaggingRefusesReusedInvocationIDAndDeleteMarker(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		f.put("/runs/key", nil)
		f.send("PUT /runs/key?tagging", []byte(passedTagging), invocationHeader).requireOK()
		f.send("PUT /runs/key?tagging", []byte("<Tagging><TagSet/></Tagging>"), invocationHeader).
			requireError(http.StatusBadRequest, "IdempotencyParameterMismatch")
		markerID := f.deletePath("/runs/key").getVersionID()
		f.send("DELETE /runs/key?tagging", nil).requireError(http.StatusNotFound, "NoSuchKey")
		f.send("DELETE /runs/key?tagging&versionId="+markerID, nil).
			requireError(http.StatusMethodNotAllowed, "MethodNotAllowed")
		f.send("DELETE /runs/key?tagging&versionId=99999", nil).requireError(http.StatusNotFound, "NoSuchVersion")
	})
}

func TestSelfCopyKeepsTagsThatChangedDuringIt(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		for _, node := range f.cluster.ListNodes(config.RoleStorage) {
			for _, gatewayNode := range f.cluster.ListNodes(config.RoleGateway) {
				f.cluster.Network.SetDelay(node.Config.Name, gatewayNode.Config.Name, 20*time.Millisecond)
			}
		}
		for _, namesVersion := range []bool{false, true} {
			versionID := f.put("/runs/source", make([]byte, 64<<10), "X-Amz-Tagging: a=pending").getVersionID()
			source := sourceHeader
			if namesVersion {
				source += "?versionId=" + versionID
			}
			result := make(chan reply)
			go func() { result <- f.send("PUT /runs/source", nil, source, "X-Amz-Metadata-Directive: REPLACE") }()
			time.Sleep(10 * time.Millisecond)
			tagging := f.send("PUT /runs/source?tagging", []byte(passedTagging)).requireOK()
			require.Equal(f, versionID, tagging.getVersionID())
			(<-result).requireOK()
			require.Equal(f, []string{"passed", "passed", "passed"}, f.getTagValues("/runs/source"))
		}
	})
}
