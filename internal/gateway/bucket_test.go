package gateway_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketLifecycle(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		formatConfiguration := func(elements string) []byte {
			return []byte("<CreateBucketConfiguration>" + elements + "</CreateBucketConfiguration>")
		}
		f.send("PUT /new", formatConfiguration("<Tags/>")).requireError(http.StatusNotImplemented, "NotImplemented")
		f.send("HEAD /new", nil).requireStatus(http.StatusNotFound)

		f.put("/new", formatConfiguration("<LocationConstraint>eu-west-1</LocationConstraint>"))
		second := f.viaGateway(1)
		second.send("HEAD /new", nil).requireOK()
		second.put("/new/key", nil)
		firstPage := f.send("GET /?max-buckets=1", nil).requireOK()
		secondPage := f.send(
			"GET /?continuation-token="+firstPage.findElements("ContinuationToken")[0], nil,
		).requireOK()
		require.Equal(
			f, []string{"new", bucket}, append(firstPage.findElements("Name"), secondPage.findElements("Name")...),
		)

		f.send("DELETE /new", nil).requireError(http.StatusConflict, "BucketNotEmpty")
		f.send("DELETE /new/key", nil).requireStatus(http.StatusNoContent)
		f.send("DELETE /new", nil).requireStatus(http.StatusNoContent)
		for _, line := range []string{
			"PUT /new/key", "GET /new/key", "GET /new", "GET /new?max-keys=0", "GET /new?location", "GET /new?tagging",
			"DELETE /new",
		} {
			second.send(line, nil).requireError(http.StatusNotFound, "NoSuchBucket")
		}
	})
}

func TestFixedAnswers(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		require.Equal(f, []string{""}, f.send("GET /runs?location", nil).requireOK().findElements("LocationConstraint"))
		require.Equal(
			f, []string{""}, f.send("GET /runs?versioning", nil).requireOK().findElements("VersioningConfiguration"),
		)
		f.send("GET /runs?object-lock", nil).requireError(http.StatusNotFound, "ObjectLockConfigurationNotFoundError")
		f.send("GET /runs?tagging", nil).requireError(http.StatusNotFound, "NoSuchTagSet")
		f.send("GET /runs?policy", nil).requireError(http.StatusNotFound, "NoSuchBucketPolicy")
		f.send("DELETE /runs?lifecycle", nil).requireStatus(http.StatusNoContent)
		require.Equal(f, []string{"BucketOwner"}, f.send("GET /runs?requestPayment", nil).findElements("Payer"))
		f.send("GET /runs/key?acl", nil).requireError(http.StatusNotFound, "NoSuchKey")

		f.put("/runs/key", []byte("content"))
		f.put("/runs/key?acl", nil, "X-Amz-Acl: private")
		require.Equal(f, []string{"FULL_CONTROL"}, f.send("GET /runs/key?acl", nil).findElements("Permission"))
		policy := f.send("GET /runs/key?acl", nil).body
		f.put("/runs/key?acl", policy)
		foreignPolicy := bytes.ReplaceAll(policy, []byte("cpstore"), []byte("other"))
		f.send("PUT /runs/key?acl", foreignPolicy).requireError(http.StatusNotImplemented, "NotImplemented")
		f.requireContent("/runs/key", []byte("content"))
	})
}
